package dev.coppice.server.directory;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.server.balancer.GroupLoad;
import dev.coppice.server.balancer.Planner;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Describes a cluster for operators. */
public final class StatusBuilder {
  private StatusBuilder() {}

  /** Returns the status that one node's map gives while the directory is unavailable. */
  public static ClusterStatus buildWithoutDirectory(ClusterMap map) {
    return build(map, null, List.of(), new ClusterStatus.Totals(0, 0, 0, 0));
  }

  static ClusterStatus build(
      ClusterMap map,
      @Nullable Planner planner,
      List<ClusterStatus.Event> events,
      ClusterStatus.Totals totals) {
    var groups = new Long2ObjectLinkedOpenHashMap<ClusterStatus.GroupStatus>();
    var replicaCounts = new Long2IntOpenHashMap();
    var leaderCounts = new Long2IntOpenHashMap();
    var outages = new ArrayList<String>();
    for (Placement placement : map.getActivePlacements()) {
      GroupLoad load =
          planner == null
              ? new GroupLoad(0, 0, 0, 0, 0, 0)
              : planner.getGroupLoad(placement.groupId());
      LongStream.concat(
              Arrays.stream(placement.voterNodeIds()), Arrays.stream(placement.learnerNodeIds()))
          .forEach(id -> replicaCounts.addTo(id, 1));
      if (planner != null
          && Outages.isDown(map, load.leaderNodeId())
          && Arrays.stream(placement.getActiveVoterNodeIds())
              .anyMatch(id -> Outages.isDown(map, id))) {
        outages.add(Outages.describeOutage(map, placement.groupId(), _ -> false));
      }
      leaderCounts.addTo(load.leaderNodeId(), 1);
      groups.put(
          placement.groupId(),
          new ClusterStatus.GroupStatus(
              placement.groupId(),
              load.pointCount(),
              load.leafCount(),
              map.getAddress(load.leaderNodeId()),
              getAddresses(map, placement.voterNodeIds()),
              getAddresses(map, placement.demotedNodeIds()),
              getAddresses(map, placement.learnerNodeIds()),
              load.scanRate(),
              load.scanCores(),
              load.writeRate()));
    }
    var nodes = new ArrayList<ClusterStatus.NodeStatus>();
    for (NodeRecord node : map.getNodes()) {
      long id = node.nodeId();
      if (node.state() != NodeState.REPLACED) {
        nodes.add(
            new ClusterStatus.NodeStatus(
                id,
                node.address(),
                node.httpUrl(),
                node.zone(),
                node.state(),
                replicaCounts.get(id),
                leaderCounts.get(id),
                planner == null ? null : planner.getNodeLoad(id)));
      }
    }
    nodes.sort(Comparator.comparing(ClusterStatus.NodeStatus::address));
    LongStream labels =
        LongStream.concat(listOwnersDepthFirst(map.getTree()), groups.keySet().longStream());
    return new ClusterStatus(
        map.getSettings(),
        planner != null,
        planner == null ? 0 : planner.getPendingOperationCount(),
        map.getTree().getNodeCount(),
        nodes,
        labels
            .filter(id -> Ids.isCell(id) && groups.containsKey(id))
            .distinct()
            .mapToObj(groups::get)
            .toList(),
        groups.values().stream().filter(group -> Ids.isShard(group.groupId())).toList(),
        groups.getOrDefault(
            Ids.DIRECTORY,
            new ClusterStatus.GroupStatus(
                Ids.DIRECTORY, 0, 0, null, List.of(), List.of(), List.of(), 0, 0, 0)),
        events,
        totals,
        outages);
  }

  /** Returns the owner of each leaf in an order that keeps the leaves of a subtree adjacent. */
  private static LongStream listOwnersDepthFirst(RoutingTree tree) {
    LongStream.Builder owners = LongStream.builder();
    var stack = LongArrayList.of(TreeNode.ROOT_ID);
    while (!stack.isEmpty()) {
      TreeNode node = tree.getNode(stack.popLong());
      if (node == null) {
        continue;
      }
      if (node.isLeaf()) {
        owners.add(node.owner());
      }
      for (int index = node.getChildCount() - 1; index >= 0; index--) {
        stack.push(node.firstChildId() + index);
      }
    }
    return owners.build();
  }

  private static List<String> getAddresses(ClusterMap map, long[] nodeIds) {
    return Arrays.stream(nodeIds).mapToObj(map::getAddress).filter(Objects::nonNull).toList();
  }
}
