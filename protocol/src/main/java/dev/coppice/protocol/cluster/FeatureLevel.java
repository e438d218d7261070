package dev.coppice.protocol.cluster;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import java.util.Collection;

/**
 * The one list of feature levels. A level numbers the behaviors that all nodes must support before
 * any node uses them, such as a new log command. A release that adds some appends a constant, and
 * uses them only once {@code ClusterMap.getFeatureLevel} has reached it. When {@link
 * #MIN_SUPPORTED} rises, the constants up to it go, with every branch that tests them.
 */
public final class FeatureLevel {
  /**
   * The level of 0.7.0, the oldest release whose nodes and Java clients can work with this one.
   * Stored maps also have the levels 0 (up to 0.3.0), 1 (0.4.0), 2 (0.5.0) and 3 (0.6.0).
   */
  public static final int MIN_SUPPORTED = 4;

  /** The lowest level that a directory has ever committed. */
  public static final int FIRST_COMMITTED = 3;

  /** The level of 0.8.0. docs/formats.md lists what it enables. */
  public static final int VERSIONED_CATALOG = 5;

  public static final int CURRENT = VERSIONED_CATALOG;

  /** Tells an operator how a cluster below {@link #MIN_SUPPORTED} reaches this release. */
  public static final String UPGRADE_ADVICE =
      "finish a rolling upgrade to 0.7.0 first, or stop all nodes and start them with this release";

  private FeatureLevel() {}

  /**
   * Returns the lowest level of the nodes that are up or may return. It can be too high if a record
   * is stale, because a node may go back to an earlier release, so it enables no behavior.
   */
  public static int getClusterLevel(Collection<NodeRecord> nodes) {
    return nodes.stream()
        .filter(node -> node.state() != NodeState.REPLACED)
        .mapToInt(NodeRecord::featureLevel)
        .min()
        .orElse(0);
  }
}
