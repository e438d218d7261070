package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.HandoffPlan;
import dev.coppice.geometry.partition.OldRegion;
import dev.coppice.geometry.partition.RebuildPlan;
import dev.coppice.geometry.partition.SplitPlan;
import dev.coppice.geometry.partition.SplitPlanner;
import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.planner.message.Operation.RebuildSubtree;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.RepairFanOut;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.Begin;
import dev.coppice.server.cell.CellCommand.Retire;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.restart.GroupFounder;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Turns an order of the planner into the {@code Begin} entry of a handoff, or declines it. */
final class OperationStarter {
  /** Bounds the CPU time of a plan, which competes with queries. */
  private static final int MAX_SAMPLE_COMPONENTS = 1 << 20;

  /** Every scan on a cache waits for the cell's leader, so that node plans for a shorter time. */
  private static final int MAX_HOT_SAMPLE_COMPONENTS = 1 << 18;

  /**
   * A cell of this many times the maximum size plans all its splits at once. One plan takes longer
   * than one copy, so the splits then catch up sooner.
   */
  private static final int MIN_REPARTITION_SIZE = 4;

  /** A drain begins no handoff after this time, so that a split of the cell need not wait long. */
  private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final long ASSIGNMENT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final Cell cell;
  private final BooleanSupplier isClosed;
  private final Runnable onEnded;
  private final LeafCollector collector;

  private final HandoffQueue queue;
  private final RebuildSteps rebuildSteps;

  private boolean isBusy;
  private boolean isPlanningDrain;
  private long unsplittablePointCount;

  /** {@code onEnded} runs when an order has been declined or its entry has been acknowledged. */
  OperationStarter(
      NodeContext context, Replica replica, Cell cell, BooleanSupplier isClosed, Runnable onEnded) {
    this.context = context;
    this.cell = cell;
    this.isClosed = isClosed;
    this.onEnded = onEnded;
    collector = new LeafCollector(context, replica, cell, isClosed);
    queue = new HandoffQueue(collector);
    rebuildSteps = new RebuildSteps(context, cell);
  }

  /** A handoff to the cell would void the pass over its points that a drain is making. */
  boolean isPlanningDrain() {
    return isPlanningDrain;
  }

  HandoffQueue getQueue() {
    return queue;
  }

  boolean isBusy() {
    return isBusy;
  }

  long getUnsplittablePointCount() {
    return unsplittablePointCount;
  }

  void start(Operation operation) {
    isBusy = true;
    CellRegions regions = cell.getRegions();
    if (regions.leafIds().length == 0) {
      endOperation();
      return;
    }
    switch (operation) {
      case Split split when isRepartitionDue(split, regions) ->
          collector.repartitionSubtree(() -> startSplit(split, cell.getRegions()));
      case Split split -> startSplit(split, regions);
      case Merge merge ->
          beginToExistingCell(
              regions, new SplitPlan(List.of(), regions.leafIds()), merge.recipientLabel());
      case Operation.DrainLeaves drain -> startDrain(drain);
      case DropUnusedBalls _ when context.map().getTreeOf(cell.getLabel()).getSuccessorId() != 0 ->
          endOperation();
      case DropUnusedBalls _ ->
          new BallDropper(
                  collector,
                  plans -> {
                    queue.addPlans(plans);
                    endOperation();
                  })
              .start();
      case Reconfigure _,
          RepairFanOut _,
          RebuildSubtree _,
          Operation.SetCaches _,
          Operation.EstimateTree _ ->
          endOperation();
    }
  }

  /** Retires a cell that has no leaves, unless a handoff reaches it first. */
  void startRetirement() {
    isBusy = true;
    proposeCommand(new Retire());
  }

  /** Starts the next handoff of the last order, and returns whether there was one. */
  boolean startQueuedHandoff() {
    if (queue.isEmpty()) {
      return false;
    }
    isBusy = true;
    queue.findNext(
        next ->
            next.ifPresentOrElse(
                found -> startTransfer(found.plan(), found.recipientLabel()), this::endOperation));
    return true;
  }

  /** Starts the rebuild of the tree, and passes on whether the cell has accepted it. */
  void startRebuild(RebuildPlan plan, long lastImportId, Consumer<Message> onReply) {
    CellCommand command = rebuildSteps.createStart(plan, lastImportId);
    if (command == null) {
      onReply.accept(new HandoffReply(HandoffStatus.REFUSED));
      return;
    }
    isBusy = true;
    collector.proposeCommand(
        command,
        reply -> {
          onReply.accept(reply);
          endOperation();
        });
  }

  /** Starts a step of a rebuild that needs no order, if one is due. */
  void continueRebuild() {
    if (!collector.canChangeOwners()) {
      return;
    }
    CellCommand command = rebuildSteps.findDueCommand();
    HandoffPlan handoff = command == null ? rebuildSteps.findDueHandoff() : null;
    if (command != null) {
      isBusy = true;
      proposeCommand(command);
    } else if (handoff != null) {
      queue.addOffers(List.of(handoff), ASSIGNMENT_TIMEOUT_NANOS);
      startQueuedHandoff();
    }
  }

