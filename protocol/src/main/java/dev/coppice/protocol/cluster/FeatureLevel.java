package dev.coppice.protocol.cluster;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import java.util.Collection;

/**
 * Numbers the behaviors that all nodes must support before any node uses them. A release that adds
 * one, such as a log command, raises {@link #CURRENT}, and uses the behavior only once {@code
 * ClusterMap.getFeatureLevel} has reached the new value. Level 0 is that of the records of 0.3.0
 * and earlier.
 */
public final class FeatureLevel {
  /**
   * The level of 0.7.0: reads, departures and write tokens need no clock, and histories have ids.
   */
  public static final int CLOCK_FREE = 4;

  public static final int CURRENT = CLOCK_FREE;

  /** The level of 0.5.0, which neither commits a level nor opens a stored map that has one. */
  public static final int MAX_UNCOMMITTED = 2;

  private FeatureLevel() {}

  /**
   * Returns the lowest level of the nodes that are up or may return. It can be too high if a record
   * is stale, because a node may go back to an earlier release.
   */
  public static int getClusterLevel(Collection<NodeRecord> nodes) {
    return nodes.stream()
        .filter(node -> node.state() != NodeState.REPLACED)
        .mapToInt(NodeRecord::featureLevel)
        .min()
        .orElse(0);
  }
}
