package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Ball {@code index} of {@code link}, a node with {@link Division.Balls}. */
record ChainBall(TreeNode link, int index, float[] center, double radius) {
  /** Exceeds the relative rounding error of the predicates of two balls. */
  private static final double SLACK = 1e-9;

  static ChainBall of(TreeNode link, int index) {
    Division.Balls balls = (Division.Balls) requireNonNull(link.division());
    return new ChainBall(link, index, balls.copyCenter(index), balls.radii()[index]);
  }

  /**
   * Returns the leaves that could receive a vector of this ball if the ball were dropped.
   *
   * @param findNode returns null for a node that is to count as a leaf
   */
  LongList findSuccessors(LongFunction<@Nullable TreeNode> findNode) {
    LongList successorIds = new LongArrayList();
    LongArrayList pendingIds = new LongArrayList();
    addReachableChildren(link, index + 1, pendingIds);
    while (!pendingIds.isEmpty()) {
      long id = pendingIds.popLong();
      TreeNode node = findNode.apply(id);
      if (node == null || node.isLeaf()) {
        successorIds.add(id);
      } else {
        addReachableChildren(node, 0, pendingIds);
      }
    }
    return successorIds;
  }

  /** Returns false only if no vector is in this ball and in ball {@code other} of {@code node}. */
  boolean intersects(TreeNode node, int other) {
    Division.Balls balls = (Division.Balls) requireNonNull(node.division());
    return computeDistance(balls, other) <= (1 + SLACK) * (radius + balls.radii()[other]);
  }

  private double computeDistance(Division.Balls balls, int other) {
    return Math.sqrt(
        Distance.computeSquaredDistance(center, balls.centers(), other * center.length));
  }

  private void addReachableChildren(TreeNode node, int firstIndex, LongList childIds) {
    if (!(node.division() instanceof Division.Balls balls)) {
      node.streamChildIds().forEach(childIds::add);
      return;
    }
    boolean isEnclosed = false;
    for (int other = firstIndex; other < balls.centerCount(); other++) {
      if (!intersects(node, other)) {
        continue;
      }
      childIds.add(node.firstChildId() + other);
      // Equal centers give each vector the same distance, so nothing passes this ball.
      isEnclosed |= balls.radii()[other] >= radius && computeDistance(balls, other) == 0;
      if (isEnclosed && !balls.isCover()) {
        return;
      }
    }
    if (!isEnclosed) {
      childIds.add(node.firstChildId() + balls.centerCount());
    }
  }
}
