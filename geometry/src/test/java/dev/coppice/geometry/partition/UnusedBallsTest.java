package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UnusedBallsTest {
  /** The cell's state and its node's map can differ in age. */
  @Test
  void rootThatOnlyTheCellHasAsALeafIsNoBall() {
    var balls = new Division.Balls(new float[] {0}, new double[] {1});
    RoutingTree tree =
        RoutingTree.create(
            1,
            List.of(
                new TreeNode(TreeNode.ROOT_ID, 2, 1, balls, 15),
                TreeNode.createLeaf(15, 1),
                TreeNode.createLeaf(16, 2)));
    var sample =
        new CellSample(
            1,
            List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, 1)),
            new long[] {TreeNode.ROOT_ID},
            1,
            new float[] {0},
            List.of());

    var unusedBalls = new UnusedBalls(sample, tree, 1);

    assertThat(unusedBalls.planReturns()).isEmpty();
    assertThat(unusedBalls.planOverlaps()).isEmpty();
  }
}
