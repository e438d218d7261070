package dev.coppice.raft;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clock, network, storage and state machine of one {@link RaftNode}.
 *
 * <p>All methods are called synchronously on the owner thread. {@link #apply} and the {@code on...}
 * callbacks are called only from {@link RaftNode#flush}, and may call any method of the node except
 * {@code flush}; the running flush completes that work. The other methods must not call the node.
 */
public interface RaftHost {
  /** Returns a monotonic time. It decides only when to retry, elect or give up. */
  long nanoTime();

  /**
   * Sends a message, which may be lost, duplicated or reordered.
   *
   * @param isDeferrable no read or write waits for the message, so the host may hold it for other
   *     traffic, for up to a sixteenth of the election timeout
   */
  void send(long toMemberId, RaftMessage message, boolean isDeferrable);

  /**
   * Returns whether the host has the memory to send one more append with entries. While it has not,
   * the leader sends only empty appends to the member, and asks again every few milliseconds.
   */
  default boolean canSendEntries(long toMemberId, boolean isVoter) {
    return true;
  }

  /**
   * Appends a record to the write-ahead log; the host later calls {@link RaftNode#onDurable}.
   *
   * @param entries consecutive entries, possibly none, that replace the log from their first index
   * @param isDeferrable no read or write waits for the record, so the host may hold it for another
   *     record's sync
   * @return a positive sequence, greater than all those that this node has seen before
   */
  long persist(HardState hardState, List<Entry> entries, boolean isDeferrable);

  /**
   * Returns whether the member's disk is known to be gone. It then counts as an empty voter that
   * agrees with everything, so that one half of an even number of voters can replace it. A leader
   * that depends on this is not {@linkplain RaftNode#isReadyLeader ready}, and can only change the
   * configuration. The host must ensure that two running halves do not each get true for a member
   * of the other.
   */
  boolean isErased(long memberId);

  /**
   * Returns whether this member may win an election now. The host may first have to rule out that
   * the group has gone on with other members. The candidate asks again in each round.
   *
   * @param areAllRecovering every voter of the quorum has restarted
   * @param absentVoters the voters whose grants the quorum lacks
   */
  default boolean mayLead(boolean areAllRecovering, long[] absentVoters) {
    return true;
  }

  /**
   * Returns an entry that is known outside the group to be committed, or null while the host is
   * finding out. A candidate asks in each pre-vote if fewer than half of the voters have recovered
   * and granted, and a recovering voter without a leader asks before it grants one. Each then
   * treats the entry as in {@link RaftNode#restoreCommitPosition}.
   */
  default @Nullable LogPosition findWitnessedCommit() {
    return LogPosition.NONE;
  }

  /**
   * Returns whether this member would be a poor leader. It then asks the others to elect one, and
   * campaigns only if it has refused a candidate, or they have not succeeded for several timeouts.
   */
  default boolean prefersToFollow() {
    return false;
  }

  /**
   * Applies a committed entry. {@link RaftNode#getAppliedIndex} already includes it, but no longer
   * does if the host halts the member instead.
   */
  void apply(Entry entry);

  /** All reads with an id up to {@code readId} may now read the state machine. */
  void onReadReady(long readId);

  /**
   * The leader no longer has the entries that this member lacks. The host fetches a snapshot with
   * an index of at least {@code minIndex} from any replica, makes its files durable and calls
   * {@link RaftNode#installSnapshot}, or passes the entries to {@link
   * RaftNode#appendCommittedEntries}. The callback repeats while a snapshot is required.
   */
  void onSnapshotRequired(long leaderId, long minIndex);

  /** The leader changed or this member stepped down; {@code leaderId} is 0 if it is unknown. */
  void onLeaderChange(long term, long leaderId);

  /** A committed configuration excludes this member. The node is inactive from now on. */
  void onRemoved();
}
