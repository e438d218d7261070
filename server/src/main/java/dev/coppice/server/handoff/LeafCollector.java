package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.geometry.partition.CollapsePlanner;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.Reshape;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.LeaderRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The steps that the operations of a cell's leader share. No callback runs after the leader has
 * closed.
 */
record LeafCollector(NodeContext context, Replica replica, Cell cell, BooleanSupplier isClosed) {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** A donor that has not started its handoff after this many polls was busy. */
  private static final int MAX_POLL_COUNT = 25;

  /**
   * Asks a donor for a handoff to this cell, and reports whether the cell's leaves then changed.
   */
  void requestLeaves(LeaderRequest request, Consumer<Boolean> onDone) {
    long epoch = cell.getRegions().epoch();
    callLeader(request, CALL_TIMEOUT_NANOS, _ -> waitForHandoff(epoch, MAX_POLL_COUNT, onDone));
  }

  /**
   * Runs {@code next} once the cell's subtrees are collapsed. The last activation has proposed the
   * same change, perhaps not yet committed; one of the two takes effect.
   */
  void collapseSubtree(Runnable next) {
    CellRegions regions = cell.getRegions();
    List<TreeNode> nodes = planCollapse(context, cell);
    if (nodes.isEmpty()) {
      next.run();
    } else {
      reshapeSubtree(new Reshape(regions.epoch(), nodes, List.of()), next);
    }
  }

  /** Plans the cells that this one splits into, and then runs {@code next} in any case. */
  void repartitionSubtree(Runnable next) {
    CellRegions regions = cell.getRegions();
    int maxCellSize = getMaxPointCount(context, cell);
    new CellSampler(context, cell)
        .<BulkPlan>submitTask(
            Workers.Lane.PLANNING,
            BulkPlanner.getRepartitionSampleSize(
                cell.getCollection().getRoutingDimension(),
                cell.getPoints().getRowCount(),
                maxCellSize),
            (sample, _, random) ->
                Optional.of(
                        BulkPlanner.planRepartition(
                            sample, cell.getLabel(), regions.nextNodeId(), maxCellSize, random))
                    .filter(plan -> plan.leafGroups().size() > 1),
            result ->
                result.ifPresentOrElse(
                    plan ->
                        reshapeSubtree(
                            new Reshape(regions.epoch(), plan.nodes(), plan.leafGroups()), next),
                    () -> runIfOpen(next)));
  }

  /**
   * Returns the changes that collapse the cell's subtrees; none while the map lacks its paths, or a
   * rebuild needs the divisions.
   */
  static List<TreeNode> planCollapse(NodeContext context, Cell cell) {
    CellRegions regions = cell.getRegions();
    RoutingTree tree = context.map().getTree(cell.getCollection().id());
    return regions
        .findCompletePaths(tree)
        .filter(_ -> tree.getSuccessorId() == 0 && regions.getPaths().getSuccessorId() == 0)
        .map(paths -> CollapsePlanner.planCollapse(paths, regions.leafIds(), cell.getLabel()))
        .orElse(List.of());
  }

  /** Returns how many points with payloads like those of {@code cell} fit into a cell. */
  static int getMaxPointCount(NodeContext context, Cell cell) {
    PointStore points = cell.getPoints();
    return context
        .getSettings()
        .getMaxPointCount(points.getRowCount(), points.estimateLivePayloadBytes());
  }

  /** A repair, and the fill of an import, rely on the owners of all leaves staying as they are. */
  boolean canChangeOwners() {
    return !context.map().getRecovery().isRunning() && !cell.isImportFilling();
  }

  /** Proposes {@code command} if {@link #canChangeOwners}, and otherwise passes on a refusal. */
  void proposeCommand(CellCommand command, Consumer<Message> onReply) {
    if (canChangeOwners()) {
      replica.propose(command.encode(), reply -> runIfOpen(() -> onReply.accept(reply)));
    } else {
      onReply.accept(new HandoffReply(HandoffStatus.REFUSED));
    }
  }

  /** Proposes {@code command}, and runs {@code next} whether or not it takes effect. */
  void reshapeSubtree(Reshape command, Runnable next) {
    runIfOpen(() -> replica.propose(command.encode(), _ -> runIfOpen(next)));
  }

  /** Calls the leader of another cell. The reply is an error if that does not answer. */
  void callLeader(LeaderRequest request, long timeoutNanos, Consumer<Message> onReply) {
    context
        .caller()
        .callLeader(
            request.groupId(),
            () -> request,
            context.nanoTime() + timeoutNanos,
            outcome -> runIfOpen(() -> onReply.accept(outcome.reply())));
  }

  void runIfOpen(Runnable task) {
    if (!isClosed.getAsBoolean()) {
      task.run();
    }
  }

  private void waitForHandoff(long startEpoch, int remainingPollCount, Consumer<Boolean> onDone) {
    boolean hasChanged = cell.getRegions().epoch() != startEpoch;
    if (cell.getIncoming() == null && (hasChanged || remainingPollCount <= 0)) {
      // An activation is followed by a collapse, which must not pass for the next handoff.
      collapseSubtree(() -> onDone.accept(hasChanged));
    } else {
      context
          .scheduler()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> runIfOpen(() -> waitForHandoff(startEpoch, remainingPollCount - 1, onDone)));
    }
  }
}
