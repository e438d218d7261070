package dev.coppice.raft;

import static dev.coppice.raft.Replica.NO_DEADLINE;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.CommitNotice;
import dev.coppice.raft.RaftMessage.Ping;
import dev.coppice.raft.RaftMessage.VoteGrant;
import dev.coppice.raft.RaftMessage.VoteRequest;
import dev.coppice.raft.state.LogPosition;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Failure detection and voting on a member that does not lead.
 *
 * <p>The timer runs only while the member has demand for a leader. It then pings the leader, and
 * starts a pre-vote if the leader does not answer for the randomized timeout. After a vote, the
 * timeout starts when that is durable, and is extended by the {@link VoteLatency}.
 */
final class Election {
  private enum Phase {
    FOLLOWING,
    PRE_VOTING,
    VOTING
  }

  /** After a leader's failure is known, voters start this fraction of a timeout apart. */
  private static final int STAGGER_DIVISOR = 8;

  private static final int MAX_BACKOFF_FACTOR = 15;

  /** An election and its repetition after a split vote have the plain timeout. */
  private static final int PLAIN_TERM_COUNT = 2;

  private static final int MAX_DOUBLING_COUNT = 4;

  /** The timeouts for which a member that {@link RaftHost#prefersToFollow} does not campaign. */
  private static final int MAX_SKIPPED_ROUND_COUNT = 10;

  final Ballot ballot;

  private final Replica replica;
  private final RandomGenerator random;
  private final VoteLatency voteLatency;

  private Phase phase = Phase.FOLLOWING;

  /**
   * This member's timed-out election in the current term. Later pre-votes do not change it, so a
   * late grant counts exactly as it would have with a longer timeout.
   */
  private @Nullable Ballot timedOutBallot;

  /** Demand that lasts until the next contact with a leader. */
  private boolean isProbing;

  private long timeoutDeadlineNanos = NO_DEADLINE;
  private long pingDeadlineNanos = NO_DEADLINE;
  private long lastPingNanos = Long.MIN_VALUE;
  private long lastContactNanos = Long.MIN_VALUE;
  private boolean isPingUnanswered;
  private boolean isVoteUnsynced;

  /** Another member campaigns in the same term, and this one is to repeat the election first. */
  private boolean isVoteSplit;

  /** The last term in which this member has met a candidate that precedes it. */
  private long lastSplitTerm;

  /** The timeouts that the next such term adds. It doubles with each, until there is a leader. */
  private int backoffFactor;

  /** The terms that other members have begun since the last contact with a leader. */
  private int leaderlessTermCount;

  /** The timeouts since the last contact with a leader at which this member has not campaigned. */
  private int skippedRoundCount;

  Election(Replica replica, RandomGenerator random) {
    this.replica = replica;
    this.random = random;
    ballot = new Ballot(replica);
    voteLatency = new VoteLatency(replica.options.maxElectionTimeoutNanos());
  }

  /** Returns whether a quorum has voted for this member in the current term. */
  boolean isWon() {
    return phase == Phase.VOTING && ballot.hasQuorum();
  }

  /**
   * Returns whether this member may stand for election. A voter whose demotion or removal is
   * uncommitted may, because it can hold the longest log; its vote then counts only in the previous
   * configuration.
   */
  boolean canCampaign() {
    return replica.isQuorumVoter(replica.memberId);
  }

  /** Returns twice the time that the last grant has taken, or 0 if none is recent. */
  long getTimeoutExtensionNanos(long nowNanos) {
    return voteLatency.getExtensionNanos(nowNanos);
  }

  void probeLeader() {
    isProbing = true;
  }

  void cancelProbe() {
    isProbing = false;
  }

  /** Probes on behalf of another member, unless the leader was active a moment ago. */
  void onPeerDemand(long peerId, long nowNanos) {
    isProbing |= !hasActiveLeader(nowNanos);
    if (phase == Phase.PRE_VOTING
        && replica.isQuorumVoter(peerId)
        && ballot.findGrant(peerId) == null) {
      // The peer may have started after the request, and a quorum may need every voter.
      replica.send(peerId, createVoteRequest());
    }
  }

