package dev.coppice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.CollapsePlanner;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.message.LeafTransfer;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.RecoveryResult.CellSurvivor;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A root with 300 balls on a line, of which a lost cell owns one. Another cell has dropped earlier
 * ones since the lost cell stored its part of the root.
 */
final class CellSurvivorsTest {
  private static final int BALL_COUNT = 300;
  private static final long LOST_LABEL = 5;
  private static final long OTHER_LABEL = 6;
  private static final int LOST_LEAF_ID = 100;
  private static final int WATERMARK_VERSION = 10;

  @Test
  void survivorWithAllCommitsProvesADeleteAfterAnotherCellHasDroppedABall() {
    assertThat(excludesRow(LOST_LEAF_ID, WATERMARK_VERSION, LOST_LABEL, true)).isTrue();
  }

  @Test
  void survivorWithAllCommitsProvesNothingBeyondItsLeavesAndWatermark() {
    assertThat(excludesRow(LOST_LEAF_ID + 1, WATERMARK_VERSION, LOST_LABEL, true)).isFalse();
    assertThat(excludesRow(LOST_LEAF_ID, WATERMARK_VERSION + 1, LOST_LABEL, true)).isFalse();
  }

  @Test
  void leafThatADropMayHaveEnlargedWithoutTheSurvivorProvesNothing() {
    assertThat(excludesRow(LOST_LEAF_ID, WATERMARK_VERSION, OTHER_LABEL, true)).isFalse();
    assertThat(excludesRow(LOST_LEAF_ID, WATERMARK_VERSION, LOST_LABEL, false)).isFalse();
  }

  /** Returns whether the survivor, which has no rows, excludes one at the center of a leaf. */
  private static boolean excludesRow(
      int leafId, long version, long currentOwner, boolean hasAllCommits) {
    List<TreeNode> nodes = createNodes();
    LeafPaths storedPaths = LeafPaths.of(nodes).select(leaf -> leaf.owner() == LOST_LABEL);
    assertThat(storedPaths.partialNodes()).hasSize(1);
    LeafPaths otherPaths = LeafPaths.of(nodes).select(leaf -> leaf.owner() == OTHER_LABEL);
    nodes.addAll(
        CollapsePlanner.planCollapse(otherPaths.nodes(), otherPaths.getLeafIds(), OTHER_LABEL));
    if (currentOwner != LOST_LABEL) {
      nodes.add(nodes.get(LOST_LEAF_ID).withOwner(currentOwner));
    }
    RoutingTree tree = RoutingTree.create(1, nodes);
    assertThat(tree.getNode(TreeNode.ROOT_ID).version()).isEqualTo(2);

    var watermarks = List.of(new Watermark(0, WATERMARK_VERSION, new long[0]));
    var regions = List.of(new LeafTransfer(storedPaths, watermarks, List.of()));
    var survivors = new CellSurvivors(tree, CollectionSpec.createDefault(1, 1));
    survivors.addSurvivor(
        RowSource.createAvailable(LOST_LABEL),
        new CellSurvivor(regions, PointChanges.createMutable(), false),
        hasAllCommits);
    var row = new Row(7, version, new float[] {leafId});
    return survivors.findHolders(row.vector()).stream()
        .anyMatch(holder -> holder.createObservation(row.id(), List.of()).excludesRow(row));
  }

  /** The ball of leaf {@code id} has the center {@code id}. */
  private static List<TreeNode> createNodes() {
    var centers = new float[BALL_COUNT];
    var radii = new double[BALL_COUNT];
    Arrays.fill(radii, 0.25);
    for (int index = 0; index < BALL_COUNT; index++) {
      centers[index] = index + 1;
    }
    var nodes = new ArrayList<TreeNode>();
    nodes.add(
        new TreeNode(
            TreeNode.ROOT_ID, 1, OTHER_LABEL, new Division.Balls(centers, radii, true), 1));
    for (int id = 1; id <= BALL_COUNT + 1; id++) {
      nodes.add(TreeNode.createLeaf(id, id == LOST_LEAF_ID ? LOST_LABEL : OTHER_LABEL));
    }
    return nodes;
  }
}
