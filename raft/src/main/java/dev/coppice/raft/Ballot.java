package dev.coppice.raft;

import dev.coppice.raft.RaftMessage.MemberStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the grants of a candidate's pre-votes and votes, and finds the voters that it lacks. */
final class Ballot {
  /** A voter without a leader requests or grants a pre-vote within this many election timeouts. */
  private static final int PRESENCE_TIMEOUT_FACTOR = 4;

  private record Contact(MemberStatus status, long timeNanos) {}

  private final Replica replica;
  private final Map<Long, MemberStatus> grants = new HashMap<>();
  private final Map<Long, Long> preVoteBootIds = new HashMap<>();
  private final Map<Long, Contact> contacts = new HashMap<>();

  /** An erased voter, like a recovering one, counts only in a round that began after its loss. */
  private long[] erasedVoters = new long[0];

  Ballot(Replica replica) {
    this.replica = replica;
  }

  void startRound() {
    grants.clear();
    erasedVoters = Arrays.stream(replica.getQuorumVoters()).filter(replica::isErased).toArray();
  }

  /** Replaces the round with that of {@code source}, including the runs that may count in it. */
  void copyRound(Ballot source) {
    grants.clear();
    grants.putAll(source.grants);
    preVoteBootIds.clear();
    preVoteBootIds.putAll(source.preVoteBootIds);
    erasedVoters = source.erasedVoters;
  }

  /**
   * Counts a grant. A recovering voter counts only in an election that began after its start: in an
   * earlier one, other voters may have granted before it acknowledged entries that it then lost.
   */
  void addGrant(long voterId, MemberStatus status, boolean isPreVote) {
    if (isPreVote) {
      preVoteBootIds.put(voterId, status.bootId());
    }
    if (status.state() == RecoveryState.RECOVERED
        || preVoteBootIds.getOrDefault(voterId, 0L) == status.bootId()) {
      grants.put(voterId, status);
    }
  }

  void recordContact(long memberId, MemberStatus status, long nowNanos) {
    contacts.put(memberId, new Contact(status, nowNanos));
  }

  @Nullable MemberStatus findGrant(long voterId) {
    return grants.get(voterId);
  }

  /** Returns whether the voter, which may be the candidate, has granted and may have lost state. */
  boolean hasUnprovenGrant(long voterId) {
    RecoveryState state = findGrantedState(voterId);
    return state == RecoveryState.RECOVERING || state == RecoveryState.EMPTY;
  }

  boolean hasQuorum() {
    return Quorum.isReached(replica, id -> withErasedVoter(id, findGrantedState(id)))
        && replica.mayLead(
            Arrays.stream(replica.getQuorumVoters())
                .noneMatch(id -> findGrantedState(id) == RecoveryState.RECOVERED),
            Arrays.stream(replica.getQuorumVoters())
                .filter(id -> findGrantedState(id) == null)
                .toArray())
        && !replica.lacksEarlierCommit();
  }

  /**
   * Also consults {@link RaftHost#findWitnessedCommit}, which the election itself need not repeat.
   */
  boolean hasPreVoteQuorum() {
    return hasQuorum()
        && (hasRecoveredHalf()
            || (replica.learnWitnessedCommit() && !replica.lacksEarlierCommit()));
  }

  /** Such voters meet every earlier majority, whatever has happened to the disks of the others. */
  private boolean hasRecoveredHalf() {
    long[] voterIds = replica.getQuorumVoters();
    long recoveredCount =
        Arrays.stream(voterIds)
            .filter(id -> findGrantedState(id) == RecoveryState.RECOVERED)
            .count();
    return 2 * recoveredCount >= voterIds.length;
  }

  /** Returns the {@linkplain RaftHost#isErased erased} voters if the quorum depends on them. */
  long[] getRequiredErasedVoters() {
    return Quorum.isReached(replica, this::findGrantedState)
        ? new long[0]
        : Arrays.stream(replica.getQuorumVoters())
            .filter(id -> findGrantedState(id) == null && isErased(id))
            .toArray();
  }

  /** See {@link RaftNode#getAwaitedVoters}. */
  long[] getAwaitedVoters(long nowNanos) {
    if (Quorum.isReached(replica, id -> withErasedVoter(id, findPresentState(id, nowNanos)))) {
      return replica.lacksEarlierCommit() ? new long[] {replica.memberId} : new long[0];
    }
    if (!Quorum.isReached(replica, id -> withErasedVoter(id, findTrustedState(id, nowNanos)))) {
      return new long[0];
    }
    return Arrays.stream(replica.getQuorumVoters())
        .filter(id -> findTrustedState(id, nowNanos) != RecoveryState.RECOVERED)
        .toArray();
  }

  private @Nullable RecoveryState findGrantedState(long voterId) {
    MemberStatus status = voterId == replica.memberId ? replica.getStatus() : grants.get(voterId);
    return status == null ? null : replica.classifyMember(voterId, status);
  }

  private @Nullable RecoveryState findPresentState(long voterId, long nowNanos) {
    if (voterId == replica.memberId) {
      return replica.classifySelf();
    }
    Contact contact = contacts.get(voterId);
    long timeoutNanos = PRESENCE_TIMEOUT_FACTOR * replica.options.maxElectionTimeoutNanos();
    return contact != null && nowNanos - contact.timeNanos() < timeoutNanos
        ? replica.classifyMember(voterId, contact.status())
        : null;
  }

  private @Nullable RecoveryState findTrustedState(long voterId, long nowNanos) {
    RecoveryState state = findPresentState(voterId, nowNanos);
    return state == RecoveryState.RECOVERING || state == RecoveryState.INTACT
        ? RecoveryState.RECOVERED
        : state;
  }

  private @Nullable RecoveryState withErasedVoter(long voterId, @Nullable RecoveryState state) {
    return state == null && isErased(voterId) ? RecoveryState.EMPTY : state;
  }

  private boolean isErased(long voterId) {
    return Arrays.stream(erasedVoters).anyMatch(id -> id == voterId);
  }
}