  /** Shortens the timeout. Voters start in configuration order, which avoids split votes. */
  void suspectLeader(long nowNanos) {
    lastContactNanos = Long.MIN_VALUE;
    int rank = 0;
    for (long voterId : replica.getConfiguration().voters()) {
      if (voterId == replica.memberId) {
        break;
      }
      rank += voterId == replica.leaderId ? 0 : 1;
    }
    long staggerNanos = replica.options.minElectionTimeoutNanos() / STAGGER_DIVISOR;
    advanceTimeout(
        nowNanos, rank * staggerNanos + random.nextLong(staggerNanos / 4, staggerNanos / 2));
  }

  /** Records that the leader of the current term, possibly this member, is active. */
  void onLeaderContact(long leaderId, long nowNanos) {
    replica.leaderId = leaderId;
    lastContactNanos = nowNanos;
    isProbing = false;
    backoffFactor = 0;
    leaderlessTermCount = 0;
    skippedRoundCount = 0;
    stopTimer();
  }

  /** Records a term that another member has begun. */
  void countTerm() {
    leaderlessTermCount++;
  }

  void onTermAdvanced() {
    phase = Phase.FOLLOWING;
    timedOutBallot = null;
  }

  void onVoteRequest(long candidateId, VoteRequest request, long nowNanos) {
    ballot.recordContact(candidateId, request.status(), nowNanos);
    // The candidate may be cut off from the witnesses that this voter reaches.
    boolean awaitsWitnesses =
        request.isPreVote()
            && replica.isRecovering()
            && replica.leaderId == 0
            && !replica.learnWitnessedCommit();
    var last = new LogPosition(replica.log.getLastTerm(), replica.log.getLastIndex());
    boolean isLogLonger =
        last.isAfter(request.lastTerm(), request.lastIndex())
            || replica.earlierCommit.isAfter(request.lastTerm(), request.lastIndex());
    if (request.isPreVote()) {
      onPreVoteRequest(candidateId, request, isLogLonger, awaitsWitnesses, nowNanos);
    } else if (!isLogLonger && replica.getVotedFor() == 0) {
      // A vote is never repeated: the candidate may have led this term before it lost its state.
      replica.recordVote(candidateId);
      stopTimer();
      isVoteUnsynced = true;
      sendGrant(candidateId, request);
    } else if (replica.getVotedFor() == replica.memberId && phase != Phase.FOLLOWING) {
      boolean isLogEqual =
          replica.log.getLastTerm() == request.lastTerm()
              && replica.log.getLastIndex() == request.lastIndex();
      if (isLogLonger || (isLogEqual && replica.memberId < candidateId)) {
        // Among more voters, two candidates do not imply a split.
        isVoteSplit |= phase == Phase.VOTING && replica.getConfiguration().voters().length <= 3;
      } else if (lastSplitTerm != replica.getTerm()) {
        delayNextRound();
      }
    }
  }

  /**
   * Lets the preceding candidate campaign alone after repeated split votes. Random timeouts cannot
   * separate the two if a message takes longer than they differ.
   */
  private void delayNextRound() {
    lastSplitTerm = replica.getTerm();
    if (backoffFactor > 0) {
      if (phase == Phase.PRE_VOTING) {
        phase = Phase.FOLLOWING;
      }
      timeoutDeadlineNanos += backoffFactor * replica.options.maxElectionTimeoutNanos();
    }
    backoffFactor = Math.min(2 * backoffFactor + 1, MAX_BACKOFF_FACTOR);
  }

  void onVoteGrant(long voterId, VoteGrant grant, long nowNanos) {
    ballot.recordContact(voterId, grant.status(), nowNanos);
    if (!grant.isPreVote()) {
      voteLatency.recordGrant(nowNanos);
      countLateGrant(voterId, grant);
    }
    if (phase == (grant.isPreVote() ? Phase.PRE_VOTING : Phase.VOTING)
        && grant.candidateBootId() == replica.getStatus().bootId()) {

      ballot.addGrant(voterId, grant.status(), grant.isPreVote());
      if (grant.isPreVote() && ballot.hasPreVoteQuorum()) {
        startElection(nowNanos);
      }
    }
  }

  /** Returns to the timed-out election if {@code grant} completes its quorum. */
  private void countLateGrant(long voterId, VoteGrant grant) {
    if (timedOutBallot == null || grant.candidateBootId() != replica.getStatus().bootId()) {
      return;
    }

    timedOutBallot.addGrant(voterId, grant.status(), /* isPreVote= */ false);
    if (timedOutBallot.hasQuorum()) {
      ballot.copyRound(timedOutBallot);
      timedOutBallot = null;
      phase = Phase.VOTING;
    }
  }

