package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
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
  /** Returns the planned tree, whose cells have consecutive labels from 1. */
  public RoutingTree createTree(int dimension) {
    RoutingTree tree = RoutingTree.create(dimension, nodes);
    for (int group = 0; group < leafGroups.size(); group++) {
      for (long id : leafGroups.get(group)) {
        tree.merge(List.of(requireNonNull(tree.getNode(id)).withOwner(group + 1)));
      }
    }
    return tree;
  }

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
