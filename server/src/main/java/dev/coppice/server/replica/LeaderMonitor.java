package dev.coppice.server.replica;

import dev.coppice.raft.RaftNode;
import dev.coppice.server.runtime.GroupPacer;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.TimeSlices;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Starts elections in all groups that a failed node led, as soon as any group or request finds the
 * failure. Each group would otherwise start its own timeout only when a request needs its leader,
 * and a write would wait for two of them in turn.
 *
 * <p>A wrong suspicion costs at most an election.
 */
final class LeaderMonitor {

  private final NodeContext context;
  private final PeerContacts contacts;
  private final GroupPacer searchPacer;

  /** A lost peer is reported after each failed check, mostly when no replica follows it anymore. */
  private final Long2ObjectMap<Set<Replica>> replicasByLeaderNodeId =
      new Long2ObjectLinkedOpenHashMap<>();

  LeaderMonitor(ReplicaSet replicas) {
    contacts = replicas.getContacts();
    context = replicas.context;
    context.rpc().setPeerLossListener(this::onPeerLost);
    searchPacer =
        new GroupPacer(
            context.scheduler(),
            groupId -> {
              Replica replica = replicas.find(groupId);
              if (replica != null) {
                replica.continueSearch();
              }
            });
  }

  /** Continues the search of a replica that knows no leader, at a rate that the node can serve. */
  void scheduleSearch(long groupId) {
    searchPacer.submitGroup(groupId);
  }

  /** Records that {@code replica} has another leader's node. The id 0 stands for none. */
  void recordLeaderChange(Replica replica, long oldNodeId, long newNodeId) {
    Set<Replica> oldReplicas = replicasByLeaderNodeId.get(oldNodeId);
    if (oldReplicas != null && oldReplicas.remove(replica) && oldReplicas.isEmpty()) {
      replicasByLeaderNodeId.remove(oldNodeId);
    }
    if (newNodeId != 0) {
      replicasByLeaderNodeId
          .computeIfAbsent(newNodeId, (long _) -> new LinkedHashSet<>())
          .add(replica);
    }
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
    var followers = new ArrayList<Replica>();
    replicasByLeaderNodeId.forEach(
        (nodeId, led) -> {
          if (address.equals(context.map().getAddress(nodeId))) {
            followers.addAll(led);
          }
        });
    TimeSlices.forEach(
        context.scheduler(),
        followers,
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
    return contacts.isActive(nodeId, context.tuning().raft().minElectionTimeoutNanos());
  }
}
