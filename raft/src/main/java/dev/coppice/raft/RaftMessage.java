package dev.coppice.raft;

import dev.coppice.raft.state.Added;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.RunFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two members of one group. The host treats it as opaque data. */
public sealed interface RaftMessage {
  /** Returns the sender's current term, in a pre-vote too. */
  long term();

  /**
   * Identifies one run of the sender by a random non-zero {@code bootId}, and gives its state.
   *
   * @param intactIndex the argument of {@link RaftNode#restoreIntactIndex} while it recovers;
   *     afterwards the {@link RunFence#minIntactIndex} that the sender requests; or 0
   */
  record MemberStatus(long bootId, RecoveryState state, @Added long intactIndex) {
    public MemberStatus(long bootId, RecoveryState state) {
      this(bootId, state, 0);
    }
  }

  /** The entry at {@code index} was created after the run with {@code bootId} had started. */
  record RecoveryPoint(long bootId, long index) {}

  /**
   * Replicates entries. Without entries it is answered without waiting for the disk.
   *
   * @param sequence increases with every append of this leader; responses echo it
   * @param compactedIndex the leader has no entries up to this index
   * @param leaseHorizonNanos unused
   * @param isUrgent whether to respond at once, as well as when the entries are durable
   * @param recoveryPoint ends the recipient's recovery once it is committed
   */
  record AppendRequest(
      long term,
      long sequence,
      long previousIndex,
      long previousTerm,
      List<Entry> entries,
      long commitIndex,
      long compactedIndex,
      long leaseHorizonNanos,
      boolean isUrgent,
      @Nullable RecoveryPoint recoveryPoint)
      implements RaftMessage {}

  /**
   * Reports a follower's state; one response covers any number of appends.
   *
   * @param sequence the highest sequence accepted in this term
   * @param receivedIndex the log equals the leader's up to this index
   * @param matchIndex the durable prefix of {@code receivedIndex}
   * @param sentNanos unused
   */
  record AppendResponse(
      long term,
      long sequence,
      long receivedIndex,
      long matchIndex,
      long appliedIndex,
      MemberStatus status,
      @Added long sentNanos)
      implements RaftMessage {
    public AppendResponse(
        long term,
        long sequence,
        long receivedIndex,
        long matchIndex,
        long appliedIndex,
        MemberStatus status) {
      this(term, sequence, receivedIndex, matchIndex, appliedIndex, status, 0);
    }
  }

  /** Rejects the append with {@code sequence}; the logs do not match after {@code hintIndex}. */
  record AppendRejection(
      long term, long sequence, long hintIndex, long hintTerm, MemberStatus status)
      implements RaftMessage {}

  /** Asks for the vote of {@code term}, or whether a vote in the next term would be granted. */
  record VoteRequest(
      long term, boolean isPreVote, long lastIndex, long lastTerm, MemberStatus status)
      implements RaftMessage {}

  /**
   * Grants a vote.
   *
   * @param leaseHorizonNanos positive from a voter of release 0.7.0 that may still back a read
   *     lease of 0.6.0. Such a vote does not count.
   */
  record VoteGrant(
      long term,
      boolean isPreVote,
      long leaseHorizonNanos,
      long candidateBootId,
      MemberStatus status)
      implements RaftMessage {}

  /** Tells a candidate that the entry at {@code index} with {@code entryTerm} is committed. */
  record CommitNotice(long term, long index, long entryTerm) implements RaftMessage {}

  /** Makes a leader send an append, and any other member probe the leader. */
  record Ping(long term) implements RaftMessage {}

  /** States that the sender does not lead {@code term}. Also answers requests of older terms. */
  record NotLeader(long term) implements RaftMessage {}

  /** Makes the target of a leadership transfer start an election without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** Asks the leader for a read index. The last two components are unused. */
  record ReadRequest(long term, ReadContext context, long appliedIndex, boolean isDeferrable)
      implements RaftMessage {
    ReadRequest(long term, ReadContext context) {
      this(term, context, 0, false);
    }
  }

  /**
   * Carries a commit index that was confirmed after the request arrived. It is valid in any term.
   *
   * @param isLeaseGranted unused
   */
  record ReadResponse(long term, ReadContext context, long readIndex, boolean isLeaseGranted)
      implements RaftMessage {
    ReadResponse(long term, ReadContext context, long readIndex) {
      this(term, context, readIndex, false);
    }
  }

  /**
   * The part of a read request that the leader echoes, so that the requester stores nothing. The
   * last two components are unused.
   *
   * @param bootId distinguishes the requester from its instances before a restart
   * @param readId the latest read at the time of the request
   */
  record ReadContext(long bootId, long readId, long sentNanos, boolean isLeaseRequested) {
    ReadContext(long bootId, long readId) {
      this(bootId, readId, 0, false);
    }
  }

  /**
   * States that the committed configuration with {@code version} excludes the recipient.
   *
   * @param isFormerMember whether the sender knows that an earlier configuration included it
   */
  record RemovalNotice(long term, long version, boolean isFormerMember) implements RaftMessage {}

  /** Confirms that the sender has stopped permanently. */
  record RemovalResponse(long term) implements RaftMessage {}

  /** States that the sender {@linkplain RaftNode#isHalted is halted}, and halts the recipient. */
  record HaltNotice(long term) implements RaftMessage {}
}
