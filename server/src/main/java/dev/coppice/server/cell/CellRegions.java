package dev.coppice.server.cell;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.PartialNode;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.LeafAssignment;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.schema.Added;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The part of the routing tree that a cell owns. Immutable.
 *
 * @param epoch increases with each change, so that a plan made for older regions is refused
 * @param pathNodes the {@link LeafPaths#nodes} of the owned leaves, and of the forwarded ones whose
 *     records the cell stores
 * @param leafIds the owned leaves, sorted
 * @param nextNodeId the first tree node id that the cell has not used; ids start with the cell
 *     number
 * @param plannedGroups the leaves of each cell that a bulk import or a rebuild expects this cell to
 *     split into
 * @param partialNodes the other ancestors of the owned leaves
 * @param assignments the new leaves of a rebuild, while some of them are meant for other cells
 */
public record CellRegions(
    long epoch,
    List<TreeNode> pathNodes,
    long[] leafIds,
    long nextNodeId,
    List<long[]> plannedGroups,
    List<PartialNode> partialNodes,
    @Added List<LeafAssignment> assignments) {
  private static final int LABEL_SHIFT = 32;

  /** The first cell starts with all of space, and every other cell with nothing. */
  public static CellRegions createInitial(long label) {
    boolean isFirst = Ids.isFirstCell(label);
    return new CellRegions(
        0,
        isFirst ? List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, label)) : List.of(),
        isFirst ? new long[] {TreeNode.ROOT_ID} : new long[0],
        Ids.getCellNumber(label) << LABEL_SHIFT,
        List.of(),
        List.of(),
        List.of());
  }

  public boolean ownsLeaf(long leafId) {
    return Arrays.binarySearch(leafIds, leafId) >= 0;
  }

  public LeafPaths getPaths() {
    return new LeafPaths(pathNodes, partialNodes);
  }

  /**
   * Returns the owned leaves and their complete ancestors, parents first, for a planner. Empty
   * while {@code tree}, the node's copy, lacks some of them. If the tree is ahead of these regions
   * in what the cell owns, {@link #epoch} invalidates the plan.
   */
  public Optional<List<TreeNode>> findCompletePaths(RoutingTree tree) {
    if (partialNodes.isEmpty()) {
      return Optional.of(pathNodes);
    }
    for (TreeNode node : pathNodes) {
      TreeNode copy = tree.getNode(node.id());
      boolean isCurrent =
          node.isLeaf()
              ? copy != null && copy.version() == node.version()
              : copy == null || copy.version() >= node.version();
      if (!isCurrent) {
        return Optional.empty();
      }
    }
    for (PartialNode node : partialNodes) {
      TreeNode copy = tree.getNode(node.id());
      if (copy != null && copy.version() < node.version()) {
        return Optional.empty();
      }
    }
    return Optional.of(tree.getPathNodes(leafIds));
  }

  /**
   * Returns equal regions that use the centers of {@code tree}, so that a node has one copy of the
   * ancestors of all its cells.
   */
  CellRegions shareCenters(RoutingTree tree) {
    List<TreeNode> nodes =
        pathNodes.stream().map(node -> node.shareDivision(tree.getNode(node.id()))).toList();
    return new CellRegions(
        epoch, nodes, leafIds, nextNodeId, plannedGroups, partialNodes, assignments);
  }

  /** Returns these regions without the surplus centers that version 0.3.0 stored. */
  CellRegions compactPaths() {
    LeafPaths paths = getPaths().select(_ -> true);
    return new CellRegions(
        epoch,
        paths.nodes(),
        leafIds,
        nextNodeId,
        plannedGroups,
        paths.partialNodes(),
        assignments);
  }

  /**
   * Returns the regions after {@code changes} are merged, with the planned groups and assignments
   * that remain whole.
   */
  CellRegions mergeChanges(long label, LeafPaths changes, List<long[]> groups) {
    LeafPaths paths = getPaths().merge(changes, leaf -> leaf.owner() == label);
    long[] newLeafIds = paths.getLeafIds();
    long newNextNodeId = nextNodeId;
    for (TreeNode node : changes.nodes()) {
      if (node.id() >>> LABEL_SHIFT == Ids.getCellNumber(label)) {
        newNextNodeId = Math.max(newNextNodeId, node.id() + 1);
      }
    }
    Predicate<long[]> isWhole =
        ids -> Arrays.stream(ids).allMatch(id -> Arrays.binarySearch(newLeafIds, id) >= 0);
    return new CellRegions(
            epoch + 1,
            paths.nodes(),
            newLeafIds,
            newNextNodeId,
            groups.stream().filter(isWhole).toList(),
            paths.partialNodes(),
            List.of())
        .withAssignments(
            label, assignments.stream().filter(each -> isWhole.test(each.leafIds())).toList());
  }

  /** Once all assignments are the cell's own, they become the groups that it splits into. */
  CellRegions withAssignments(long label, List<LeafAssignment> newAssignments) {
    boolean areOwn = newAssignments.stream().allMatch(each -> each.label() == label);
    return new CellRegions(
        epoch,
        pathNodes,
        leafIds,
        nextNodeId,
        areOwn && newAssignments.size() > 1
            ? newAssignments.stream().map(LeafAssignment::leafIds).toList()
            : plannedGroups,
        partialNodes,
        areOwn ? List.of() : newAssignments);
  }

  /**
   * Returns the paths to {@code movedLeafIds} (sorted), with those leaves owned by {@code
   * recipientLabel}. The forwarded leaves go with the last owned one, because the cell then
   * retires.
   */
  LeafPaths createTransferredPaths(long[] movedLeafIds, long recipientLabel) {
    return getPaths()
        .select(
            leaf ->
                movedLeafIds.length == leafIds.length
                    || Arrays.binarySearch(movedLeafIds, leaf.id()) >= 0)
        .withOwner(recipientLabel);
  }
}