  /** Repeats this member's pre-vote if it has a quorum, and otherwise asks candidates to repeat. */
  void resumePreVote(long nowNanos) {
    if (phase == Phase.PRE_VOTING && ballot.hasQuorum()) {
      probeLeader();
      startPreVote(nowNanos);
    } else {
      replica.sendToVoters(new Ping(replica.getTerm()));
    }
  }

  void startPreVote(long nowNanos) {
    replica.counters.increment(Event.PRE_VOTE_STARTED);
    if (phase == Phase.VOTING) {
      timedOutBallot = new Ballot(replica);
      timedOutBallot.copyRound(ballot);
    }
    replica.leaderId = 0;
    requestVotes(Phase.PRE_VOTING, nowNanos);
    if (ballot.hasPreVoteQuorum()) {
      startElection(nowNanos);
    }
  }

  void startElection(long nowNanos) {
    replica.counters.increment(Event.ELECTION_STARTED);
    timedOutBallot = null;
    replica.advanceTerm(replica.getTerm() + 1);
    replica.recordVote(replica.memberId);
    isVoteUnsynced = true;
    // The new term may depose a leader, so this member is responsible for finding the next one.
    isProbing = true;
    requestVotes(Phase.VOTING, nowNanos);
  }

  /** Runs the timer if this member has demand, and stops it otherwise. */
  void poll(long nowNanos, boolean hasOtherDemand) {
    boolean hasTailDemand = replica.log.getLastIndex() > replica.getCommitIndex() && canCampaign();
    long[] voters = replica.getConfiguration().voters();
    boolean hasPeer = voters.length > 0 || replica.leaderId != 0;
    if (!hasPeer || !(isProbing || hasOtherDemand || hasTailDemand)) {
      stopTimer();
      return;
    }
    if (timeoutDeadlineNanos == NO_DEADLINE) {
      restartTimer(nowNanos);
    }
    if (isVoteUnsynced) {
      if (replica.durability.isHoldingMessages()) {
        return;
      }
      isVoteUnsynced = false;
      voteLatency.startRound(nowNanos);
      restartTimer(nowNanos);
      timeoutDeadlineNanos += voteLatency.getExtensionNanos(nowNanos);
    }
    if (isVoteSplit) {
      isVoteSplit = false;
      // The delay lets either candidate win with the votes that are under way.
      long delayNanos =
          replica.options.minElectionTimeoutNanos() / 4 + voteLatency.getExtensionNanos(nowNanos);
      timeoutDeadlineNanos = Math.min(timeoutDeadlineNanos, nowNanos + delayNanos);
    }
    if (isProbing || replica.leaderId == 0) {
      pingDeadlineNanos = Math.min(pingDeadlineNanos, getEarliestPingNanos(nowNanos));
    }
    boolean isSoleVoter = voters.length == 1 && voters[0] == replica.memberId;
    if (nowNanos >= timeoutDeadlineNanos || (isSoleVoter && phase == Phase.FOLLOWING)) {
      onTimeout(nowNanos);
    }
    // A tick cannot be cancelled, so a long timeout runs in steps, and ends with the election.
    replica.scheduleTick(
        leaderlessTermCount > PLAIN_TERM_COUNT
            ? Math.min(timeoutDeadlineNanos, nowNanos + replica.options.maxElectionTimeoutNanos())
            : timeoutDeadlineNanos);
    if (phase == Phase.FOLLOWING) {
      if (nowNanos >= pingDeadlineNanos) {
        sendPing(nowNanos);
      }
      replica.scheduleTick(pingDeadlineNanos);
    }
  }

  private void onPreVoteRequest(
      long candidateId,
      VoteRequest request,
      boolean isLogLonger,
      boolean awaitsWitnesses,
      long nowNanos) {
    if (hasActiveLeader(nowNanos)) {
      replica.counters.increment(Event.PRE_VOTE_REFUSED_FOR_ACTIVE_LEADER);
    } else if (isLogLonger) {
      replica.counters.increment(Event.PRE_VOTE_REFUSED_FOR_LONGER_LOG);
      skippedRoundCount = MAX_SKIPPED_ROUND_COUNT;
      if (!canCampaign()) {
        // The candidate needs this former voter only until it knows that the change is committed.
        long index = replica.getCommitIndex();
        replica.send(
            candidateId, new CommitNotice(replica.getTerm(), index, replica.log.getTerm(index)));
      }
      if (phase == Phase.FOLLOWING) {
        long timeoutNanos = replica.options.minElectionTimeoutNanos();
        advanceTimeout(nowNanos, random.nextLong(timeoutNanos / 4, timeoutNanos / 2));
      }
    } else {
      // The candidate may be unable to receive, so its demand must not depend on it alone.
      isProbing = true;
      // The grant would leave together with the vote, and depose the leader that this elects.
      if (!isVoteUnsynced && !awaitsWitnesses) {
        sendGrant(candidateId, request);
      }
    }
  }

