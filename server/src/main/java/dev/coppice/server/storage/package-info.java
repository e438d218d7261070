/**
 * A node's files: the write-ahead log and the segments. Both go through {@link
 * dev.coppice.server.storage.Disk}, so that the simulator runs the same code.
 */
@NullMarked
package dev.coppice.server.storage;

import org.jspecify.annotations.NullMarked;
