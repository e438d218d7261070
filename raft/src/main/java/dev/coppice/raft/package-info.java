/**
 * A Raft core without threads, clock or I/O. {@link dev.coppice.raft.RaftNode} is the entry point,
 * and {@link dev.coppice.raft.RaftHost} supplies its effects.
 *
 * <p>It implements the algorithm of Ongaro's dissertation with pre-vote, learners, single-voter
 * membership changes, leadership transfer and ReadIndex, and deviates as follows:
 *
 * <ul>
 *   <li>No disk is trusted to be current. Every member starts as recovering, and counts less in a
 *       {@link dev.coppice.raft.Quorum} until it holds a committed entry that was created after its
 *       start. This follows Michael et al., "Recovering Shared Objects Without Stable Storage"
 *       (DISC 2017), and Dinis et al., "RR: A Fault Model for Efficient TEE Replication" (NDSS
 *       2023). A member whose host has evidence of an intact disk counts as in plain Raft, unless a
 *       {@link dev.coppice.raft.state.RunFence} shows that it has since run on another disk.
 *   <li>There are no heartbeats. A leader sends only while a member lacks something or a read is
 *       pending, and an election timer runs only while its member has demand for a leader. An idle
 *       group has no timer, so its leader may have failed unnoticed.
 *   <li>Messages and records that no read or write waits for are marked as deferrable, so that the
 *       host can batch them. Learners receive only committed entries.
 *   <li>Snapshots travel outside Raft. The core only tells the host that it needs one.
 *   <li>A member can confirm a read by a {@link dev.coppice.raft.probe.ProbeRound}, which needs any
 *       majority of the voters instead of the leader. No read depends on a clock.
 * </ul>
 *
 * <p>Safety requires that, at any time, fewer than a majority of the voters have lost durable state
 * and not yet recovered, and that no member id runs twice at once. A group that finds this
 * requirement violated {@linkplain dev.coppice.raft.RaftNode#isHalted halts}.
 */
@NullMarked
package dev.coppice.raft;

import org.jspecify.annotations.NullMarked;
