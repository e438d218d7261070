/**
 * The immutable values that a Raft member persists: its term and vote, log entries, configurations
 * and the metadata of snapshots.
 */
@NullMarked
package dev.coppice.raft.state;

import org.jspecify.annotations.NullMarked;
