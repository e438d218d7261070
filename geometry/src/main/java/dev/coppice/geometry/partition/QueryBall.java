package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.function.Consumer;

/**
 * A recent query that reached a cell.
 *
 * @param radius the Euclidean distance to the k-th neighbor; planners ignore an infinite ball
 * @param isUseful whether the cell contributed a neighbor
 */
public record QueryBall(float[] center, double radius, boolean isUseful) {
  /** Calls {@code visitor} with each leaf of {@code tree} that this query must read. */
  void visitLeaves(RoutingTree tree, Consumer<TreeNode> visitor) {
    tree.findLeaves(center, radius * radius, (leaf, _) -> visitor.accept(leaf));
  }

  /** Returns a probe that belongs to no cluster. */
  Probe toProbe(boolean isCounted) {
    return new Probe(center, radius, Probe.NO_CLUSTER, isCounted);
  }
}
