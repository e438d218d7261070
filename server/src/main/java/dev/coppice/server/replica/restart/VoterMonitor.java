package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Configuration;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.MemberIds;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.disk.FullVoterCheck;
import dev.coppice.server.replica.disk.SyncProbe;
import dev.coppice.server.runtime.Counters.Counter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Demotes the voters of a group that are absent or whose disks are stalled, and promotes them when
 * they have caught up.
 *
 * <p>A restarted voter cannot recover while one of three is absent, because it may have lost what
 * only that one holds. After the demotion, the one remaining voter holds every committed entry.
 *
 * <p>A demotion also makes the group depend on both remaining voters. So a voter is not demoted
 * during an orderly restart, or if another voter reaches it and can take the leadership.
 *
 * <p>A demotion cannot be withdrawn, and until its commit the group needs the remaining voters. So
 * it is proposed only once they have synced a {@link SyncProbe}.
 */
public final class VoterMonitor {
  private static final long MAX_ABSENCE_NANOS = SECONDS.toNanos(5);

  /** A node has been absent for at least this long when the directory marks it as down. */
  private static final long DOWN_ABSENCE_NANOS = SECONDS.toNanos(3);

  /** Leaves time to test the links before a demotion. */
  private static final long LINK_TEST_ABSENCE_NANOS = SECONDS.toNanos(2);

  private final ReplicaSet owner;
  private final Replica replica;
  private final RaftNode raft;
  private final Long2LongMap absentSinceNanos = new Long2LongOpenHashMap(0);
  private final SyncProbe syncProbe;
  private final FullVoterCheck fullVoterCheck;

  /** The voter for whose demotion {@link #syncProbe} was last needed. */
  private long candidateVoter;

  public VoterMonitor(ReplicaSet owner, Replica replica) {
    this.owner = owner;
    this.replica = replica;
    raft = replica.getRaft();
    syncProbe = new SyncProbe(replica);
    fullVoterCheck = new FullVoterCheck(owner.context.scheduler(), raft);
  }

  /** Demotes at most one voter. Call it periodically, whether or not the replica leads. */
  public void demoteAbsentVoter() {
    if (!raft.isLeader()) {
      absentSinceNanos.clear();
      return;
    }
    long nowNanos = owner.context.nanoTime();
    for (long voter : raft.getConfiguration().voters()) {
      if (cannotStoreWrites(voter) && hasWorkingQuorumWithout(voter) && tryDemote(voter)) {
        return;
      }
      boolean isDown = owner.isNodeDown(Ids.getNodeId(voter));
      if (raft.isResponsive(voter)) {
        absentSinceNanos.remove(voter);
        if (isDown || owner.getContacts().needsProbe(Ids.getNodeId(voter))) {
          // An idle group would not notice the absence.
          replica.updateRaft(node -> node.probeMember(voter));
        }
        continue;
      }
      absentSinceNanos.putIfAbsent(voter, nowNanos - (isDown ? DOWN_ABSENCE_NANOS : 0));
      if (owner.getStoppedNodes().isRestarting(Ids.getNodeId(voter), owner.getContacts())) {
        continue;
      }
      long absenceNanos = nowNanos - absentSinceNanos.get(voter);
      if (absenceNanos >= LINK_TEST_ABSENCE_NANOS && tryTransferAcrossCut(voter)) {
        return;
      }
      if (absenceNanos >= MAX_ABSENCE_NANOS && tryDemote(voter)) {
        absentSinceNanos.remove(voter);
      }
    }
  }

  /** Demotes a full voter as soon as insertions begin, because they use up its reserve. */
  public void recordRequest(Message request) {
    if (fullVoterCheck.recordRequest(request)
        && Arrays.stream(raft.getConfiguration().voters()).anyMatch(this::hasStalledDisk)) {
      demoteAbsentVoter();
    }
  }

  /** Continues a demotion that has waited for the disks. Call it after each flush. */
  public void continueDemotion() {
    if (isProbeSyncedWithout(candidateVoter)) {
      demoteAbsentVoter();
      syncProbe.discardEntry();
    }
  }

  public void promoteReturnedVoter() {
    Configuration current = raft.getConfiguration();
    for (long voter : current.demotedVoters()) {
      if (raft.isCaughtUp(voter)
          && (!hasStalledDisk(voter) || canStoreRemainingWrites(voter))
          && raft.proposeConfiguration(
              MemberIds.append(current.voters(), voter),
              MemberIds.remove(current.learners(), voter),
              MemberIds.remove(current.demotedVoters(), voter))) {
        onProposed(Counter.VOTERS_PROMOTED);
        return;
      }
    }
  }

  /**
   * Returns the membership in which each {@linkplain RaftNode#getErasedVoters erased voter} is
   * replaced by its successor, or null if there is none. The planner cannot give this order,
   * because the directory may depend on the same voter.
   */
  public @Nullable Reconfigure planReplacement() {
    long[] erasedNodeIds = Ids.getNodeIds(raft.getErasedVoters());
    if (erasedNodeIds.length == 0) {
      return null;
    }
    Configuration current = raft.getConfiguration();
    long[] voterNodeIds = Ids.getNodeIds(current.getNominalVoters());
    long[] targetNodeIds =
        Arrays.stream(voterNodeIds)
            .map(
                nodeId ->
                    MemberIds.contains(erasedNodeIds, nodeId)
                        ? owner.getContacts().findSuccessor(nodeId).orElse(nodeId)
                        : nodeId)
            .distinct()
            .toArray();
    return Arrays.equals(targetNodeIds, voterNodeIds)
        ? null
        : new Reconfigure(replica.getGroupId(), targetNodeIds, new long[0], 0);
  }

