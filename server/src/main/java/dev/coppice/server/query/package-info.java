/** Query coordination, and the queue of scans on a node. */
@NullMarked
package dev.coppice.server.query;

import org.jspecify.annotations.NullMarked;
