package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.status.NodeHealth.Outage;
import dev.coppice.raft.RaftNode;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.message.ReplicationMessage.RecoveryNotice;
import dev.coppice.server.message.ReplicationMessage.ReplacementNotice;
import dev.coppice.server.replica.MemberIds;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.GroupPacer;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the recovery of a node's replicas: tells their groups what the node has lost, logs the
 * groups that wait, and decides when the node has recovered.
 */
public final class RecoveryMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryMonitor.class);
  private static final long FIRST_WARNING_DELAY_NANOS = SECONDS.toNanos(3);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(30);

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final NodeRecord self;
  private final GroupPacer noticePacer;
  private long nextWarningNanos = Long.MAX_VALUE;

  /**
   * The node has recovered every replica that the map needs; it cannot lose one unnoticed later.
   */
  private boolean isMapChecked;

  private volatile boolean isRecovered;

  public RecoveryMonitor(ReplicaSet replicas, NodeRecord self) {
    this.replicas = replicas;
    this.self = self;
    context = replicas.context;
    noticePacer = new GroupPacer(context.scheduler(), this::announceRecovery);
  }

  /**
   * Returns whether, at the last tick, the node counted fully in every group of which it or its
   * predecessor is a voter, or which lacks a voter. Another node may then be stopped. Thread-safe.
   */
  public boolean isRecovered() {
    return isRecovered;
  }

  /** {@code isMapCurrent} tells whether the directory has updated the map since the start. */
  public void tick(boolean isMapCurrent) {
    List<Replica> unsettled = replicas.getUnsettled();
    for (Replica replica : unsettled) {
      // Its own configuration may be missing, or too old to name the leader.
      if (replica.isRecovering() && replica.getLeaderNodeId() == 0) {
        noticePacer.submitGroup(replica.getGroupId());
      }
    }
    boolean isImpaired = unsettled.stream().anyMatch(this::isImpaired);
    // A recovering replica may yet learn that its group has removed it.
    isMapChecked = isMapChecked || (checkMap() && isMapCurrent && !isImpaired);
    isRecovered = isMapChecked && !replicas.isDiskStalled() && !isImpaired && !isReplaced();
    logWaitingGroups();
  }

  /** Other nodes send no request to a node that has returned until the directory registers it. */
  private boolean isReplaced() {
    NodeRecord known = context.map().getNode(self.nodeId());
    return known != null && known.state() == NodeState.REPLACED;
  }

  /** Describes the local replicas that wait for another node. */
  public List<Outage> describeOutages() {
    return replicas.getUnsettled().stream()
        .filter(replica -> replica.getAwaitedNodeIds().length > 0)
        .map(replica -> new Outage(replica.getGroupId(), replica.getAwaitedNodeIds()))
        .toList();
  }

  /** Tells the sender if the member that it expects at this address is gone. */
  public void checkRecipients(RaftBatch batch) {
    for (RaftPacket packet : batch.packets()) {
      if (Ids.getNodeId(packet.toMemberId()) != self.nodeId()) {
        context.sendToNode(
            Ids.getNodeId(packet.fromMemberId()),
            new ReplacementNotice(self, replicas.getErasureRule().getLocalSocketId()));
        return;
      }
    }
  }

  /** Makes an idle group contact the member on the sender's node. */
  public void handleNotice(RecoveryNotice notice) {
    Replica replica = replicas.find(notice.groupId());
    if (replica == null) {
      return;
    }
    replica.probeLeader();
    for (long memberId : replica.getRaft().getConfiguration().getMembers()) {
      if (Ids.getNodeId(memberId) == notice.node().nodeId()) {
        if (context.map().getNode(notice.node().nodeId()) == null) {
          // The directory cannot publish a new node while it waits for that node's vote.
          context.map().learnFacts(List.of(notice.node()));
        }
        replica.updateRaft(raft -> raft.probeMember(memberId));
      }
    }
  }

  /**
   * Returns whether no group expects a missing replica here or a predecessor of this node, and none
   * has too few voters without this node.
   */
  private boolean checkMap() {
    LongSet predecessorIds = new LongOpenHashSet();
    for (NodeRecord node : context.map().getNodes()) {
      if (node.nodeId() != self.nodeId() && node.address().equals(self.address())) {
        predecessorIds.add(node.nodeId());
      }
    }
    boolean isComplete = true;
    for (Placement placement : context.map().getActivePlacements()) {
      for (long nodeId : placement.voterNodeIds()) {
        if (nodeId == self.nodeId() && !replicas.contains(placement.groupId())) {
          replicas.bootstrapGroup(placement);
          noticePacer.submitGroup(placement.groupId());
          isComplete = false;
        }
        isComplete &= !predecessorIds.contains(nodeId);
      }
      isComplete &=
          placement.voterNodeIds().length >= ClusterSettings.CELL_VOTER_COUNT
              || MemberIds.contains(placement.voterNodeIds(), self.nodeId());
    }
    return isComplete;
  }

  private void announceRecovery(long groupId) {
    Placement placement = context.map().getPlacement(groupId);
    Replica replica = replicas.find(groupId);
    if (placement != null && (replica == null || replica.getLeaderNodeId() == 0)) {
      for (long nodeId : MemberIds.remove(placement.voterNodeIds(), self.nodeId())) {
        context.sendToNode(nodeId, new RecoveryNotice(groupId, self));
      }
    }
  }

  /** A replica from the disk matters even if it is no voter now, because it may have been one. */
  private boolean isImpaired(Replica replica) {
    if (replica.isRecovering() && !replica.isEmpty()) {
      return true;
    }
    RaftNode raft = replica.getRaft();
    // A group's first configuration is committed from its creation on, before it is applied.
    if (!replica.isRecovering()
        && raft.getConfiguration().version() == 1
        && raft.getConfiguration().isVoter(raft.getMemberId())) {
      return false;
    }
    Placement placement = context.map().getPlacement(replica.getGroupId());
    return (replica.isEmpty() || !raft.getAppliedConfiguration().isVoter(raft.getMemberId()))
        && placement != null
        && MemberIds.contains(placement.voterNodeIds(), self.nodeId());
  }

  private void logWaitingGroups() {
    List<Outage> waiting = describeOutages();
    long nowNanos = context.nanoTime();
    if (waiting.isEmpty()) {
      nextWarningNanos = Long.MAX_VALUE;
    } else if (nextWarningNanos == Long.MAX_VALUE) {
      nextWarningNanos = nowNanos + FIRST_WARNING_DELAY_NANOS;
    } else if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      Outage first = waiting.getFirst();
      LOGGER.warn(
          "{} ({} such groups on this node)",
          Outages.describeWait(
              context.map(), first.groupId(), first.awaitedNodeIds(), self.nodeId()),
          waiting.size());
    }
  }
}
