package dev.coppice.geometry;

import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some leaves of the routing tree and their ancestors, in a size that does not grow with the number
 * of the ancestors' other children. Immutable.
 *
 * <p>An ancestor is complete if the paths include its <em>last leaf</em>, which is reached by
 * always taking the last child. So the owner of that leaf, the only cell that can change the node,
 * stores its record. Other ancestors are complete within a budget, and otherwise partial.
 *
 * @param nodes the leaves and the complete ancestors, parents first
 */
public record LeafPaths(List<TreeNode> nodes, List<PartialNode> partialNodes) {
  /** The budget. Within it, a node learns its cells' paths without asking any other node. */
  static final int MAX_COPIED_CENTER_COUNT = 256;

  /** Returns the paths to the leaves among {@code nodes}, which are complete. */
  public static LeafPaths of(List<TreeNode> nodes) {
    return new LeafPaths(nodes, List.of());
  }

  /**
   * Merges {@code other} as {@link RoutingTree#merge} does, and returns the paths to the leaves
   * that {@code isKept} accepts.
   */
  public LeafPaths merge(LeafPaths other, Predicate<TreeNode> isKept) {
    return new PathIndex(List.of(this, other)).selectPaths(isKept, MAX_COPIED_CENTER_COUNT);
  }

  /** Returns the paths to the leaves that {@code isKept} accepts. */
  public LeafPaths select(Predicate<TreeNode> isKept) {
    return merge(of(List.of()), isKept);
  }

  /** Returns the ids of the leaves, sorted. */
  public long[] getLeafIds() {
    return nodes.stream().filter(TreeNode::isLeaf).mapToLong(TreeNode::id).sorted().toArray();
  }

  /** Returns the leaves at or below the node {@code subtreeId}. */
  public long[] findLeavesBelow(long subtreeId) {
    return new PathIndex(List.of(this))
        .listSubtree(subtreeId).stream()
            .filter(branch -> branch.childCount() == 0)
            .mapToLong(PathIndex.Branch::id)
            .toArray();
  }

  /** Returns these paths with the next version of each leaf, owned by {@code label}. */
  public LeafPaths withOwner(long label) {
    return new LeafPaths(
        nodes.stream().map(node -> node.isLeaf() ? node.withOwner(label) : node).toList(),
        partialNodes);
  }
}