  /** Starts a handoff to an existing cell, unless a collapse has removed one of its leaves. */
  void startTransfer(SplitPlan plan, long recipientLabel) {
    isBusy = true;
    CellRegions regions = cell.getRegions();
    boolean isCurrent =
        !plan.refinements().isEmpty()
            || Arrays.stream(plan.movedLeafIds()).allMatch(regions::ownsLeaf);
    if (isCurrent && plan.movedLeafIds().length > 0) {
      beginToExistingCell(regions, plan, recipientLabel);
    } else {
      endOperation();
    }
  }

  private boolean isRepartitionDue(Split split, CellRegions regions) {
    return split.cause() == SplitCause.SIZE
        && regions.plannedGroups().size() < 2
        && unsplittablePointCount == 0
        && cell.getPoints().getRowCount()
            >= (long) MIN_REPARTITION_SIZE * LeafCollector.getMaxPointCount(context, cell);
  }

  private void startSplit(Split split, CellRegions regions) {
    List<long[]> groups = regions.plannedGroups();
    if (context.map().getPlacement(split.newLabel()) != null
        || (split.cause() == SplitCause.PLANNED && groups.size() < 2)) {
      endOperation();
    } else if (groups.size() >= 2) {
      long[] movedLeafIds =
          groups.subList((groups.size() + 1) / 2, groups.size()).stream()
              .flatMapToLong(Arrays::stream)
              .toArray();
      beginToNewCell(regions, new SplitPlan(List.of(), movedLeafIds), split);
    } else {
      int maxCellSize = LeafCollector.getMaxPointCount(context, cell);
      long pointCount = cell.getPoints().getRowCount();
      planInBackground(
          (sample, random) ->
              SplitPlanner.planSizeSplit(
                  sample, cell.getLabel(), regions.nextNodeId(), maxCellSize, random),
          plan -> {
            unsplittablePointCount = plan.isPresent() ? 0 : pointCount;
            plan.ifPresentOrElse(
                found -> beginToNewCell(regions, found, split), this::endOperation);
          });
    }
  }

  private void startDrain(Operation.DrainLeaves drain) {
    isPlanningDrain = true;
    LongSet avoidedLabels = new LongOpenHashSet(drain.avoidedLabels());
    new LeafDrainer(
            collector,
            plans -> {
              isPlanningDrain = false;
              queue.addOffers(
                  plans.stream()
                      .filter(plan -> !avoidedLabels.contains(plan.recipientLabel()))
                      .toList(),
                  DRAIN_TIMEOUT_NANOS);
              endOperation();
            })
        .start();
  }

  private <T> void planInBackground(
      BiFunction<CellSample, RandomGenerator, Optional<T>> plan, Consumer<Optional<T>> onPlanned) {
    new CellSampler(context, cell)
        .<T>submitTask(
            Workers.Lane.PLANNING,
            Math.min(
                CellSample.MAX_POINT_COUNT,
                getMaxSampleComponentCount() / cell.getCollection().getRoutingDimension()),
            (sample, _, random) -> plan.apply(sample, random),
            result -> {
              if (!isClosed.getAsBoolean()) {
                onPlanned.accept(result);
              }
            });
  }

  private int getMaxSampleComponentCount() {
    return context.map().getCacheNodeIds(cell.getLabel()).length > 0
        ? MAX_HOT_SAMPLE_COMPONENTS
        : MAX_SAMPLE_COMPONENTS;
  }

  private void beginToNewCell(CellRegions regions, SplitPlan plan, Split split) {
    var recipient = new Placement(split.newLabel(), 1, split.voterNodeIds(), new long[0]);
    GroupFounder.prepareVoters(
        context,
        recipient,
        isPrepared -> {
          if (isClosed.getAsBoolean()) {
            return;
          }
          if (isPrepared) {
            proposeBegin(regions, plan, recipient);
          } else {
            endOperation();
          }
        });
  }

  private void beginToExistingCell(CellRegions regions, SplitPlan plan, long recipientLabel) {
    Placement recipient = context.map().getPlacement(recipientLabel);
    if (recipient == null || recipient.isRetired() || recipientLabel == cell.getLabel()) {
      endOperation();
    } else {
      proposeBegin(regions, plan, recipient);
    }
  }

  private void proposeBegin(CellRegions regions, SplitPlan plan, Placement recipient) {
    Consumer<List<TreeNode>> propose =
        oldRegion ->
            proposeCommand(
                new Begin(
                    regions.epoch(),
                    plan.refinements(),
                    plan.movedLeafIds(),
                    recipient,
                    oldRegion));
    if (!regions.getPaths().spansBothTrees()) {
      propose.accept(List.of());
      return;
    }
    regions
        .findCompletePaths(context.map().getTreeOf(cell.getLabel()))
        .ifPresentOrElse(
            pathNodes ->
                context
                    .workers()
                    .submit(
                        Workers.Lane.PLANNING,
                        () -> OldRegion.describe(pathNodes, regions.leafIds()),
                        oldRegion -> collector.runIfOpen(() -> propose.accept(oldRegion))),
            this::endOperation);
  }

  private void proposeCommand(CellCommand command) {
    collector.proposeCommand(command, _ -> endOperation());
  }

  private void endOperation() {
    isBusy = false;
    onEnded.run();
  }
}
