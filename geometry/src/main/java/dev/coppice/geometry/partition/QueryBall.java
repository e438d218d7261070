package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.function.Consumer;

/**
 * A sampled query.
 *
 * @param radius the Euclidean distance to the k-th neighbor; planners ignore an infinite ball
 * @param isUseful only release 0.6.0 reads it
 */
public record QueryBall(float[] center, double radius, boolean isUseful) {
  public QueryBall(float[] center, double radius) {
    this(center, radius, true);
  }

  /** Calls {@code visitor} with each leaf of {@code tree} that this query must read. */
  void visitLeaves(RoutingTree tree, Consumer<TreeNode> visitor) {
    tree.findLeaves(center, radius * radius, (leaf, _) -> visitor.accept(leaf));
  }
}
