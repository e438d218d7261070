/**
 * Runs the Raft groups of a node: their messages, checkpoints, snapshots, reads and membership
 * changes. It knows nothing of what the groups store.
 */
@NullMarked
package dev.coppice.server.replica;

import org.jspecify.annotations.NullMarked;