  /**
   * Returns whether the voters' disks leave no majority that is free of {@code restriction}. Only a
   * leader knows which voters respond.
   */
  public boolean isRestricted(WriteRestriction restriction) {
    for (long voter : raft.getConfiguration().voters()) {
      if (hasRestriction(voter, restriction)) {
        return raft.isLeader()
            && !hasResponsiveQuorum(other -> !hasRestriction(other, restriction));
      }
    }
    return false;
  }

  /** Offers the leadership to a voter that reaches all that this node does not. */
  private boolean tryTransferAcrossCut(long absentVoter) {
    if (pollLink(raft.getMemberId(), absentVoter) != PeerLinks.State.CUT) {
      return false;
    }
    long[] voters = raft.getConfiguration().voters();
    for (long successor : MemberIds.remove(voters, raft.getMemberId())) {
      if (raft.isCaughtUp(successor)
          && !hasStalledDisk(successor)
          && raft.getFailedTransferCount(successor) == 0
          && Arrays.stream(voters)
              .filter(voter -> !raft.isResponsive(voter))
              .filter(voter -> pollLink(successor, voter) != PeerLinks.State.UP)
              .boxed()
              .toList() // Polls every link, so that the tests run together.
              .isEmpty()) {
        replica.updateRaft(node -> node.transferLeadership(successor));
        return true;
      }
    }
    return false;
  }

  private PeerLinks.State pollLink(long fromMemberId, long toMemberId) {
    return owner.getLinks().pollState(Ids.getNodeId(fromMemberId), Ids.getNodeId(toMemberId));
  }

  /** A full disk is as good as any other in a group that takes only deletes. */
  private boolean canStoreRemainingWrites(long voter) {
    return !hasRestriction(voter, WriteRestriction.INSERTIONS)
        && isRestricted(WriteRestriction.UPSERTS);
  }

  private boolean cannotStoreWrites(long voter) {
    return hasRestriction(voter, WriteRestriction.ALL_WRITES)
        || (hasStalledDisk(voter) && fullVoterCheck.needsDemotion(voter));
  }

  private boolean hasRestriction(long memberId, WriteRestriction restriction) {
    return owner.getStalledNodes().getRestriction(Ids.getNodeId(memberId)).includes(restriction);
  }

  private boolean hasStalledDisk(long memberId) {
    return owner.getStalledNodes().contains(Ids.getNodeId(memberId));
  }

  /**
   * Returns whether the other voters can commit a demotion. If not, the group must be able to go on
   * with whichever disk works first. A restarted voter knows of a full write buffer only once it
   * has caught up.
   */
  private boolean hasWorkingQuorumWithout(long voter) {
    return hasResponsiveQuorum(
        other -> other != voter && !hasStalledDisk(other) && raft.isCaughtUp(other));
  }

  private boolean hasResponsiveQuorum(LongPredicate isCounted) {
    Configuration current = raft.getConfiguration();
    return Arrays.stream(current.voters()).filter(isCounted).filter(raft::isResponsive).count()
        > current.voters().length / 2;
  }

  /** Keeps a majority of the nominal voters, so that no write is acknowledged on fewer disks. */
  private boolean tryDemote(long voter) {
    Configuration current = raft.getConfiguration();
    if (current.voters().length - 1 <= current.getNominalVoters().length / 2
        || voter == raft.getMemberId()
        || !raft.canReconfigure()
        || !hasMajorityWithout(voter, raft::isResponsive)) {
      return false;
    }
    // A leader that depends on an erased voter can append nothing but a configuration.
    if (raft.isReadyLeader() && !isProbeSyncedWithout(voter)) {
      candidateVoter = voter;
      syncProbe.appendEntry();
      return false;
    }
    boolean isProposed =
        raft.proposeConfiguration(
            MemberIds.remove(current.voters(), voter),
            MemberIds.append(current.learners(), voter),
            MemberIds.append(current.demotedVoters(), voter));
    if (isProposed) {
      onProposed(Counter.VOTERS_DEMOTED);
    }
    return isProposed;
  }

  private boolean isProbeSyncedWithout(long voter) {
    return syncProbe.isCommitted() && hasMajorityWithout(voter, syncProbe::isSyncedBy);
  }

  /** Returns whether {@code isCounted} holds for a majority of the voters except {@code voter}. */
  private boolean hasMajorityWithout(long voter, LongPredicate isCounted) {
    long[] others = MemberIds.remove(raft.getConfiguration().voters(), voter);
    return Arrays.stream(others).filter(isCounted).count() > others.length / 2;
  }

  private void onProposed(Counter counter) {
    owner.context.counters().increment(counter);
    replica.updateRaft(_ -> {});
  }
}
