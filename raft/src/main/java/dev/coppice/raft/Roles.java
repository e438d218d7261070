package dev.coppice.raft;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRejection;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.AppendResponse;
import dev.coppice.raft.RaftMessage.CommitNotice;
import dev.coppice.raft.RaftMessage.HaltNotice;
import dev.coppice.raft.RaftMessage.NotLeader;
import dev.coppice.raft.RaftMessage.Ping;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.ReadResponse;
import dev.coppice.raft.RaftMessage.RemovalNotice;
import dev.coppice.raft.RaftMessage.RemovalResponse;
import dev.coppice.raft.RaftMessage.TimeoutNow;
import dev.coppice.raft.RaftMessage.VoteGrant;
import dev.coppice.raft.RaftMessage.VoteRequest;
import dev.coppice.raft.state.Configuration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Dispatches messages and timers to the components of a member, and changes its role. */
final class Roles {
  final Election election;
  final Follower follower;
  final ReadTracker reads;

  private final Replica replica;
  private @Nullable Leader leader;
  private boolean isRemoved;

  Roles(Replica replica, RandomGenerator random) {
    this.replica = replica;
    election = new Election(replica, random);
    follower = new Follower(replica);
    reads = new ReadTracker(replica);
  }

  /** Returns the leader state, or null if this member does not lead. */
  @Nullable Leader getLeader() {
    return leader;
  }

  boolean isRemoved() {
    return isRemoved;
  }

  /** Returns whether the member takes part in the protocol: it is neither removed nor halted. */
  boolean isActive() {
    return !isRemoved && !replica.isHalted();
  }

  void dispatchMessage(long fromId, RaftMessage message, long nowNanos) {
    if (replica.isHalted()) {
      if (!(message instanceof HaltNotice)) {
        replica.send(fromId, new HaltNotice(replica.getTerm()));
      }
      return;
    }
    if (!isRemoved && isContactAttempt(message)) {
      Configuration committed = replica.getCommittedConfiguration();
      if (committed.version() > 0
          && !committed.contains(fromId)
          && !replica.getConfiguration().contains(fromId)) {
        replica.send(fromId, new RemovalNotice(replica.getTerm(), committed.version(), false));
      }
    }
    if (message instanceof RemovalNotice notice) {
      onRemovalNotice(fromId, notice);
    } else if (isRemoved) {
      return;
    } else if (message instanceof HaltNotice) {
      halt();
    } else if (message instanceof RemovalResponse) {
      if (leader != null) {
        leader.onRemovalResponse(fromId);
      }
    } else {
      observeTerm(message.term());
      if (leader != null) {
        dispatchAsLeader(leader, fromId, message, nowNanos);
      } else {
        dispatchAsFollower(fromId, message, nowNanos);
      }
    }
  }

  void observeTerm(long term) {
    if (term > replica.getTerm()) {
      if (leader != null) {
        stepDown();
      }
      replica.advanceTerm(term);
      election.countTerm();
      election.onTermAdvanced();
    }
  }

  /** Reacts to the applied configuration changing, through an entry or a snapshot. */
  void onConfigurationApplied(Configuration previous, Configuration current) {
    if (leader != null) {
      leader.onConfigurationApplied(previous, current);
    }
    if (previous.contains(replica.memberId) && !current.contains(replica.memberId)) {
      markRemoved();
    }
  }

  /** Runs the timers, and sends the messages that are due. */
  void poll(long nowNanos) {
    if (leader != null && leader.hasLostQuorum(nowNanos)) {
      replica.counters.increment(Event.QUORUM_LOST);
      stepDown();
    } else if (leader != null && !election.canCampaign()) {
      stepDown();
    }
    if (leader == null) {
      follower.pollRecovery();
      if (!election.isWon()) {
        election.poll(nowNanos, reads.hasDemand() || replica.isRecovering());
      }
      if (election.isWon()) {
        becomeLeader(nowNanos);
      }
    }
    ReadRequest request = reads.pollRequest(nowNanos);
    if (leader != null) {
      if (request != null) {
        leader.onReadRequest(replica.memberId, request);
      }
      leader.poll(nowNanos);
    } else if (request != null) {
      replica.send(replica.leaderId, request);
    }
  }

