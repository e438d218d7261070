/**
 * A node's files: the write-ahead log, the segments and the identity. All go through {@link
 * dev.coppice.server.storage.Disk}, so that the simulator runs the same code.
 */
@NullMarked
package dev.coppice.server.storage;

import org.jspecify.annotations.NullMarked;
