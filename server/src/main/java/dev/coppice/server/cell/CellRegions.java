package dev.coppice.server.cell;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Ids;
import java.util.Arrays;
import java.util.List;

/**
 * The part of the routing tree that a cell owns. Immutable.
 *
 * @param epoch increases with each change, so that a plan made for older regions is refused
 * @param pathNodes the owned leaves and their ancestors
 * @param leafIds the owned leaves, sorted
 * @param nextNodeId the first tree node id that the cell has not used; ids start with the label
 * @param plannedGroups the leaves of each cell that a bulk import or a subtree rebuild expects this
 *     cell to split into
 */
public record CellRegions(
    long epoch,
    List<TreeNode> pathNodes,
    long[] leafIds,
    long nextNodeId,
    List<long[]> plannedGroups) {
  private static final int LABEL_SHIFT = 32;

  /** The first cell starts with all of space, and every other cell with nothing. */
  public static CellRegions createInitial(long label) {
    boolean isFirst = label == Ids.FIRST_LABEL;
    return new CellRegions(
        0,
        isFirst ? List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, label)) : List.of(),
        isFirst ? new long[] {TreeNode.ROOT_ID} : new long[0],
        label << LABEL_SHIFT,
        List.of());
  }

  public boolean owns(long leafId) {
    return Arrays.binarySearch(leafIds, leafId) >= 0;
  }

  /** Returns the owned leaves at or below the node {@code subtreeId}. */
  public long[] findLeavesBelow(int dimension, long subtreeId) {
    return RoutingTree.create(dimension, pathNodes).getSubtreeNodes(subtreeId).stream()
        .mapToLong(TreeNode::id)
        .filter(this::owns)
        .toArray();
  }

  /**
   * Returns the regions after {@code nodes} are merged, with the planned groups that remain whole.
   */
  CellRegions merge(int dimension, long label, List<TreeNode> nodes, List<long[]> groups) {
    RoutingTree tree = RoutingTree.create(dimension, pathNodes);
    tree.merge(nodes);
    long[] newLeafIds =
        tree.getNodes().stream()
            .filter(node -> node.isLeaf() && node.owner() == label)
            .mapToLong(TreeNode::id)
            .sorted()
            .toArray();
    long newNextNodeId = nextNodeId;
    for (TreeNode node : nodes) {
      if (node.id() >>> LABEL_SHIFT == label) {
        newNextNodeId = Math.max(newNextNodeId, node.id() + 1);
      }
    }
    List<long[]> ownedGroups =
        groups.stream()
            .filter(
                group ->
                    Arrays.stream(group).allMatch(id -> Arrays.binarySearch(newLeafIds, id) >= 0))
            .toList();
    return new CellRegions(
        epoch + 1, tree.getPathNodes(newLeafIds), newLeafIds, newNextNodeId, ownedGroups);
  }

  /**
   * Returns the paths to {@code movedLeafIds} (sorted), with those leaves owned by {@code
   * recipientLabel}.
   */
  List<TreeNode> createTransferredPaths(int dimension, long[] movedLeafIds, long recipientLabel) {
    return RoutingTree.create(dimension, pathNodes).getPathNodes(movedLeafIds).stream()
        .map(node -> node.isLeaf() ? node.withOwner(recipientLabel) : node)
        .toList();
  }
}
