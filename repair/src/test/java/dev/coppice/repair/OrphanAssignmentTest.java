package dev.coppice.repair;

import static dev.coppice.repair.OrphanAssignment.VERSION_GAP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrphanAssignmentTest {
  private static final long LIVE_LABEL = 1;
  private static final long LOST_LABEL = 2;
  private static final long NEW_LABEL = 100;

  /** Node 2 has the leaves 3 and 4. No map has the record of 4. */
  private static final List<TreeNode> NODES =
      List.of(
          new TreeNode(0, 2, LIVE_LABEL, new Division.NearestCenter(new float[] {0, 10}, 2), 1),
          TreeNode.createLeaf(1, LIVE_LABEL),
          new TreeNode(2, 5, LOST_LABEL, new Division.NearestCenter(new float[] {9, 20}, 2), 3),
          TreeNode.createLeaf(3, LIVE_LABEL));

  @Test
  void leavesThatNoCellOwnsAreOrphansWhateverTheTreeSays() {
    OrphanAssignment assignment = assignOrphans(1);

    assertThat(assignment.pathNodes())
        .extracting(node -> tuple(node.id(), node.version()))
        .containsExactly(
            tuple(0L, 2L),
            tuple(2L, 5 + VERSION_GAP),
            tuple(3L, 1 + VERSION_GAP),
            tuple(4L, VERSION_GAP));
    assertThat(assignment.leafIdsByLabel().keySet()).containsExactly(NEW_LABEL, NEW_LABEL + 1);
    assertThat(assignment.leafIdsByLabel().values())
        .containsExactlyInAnyOrder(new long[] {3}, new long[] {4});
  }

  @Test
  void ancestorOfALiveLeafKeepsItsVersion() {
    assertThat(assignOrphans(1, 3).pathNodes())
        .extracting(node -> tuple(node.id(), node.version()))
        .containsExactly(tuple(0L, 2L), tuple(2L, 5L), tuple(4L, VERSION_GAP));
  }

  @Test
  void assignmentOverridesACollapseThatOnlyAClientHasSeen() {
    RoutingTree clientTree = RoutingTree.create(1, NODES);
    clientTree.merge(List.of(new TreeNode(2, 6, LOST_LABEL, null, 0)));

    clientTree.merge(assignOrphans(1).pathNodes());

    assertThat(clientTree.findOwners(TreeNode.ROOT_ID))
        .containsExactly(LIVE_LABEL, NEW_LABEL, NEW_LABEL + 1);
  }

  private static OrphanAssignment assignOrphans(long... ownedLeafIds) {
    return OrphanAssignment.create(
        RoutingTree.create(1, NODES), new LongOpenHashSet(ownedLeafIds), NEW_LABEL);
  }
}
