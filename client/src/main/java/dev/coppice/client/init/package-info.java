/** Creates a cluster on running, empty nodes. */
@NullMarked
package dev.coppice.client.init;

import org.jspecify.annotations.NullMarked;
