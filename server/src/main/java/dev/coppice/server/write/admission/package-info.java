/** Queues and paces writes, so that they stay within the capacity of a node. */
@NullMarked
package dev.coppice.server.write.admission;

import org.jspecify.annotations.NullMarked;
