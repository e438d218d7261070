package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.message.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides every structural change of the cluster from the nodes' reports.
 *
 * <p>The planner is deterministic and holds only soft state: the directory leader creates one when
 * it is elected and calls it from its event loop.
 */
public final class Planner {
  private final Map<Long, NodeLoad> nodeLoads = new HashMap<>();

  public Planner(ClusterSettings settings, PlannerOptions options, RandomGenerator random) {}

  /**
   * Records a node's report.
   *
   * @param isComplete whether {@code replicas} lists all replicas of the node, or only those whose
   *     figures changed. A new planner needs one complete report from every node.
   */
  public void recordReport(
      long nodeId, NodeLoad load, List<ReplicaReport> replicas, boolean isComplete, long nowNanos) {
    nodeLoads.put(nodeId, load);
  }

  /** Returns the operations to send now. Call it every 200 ms. */
  public List<Decision> plan(ClusterView view, long nowNanos) {
    return List.of();
  }

  /** Returns the number of operations that are in flight or due. */
  public int getPendingOperationCount() {
    return 0;
  }

  /** Returns the node's last reported load, or null if it has not reported. */
  public @Nullable NodeLoad getNodeLoad(long nodeId) {
    return nodeLoads.get(nodeId);
  }

  /** Returns the reported state of a group. */
  public GroupLoad getGroupLoad(long groupId) {
    return GroupLoad.UNKNOWN;
  }
}
