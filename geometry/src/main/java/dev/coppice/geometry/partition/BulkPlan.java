package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * A routing tree for a bulk import and the assignment of its leaves to cells.
 *
 * @param nodes every node of the tree, parents first; the first is its root
 * @param leafGroups the leaves of each future cell; groups that share queries are adjacent
 */
public record BulkPlan(List<TreeNode> nodes, List<long[]> leafGroups) {
  /**
   * Returns this plan, as {@link BulkPlanner#createPlan} made it, as a refinement of {@code leaf}.
   * The root becomes the next version of {@code leaf}, the other {@code nodes().size() - 1} nodes
   * get consecutive ids from {@code firstFreeNodeId}, and {@code label} owns all of them.
   */
  public BulkPlan rebase(TreeNode leaf, long label, long firstFreeNodeId) {
    LongUnaryOperator mapId = id -> id == TreeNode.ROOT_ID ? leaf.id() : firstFreeNodeId + id - 1;
    return new BulkPlan(
        nodes.stream()
            .map(
                node ->
                    new TreeNode(
                        mapId.applyAsLong(node.id()),
                        node.id() == TreeNode.ROOT_ID ? leaf.version() + 1 : 1,
                        label,
                        node.division(),
                        node.isLeaf() ? 0 : mapId.applyAsLong(node.firstChildId())))
            .toList(),
        leafGroups.stream().map(group -> Arrays.stream(group).map(mapId).toArray()).toList());
  }
}
