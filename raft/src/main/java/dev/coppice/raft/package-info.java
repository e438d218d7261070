/**
 * A Raft core without threads, clock or I/O. {@link dev.coppice.raft.RaftNode} is the entry point,
 * and {@link dev.coppice.raft.RaftHost} supplies its effects.
 *
 * <p>It implements the algorithm of Ongaro's dissertation with pre-vote, learners, single-voter
 * membership changes, leadership transfer and ReadIndex, and deviates as follows:
 *
 * <ul>
 *   <li>There are no heartbeats. A leader sends only while a member lacks something or a read is
 *       pending, and an election timer runs only while its member has demand for a leader. An idle
 *       group has no timer, so its leader may have failed unnoticed.
 *   <li>Messages and records that no read or write waits for are marked as deferrable, so that the
 *       host can batch them. Learners receive only committed entries.
 *   <li>Snapshots travel outside Raft. The core only tells the host that it needs one.
 *   <li>Any member can hold a read lease. Leases delay neither elections nor commitment, only the
 *       reportable index, up to which the host acknowledges writes. They assume that clock rates
 *       differ by less than 6%.
 * </ul>
 *
 * <p>Safety requires that a member id never loses durable state. In particular, the host must not
 * recreate a removed member as an empty replica when a late message for it arrives: it could vote
 * for a candidate with an obsolete configuration. A group that finds this requirement violated
 * {@linkplain dev.coppice.raft.RaftNode#isHalted halts}.
 */
@NullMarked
package dev.coppice.raft;

import org.jspecify.annotations.NullMarked;