  private void onTimeout(long nowNanos) {
    boolean skipsRound =
        replica.prefersToFollow()
            && skippedRoundCount < MAX_SKIPPED_ROUND_COUNT
            && replica.getQuorumVoters().length > 1;
    if (canCampaign() && !skipsRound) {
      startPreVote(nowNanos);
    } else {
      skippedRoundCount += skipsRound ? 1 : 0;
      replica.leaderId = 0;
      phase = Phase.FOLLOWING;
      timeoutDeadlineNanos = nowNanos + drawTimeoutNanos();
    }
  }

  private void requestVotes(Phase newPhase, long nowNanos) {
    phase = newPhase;
    ballot.startRound();
    restartTimer(nowNanos);
    replica.sendToVoters(createVoteRequest());
  }

  private VoteRequest createVoteRequest() {
    return new VoteRequest(
        replica.getTerm(),
        phase == Phase.PRE_VOTING,
        replica.log.getLastIndex(),
        replica.log.getLastTerm(),
        replica.getStatus());
  }

  private void sendGrant(long candidateId, VoteRequest request) {
    replica.send(
        candidateId,
        new VoteGrant(
            replica.getTerm(),
            request.isPreVote(),
            /* leaseHorizonNanos= */ 0,
            request.status().bootId(),
            replica.getStatus()));
  }

  private void sendPing(long nowNanos) {
    Ping ping = new Ping(replica.getTerm());
    boolean isBroadcast = replica.leaderId == 0 || (isPingUnanswered && !canCampaign());
    if (isBroadcast) {
      replica.sendToVoters(ping);
    }
    if (replica.leaderId != 0
        && !(isBroadcast && replica.getConfiguration().isVoter(replica.leaderId))) {
      replica.send(replica.leaderId, ping);
    }
    isPingUnanswered = true;
    lastPingNanos = nowNanos;
    pingDeadlineNanos = nowNanos + replica.getRequestIntervalNanos();
  }

  private boolean hasActiveLeader(long nowNanos) {
    return replica.leaderId != 0
        && nowNanos < lastContactNanos + replica.options.minElectionTimeoutNanos();
  }

  private void advanceTimeout(long nowNanos, long delayNanos) {
    isProbing = true;
    timeoutDeadlineNanos = Math.min(timeoutDeadlineNanos, nowNanos + delayNanos);
    pingDeadlineNanos = nowNanos;
  }

  private long getEarliestPingNanos(long nowNanos) {
    return Math.max(nowNanos, lastPingNanos + replica.getRequestIntervalNanos());
  }

  /**
   * A term begins only with a quorum of pre-votes. So if terms pass without a leader, the votes of
   * that quorum take longer than the timeout.
   */
  private long drawTimeoutNanos() {
    int doublingCount = Math.clamp(leaderlessTermCount - PLAIN_TERM_COUNT, 0, MAX_DOUBLING_COUNT);
    long extraNanos = 2 * (replica.getRequestIntervalNanos() - replica.getRetryIntervalNanos());
    return extraNanos
        + (random.nextLong(
                replica.options.minElectionTimeoutNanos(),
                replica.options.maxElectionTimeoutNanos())
            << doublingCount);
  }

  private void restartTimer(long nowNanos) {
    timeoutDeadlineNanos = nowNanos + drawTimeoutNanos();
    // The first pings of many learners are spread, so that one reveals a failure early.
    long retryNanos = replica.getRetryIntervalNanos();
    long spreadNanos = replica.getRequestIntervalNanos() - retryNanos;
    pingDeadlineNanos =
        nowNanos + retryNanos + (spreadNanos == 0 ? 0 : random.nextLong(spreadNanos));
  }

  private void stopTimer() {
    phase = Phase.FOLLOWING;
    timedOutBallot = null;
    timeoutDeadlineNanos = NO_DEADLINE;
    pingDeadlineNanos = NO_DEADLINE;
    isPingUnanswered = false;
    isVoteUnsynced = false;
    isVoteSplit = false;
  }
}
