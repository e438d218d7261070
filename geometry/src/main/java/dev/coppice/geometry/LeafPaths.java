package dev.coppice.geometry;

import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /** Returns the ids of the leaves that are not forwarded, sorted. */
  public long[] getLeafIds() {
    return nodes.stream().filter(TreeNode::isActiveLeaf).mapToLong(TreeNode::id).sorted().toArray();
  }

  /** Returns the version of the root, or 0 if there are no paths. */
  public long getRootVersion() {
    TreeNode root = findCompleteRoot();
    return root != null
        ? root.version()
        : partialNodes.isEmpty() ? 0 : partialNodes.getFirst().version();
  }

  /** Returns the {@link TreeNode#successorId} of the root. */
  public long getSuccessorId() {
    TreeNode root = findCompleteRoot();
    return root != null
        ? root.successorId()
        : partialNodes.isEmpty() ? 0 : partialNodes.getFirst().successorId();
  }

  /** Returns how many of the {@link #getLeafIds} are in the root's successor. */
  public int countNewLeaves() {
    return getSuccessorId() == 0
        ? 0
        : (int)
            new PathIndex(List.of(this))
                .listSubtree(getSuccessorId()).stream()
                    .filter(branch -> branch.childCount() == 0)
                    .count();
  }

  /** Returns whether the paths have leaves with points both in the old tree and in the new one. */
  public boolean spansBothTrees() {
    int newLeafCount = countNewLeaves();
    return newLeafCount > 0 && newLeafCount < getLeafIds().length;
  }

  /** Returns whether the paths include the last leaf of the node {@code topId}. */
  public boolean hasLastLeaf(long topId) {
    long id = topId;
    for (TreeNode node : nodes) {
      if (node.id() == id && node.isLeaf()) {
        return true;
      } else if (node.id() == id) {
        id = node.firstChildId() + node.getChildCount() - 1;
      }
    }
    return false;
  }

  /**
   * Returns the change that ends a rebuild: the next version of the root, with the division and the
   * children of its successor. Neither node changes during a rebuild, so all cells derive the same
   * record.
   */
  public LeafPaths createPromotion() {
    long successorId = getSuccessorId();
    long version = getRootVersion() + 1;
    return new LeafPaths(
        nodes.stream()
            .filter(node -> node.id() == successorId)
            .map(
                node ->
                    new TreeNode(
                        TreeNode.ROOT_ID,
                        version,
                        node.owner(),
                        node.division(),
                        node.firstChildId()))
            .toList(),
        partialNodes.stream()
            .filter(node -> node.id() == successorId)
            .map(
                node ->
                    new PartialNode(
                        TreeNode.ROOT_ID,
                        version,
                        node.firstChildId(),
                        node.childCount(),
                        node.centerChildIds(),
                        node.division(),
                        0))
            .toList());
  }

  /** Returns these paths with the next version of each leaf, owned by {@code label}. */
  public LeafPaths withOwner(long label) {
    return new LeafPaths(
        nodes.stream().map(node -> node.isLeaf() ? node.withOwner(label) : node).toList(),
        partialNodes);
  }

  private @Nullable TreeNode findCompleteRoot() {
    return !nodes.isEmpty() && nodes.getFirst().id() == TreeNode.ROOT_ID ? nodes.getFirst() : null;
  }
}
