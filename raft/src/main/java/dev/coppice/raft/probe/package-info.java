/**
 * Confirms a read with the answers of any majority of the voters, without the leader. {@link
 * dev.coppice.raft.probe.ProbeRound} is the entry point.
 */
@NullMarked
package dev.coppice.raft.probe;

import org.jspecify.annotations.NullMarked;
