package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A new routing tree for a collection.
 *
 * @param nodes as {@link BulkPlanner#createPlan} returns them; the root has a division
 */
public record RebuildPlan(List<TreeNode> nodes, List<LeafAssignment> assignments) {
  /**
   * Returns this plan as the successor of {@code root}. Its nodes follow the next version of {@code
   * root}, and have ids from {@code firstFreeNodeId} and the owner {@code label}.
   */
  public RebuildPlan rebase(TreeNode root, long label, long firstFreeNodeId) {
    List<TreeNode> newNodes = new ArrayList<>(List.of(root.withSuccessor(firstFreeNodeId)));
    for (TreeNode node : nodes) {
      newNodes.add(
          new TreeNode(
              firstFreeNodeId + node.id(),
              1,
              label,
              node.division(),
              node.isLeaf() ? 0 : firstFreeNodeId + node.firstChildId()));
    }
    return new RebuildPlan(
        newNodes,
        assignments.stream()
            .map(
                each ->
                    new LeafAssignment(
                        each.label(),
                        Arrays.stream(each.leafIds()).map(id -> firstFreeNodeId + id).toArray()))
            .toList());
  }
}
