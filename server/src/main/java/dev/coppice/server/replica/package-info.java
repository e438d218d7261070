/** Runs the Raft groups of a node: their messages, checkpoints, reads and membership changes. */
@NullMarked
package dev.coppice.server.replica;

import org.jspecify.annotations.NullMarked;
