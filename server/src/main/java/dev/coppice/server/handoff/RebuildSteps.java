package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.HandoffPlan;
import dev.coppice.geometry.partition.LeafAssignment;
import dev.coppice.geometry.partition.RebuildPlan;
import dev.coppice.geometry.partition.SplitPlan;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.AssignLeaves;
import dev.coppice.server.cell.CellCommand.PromoteSuccessor;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the steps of a rebuild that copy no points from a cell's regions: the start, the
 * distribution of the new leaves, and the end. A new leader thus continues where the last stopped.
 */
final class RebuildSteps {
  private static final long HANDOFF_RETRY_NANOS = SECONDS.toNanos(4);

  /** The search for old leaves reads the whole tree. */
  private static final long PROMOTION_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private final Cell cell;
  private int lastAssignmentCount;
  private long lastHandoffNanos;
  private long lastCheckNanos;

  RebuildSteps(NodeContext context, Cell cell) {
    this.context = context;
    this.cell = cell;
    lastCheckNanos = context.nanoTime();
  }

  /** Returns the entry that starts a rebuild, or null if this cell cannot change the root now. */
  @Nullable CellCommand createStart(RebuildPlan plan, long lastImportId) {
    CellRegions regions = cell.getRegions();
    LeafPaths paths = regions.getPaths();
    if (!paths.hasLastLeaf(TreeNode.ROOT_ID)
        || paths.getSuccessorId() != 0
        || paths.nodes().getFirst().isLeaf()) {
      return null;
    }
    RebuildPlan rebased =
        plan.rebase(paths.nodes().getFirst(), cell.getLabel(), regions.nextNodeId());
    return new AssignLeaves(regions.epoch(), rebased.nodes(), rebased.assignments(), lastImportId);
  }

  /** Returns an entry that is due, or null. */
  @Nullable CellCommand findDueCommand() {
    CellRegions regions = cell.getRegions();
    if (regions.assignments().stream().anyMatch(each -> !hasCell(each))) {
      return new AssignLeaves(
          regions.epoch(),
          List.of(),
          regions.assignments().stream()
              .map(
                  each ->
                      hasCell(each) ? each : new LeafAssignment(cell.getLabel(), each.leafIds()))
              .toList(),
          /* lastImportId= */ 0);
    }
    return isPromotionDue(regions.getPaths()) ? new PromoteSuccessor(regions.epoch()) : null;
  }

  /**
   * Returns the handoff of half of the cell's assignments to one of their cells, which passes the
   * others on in turn. Null if none is due.
   */
  @Nullable HandoffPlan findDueHandoff() {
    List<LeafAssignment> assignments = cell.getRegions().assignments();
    if (assignments.isEmpty()
        || (assignments.size() == lastAssignmentCount
            && context.nanoTime() - lastHandoffNanos < HANDOFF_RETRY_NANOS)) {
      return null;
    }
    lastAssignmentCount = assignments.size();
    lastHandoffNanos = context.nanoTime();
    var labels =
        new ArrayList<>(assignments.stream().map(LeafAssignment::label).distinct().toList());
    labels.remove(cell.getLabel());
    // A retry avoids a recipient that is unavailable.
    Collections.shuffle(labels, context.scheduler().getRandom());
    LongSet movedLabels = new LongOpenHashSet(labels.subList(0, Math.ceilDiv(labels.size(), 2)));
    long[] leafIds =
        assignments.stream()
            .filter(each -> movedLabels.contains(each.label()))
            .flatMapToLong(each -> Arrays.stream(each.leafIds()))
            .toArray();
    return new HandoffPlan(new SplitPlan(List.of(), leafIds), labels.getFirst());
  }

  private boolean hasCell(LeafAssignment assignment) {
    Placement placement = context.map().getPlacement(assignment.label());
    return assignment.label() == cell.getLabel() || (placement != null && !placement.isRetired());
  }

  /**
   * The owner of the new tree's last leaf promotes it first, because it stores the record from
   * which the root is made. The other cells store their forwarded leaves until they see that root.
   */
  private boolean isPromotionDue(LeafPaths paths) {
    long successorId = paths.getSuccessorId();
    if (successorId == 0 || context.nanoTime() - lastCheckNanos < PROMOTION_CHECK_INTERVAL_NANOS) {
      return false;
    }
    lastCheckNanos = context.nanoTime();
    RoutingTree tree = context.map().getTree(cell.getCollection().id());
    TreeNode root = tree.getNode(TreeNode.ROOT_ID);
    return tree.getSuccessorId() == successorId
        ? paths.hasLastLeaf(successorId) && tree.listOldLeaves().isEmpty()
        : root != null && root.version() > paths.getRootVersion();
  }
}