  private void dispatchAsLeader(Leader leader, long fromId, RaftMessage message, long nowNanos) {
    boolean isCurrent = message.term() == replica.getTerm();
    switch (message) {
      // The member has entries from another leader of this term.
      case AppendResponse response
          when isCurrent && response.receivedIndex() > replica.log.getLastIndex() ->
          halt();
      case AppendResponse response when isCurrent ->
          leader.onAppendResponse(fromId, response, nowNanos);
      case AppendRejection rejection when isCurrent ->
          leader.onAppendRejection(fromId, rejection, nowNanos);
      // Two leaders of one term: a voter has forgotten its vote.
      case AppendRequest _ when isCurrent -> halt();
      case ReadRequest request -> leader.onReadRequest(fromId, request);
      case ReadResponse response -> reads.onResponse(response);
      case Ping _, VoteRequest _, AppendRequest _ -> leader.onPing(fromId, nowNanos);
      default -> {}
    }
  }

  private void dispatchAsFollower(long fromId, RaftMessage message, long nowNanos) {
    boolean isCurrent = message.term() == replica.getTerm();
    switch (message) {
      case AppendRequest request when isCurrent && follower.provesDivergence(request) -> halt();
      case AppendRequest request when isCurrent -> {
        election.onLeaderContact(fromId, nowNanos);
        follower.onAppendRequest(fromId, request);
      }
      case VoteRequest request when isCurrent -> election.onVoteRequest(fromId, request, nowNanos);
      case VoteGrant grant when isCurrent && grant.leaseHorizonNanos() == 0 ->
          election.onVoteGrant(fromId, grant, nowNanos);
      case CommitNotice notice when replica.log.matches(notice.index(), notice.entryTerm()) ->
          replica.advanceCommitIndex(notice.index());
      case TimeoutNow _ when isCurrent && election.canCampaign() ->
          election.startElection(nowNanos);
      // A leader pings only after it has stepped down, possibly because it receives nothing.
      case NotLeader _, Ping _ when isCurrent && fromId == replica.leaderId -> {
        election.suspectLeader(nowNanos);
        replica.leaderId = 0;
      }
      case ReadResponse response -> onReadResponse(fromId, response, nowNanos);
      case Ping _, ReadRequest _ -> {
        election.onPeerDemand(fromId, nowNanos);
        replica.send(fromId, new NotLeader(replica.getTerm()));
      }
      case AppendRequest _, VoteRequest _ -> replica.send(fromId, new NotLeader(replica.getTerm()));
      default -> {}
    }
  }

  private void onReadResponse(long fromId, ReadResponse response, long nowNanos) {
    reads.onResponse(response);
    if (response.term() == replica.getTerm()) {
      follower.onLeaderCommit(response.readIndex());
      // Otherwise the timer must keep running, so that a ping fetches the missing entries.
      if (replica.getCommitIndex() >= response.readIndex()) {
        election.onLeaderContact(fromId, nowNanos);
      }
    }
  }

  /**
   * A configuration also excludes the members that were added after it, so a notice proves a
   * removal only if an earlier committed configuration is known to include this member.
   */
  private void onRemovalNotice(long fromId, RemovalNotice notice) {
    Configuration committed = replica.getCommittedConfiguration();
    if (isRemoved
        || notice.isFormerMember()
        || (committed.contains(replica.memberId) && notice.version() > committed.version())) {
      markRemoved();
      replica.send(fromId, new RemovalResponse(replica.getTerm()));
    } else if (!election.canCampaign()) {
      election.cancelProbe();
    }
  }

  private void becomeLeader(long nowNanos) {
    replica.counters.increment(Event.ELECTION_WON);
    if (!replica.getConfiguration().isVoter(replica.memberId)) {
      replica.counters.increment(Event.ELECTION_WON_AS_NON_VOTER);
    }
    election.onLeaderContact(replica.memberId, nowNanos);
    leader =
        new Leader(
            replica, reads, election.ballot, election.getTimeoutExtensionNanos(nowNanos), nowNanos);
  }

  private void stepDown() {
    leader = null;
    replica.leaderId = 0;
    // Members may still lack entries, and only a leader would notice.
    election.probeLeader();
  }

  private void halt() {
    replica.halt();
    stepDown();
  }

  private void markRemoved() {
    if (!isRemoved) {
      replica.counters.increment(Event.REMOVED);
      isRemoved = true;
      stepDown();
    }
  }

  private static boolean isContactAttempt(RaftMessage message) {
    return message instanceof Ping
        || message instanceof VoteRequest
        || message instanceof ReadRequest;
  }
}
