/** The messages between nodes. */
@NullMarked
package dev.coppice.server.message;

import org.jspecify.annotations.NullMarked;
