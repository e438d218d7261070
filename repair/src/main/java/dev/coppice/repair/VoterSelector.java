package dev.coppice.repair;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Chooses the first voters of rebuilt groups. The planner balances them afterwards. */
final class VoterSelector {
  private final Collection<NodeRecord> nodes;
  private final ClusterMap map;
  private final Long2IntOpenHashMap voterCounts = new Long2IntOpenHashMap();

  /** {@code nodes} is a view of all members that remain after the eviction. */
  VoterSelector(Collection<NodeRecord> nodes, ClusterMap map) {
    this.nodes = nodes;
    this.map = map;
    for (Placement placement : map.getActivePlacements()) {
      Arrays.stream(placement.voterNodeIds()).forEach(nodeId -> voterCounts.addTo(nodeId, 1));
    }
  }

  /** Prefers nodes that are not draining, in distinct zones and machines, with few voters. */
  Placement createPlacement(long groupId, long version) {
    int voterCount =
        Ids.isCell(groupId)
            ? ClusterSettings.CELL_VOTER_COUNT
            : ClusterSettings.METADATA_VOTER_COUNT;
    var voters = new ArrayList<NodeRecord>();
    Comparator<NodeRecord> preference =
        Comparator.comparing(this::isDraining)
            .thenComparingLong(node -> countEqual(voters, node, NodeRecord::zone))
            .thenComparingLong(node -> countEqual(voters, node, NodeRecord::machineId))
            .thenComparingInt(node -> voterCounts.get(node.nodeId()));
    while (voters.size() < Math.min(voterCount, nodes.size())) {
      voters.add(
          nodes.stream().filter(node -> !voters.contains(node)).min(preference).orElseThrow());
      voterCounts.addTo(voters.getLast().nodeId(), 1);
    }
    return new Placement(
        groupId, version, voters.stream().mapToLong(NodeRecord::nodeId).toArray(), new long[0]);
  }

  private boolean isDraining(NodeRecord node) {
    NodeRecord published = map.getNode(node.nodeId());
    return published != null && published.state() == NodeState.DRAINING;
  }

  private static long countEqual(
      List<NodeRecord> voters, NodeRecord node, Function<NodeRecord, String> getKey) {
    return voters.stream().filter(voter -> getKey.apply(voter).equals(getKey.apply(node))).count();
  }
}
