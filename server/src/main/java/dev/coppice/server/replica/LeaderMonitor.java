package dev.coppice.server.replica;

import dev.coppice.raft.RaftNode;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.TimeSlices;

/**
 * Starts elections in all groups that a failed node led, as soon as any group or request finds the
 * failure. Each group would otherwise start its own timeout only when a request needs its leader,
 * and a write would wait for two of them in turn.
 *
 * <p>A wrong suspicion costs at most an election.
 */
final class LeaderMonitor {
  private final ReplicaSet replicas;
  private final NodeContext context;

  LeaderMonitor(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
    context.rpc().setPeerLossListener(this::onPeerLost);
  }

  /** Tests the node of a leader that one of the local replicas no longer follows. */
  void onLeaderLost(long nodeId) {
    String address = context.map().getAddress(nodeId);
    if (address != null && !isActive(nodeId)) {
      context.rpc().checkPeer(address, _ -> {});
    }
  }

  /** A node that still sends Raft messages may only have a congested link from this one. */
  private void onPeerLost(String address) {
    boolean isDisconnected = context.rpc().getPeer(address).isDisconnected();
    TimeSlices.forEach(
        context.scheduler(),
        replicas.getAll(),
        replica -> {
          long nodeId = replica.getLeaderNodeId();
          if (address.equals(context.map().getAddress(nodeId))
              && (isDisconnected || !isActive(nodeId))) {
            replica.updateRaft(RaftNode::suspectLeader);
          }
        },
        () -> {});
  }

  private boolean isActive(long nodeId) {
    return replicas
        .getContacts()
        .isActive(nodeId, context.tuning().raft().minElectionTimeoutNanos());
  }
}
