package dev.coppice.simulation;

import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.Optional;

/** Finds the replicas of a group in a {@link ManualCluster}. */
final class ReplicaFinder {
  private ReplicaFinder() {}

  static Optional<Replica> findReplica(Server server, long groupId) {
    return server.node.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == groupId)
        .findFirst();
  }

  static Server findLeader(List<Server> servers, long groupId) {
    return servers.stream()
        .filter(server -> findReplica(server, groupId).map(Replica::getLeaderRole).isPresent())
        .findFirst()
        .orElseThrow();
  }

  /** Returns two voters of the cell, neither of which leads the ID shard. */
  static List<Server> findCellMajority(List<Server> servers, long label, long shardGroupId) {
    Server shardLeader = findLeader(servers, shardGroupId);
    return servers.stream()
        .filter(server -> server != shardLeader && findReplica(server, label).isPresent())
        .limit(2)
        .toList();
  }
}
