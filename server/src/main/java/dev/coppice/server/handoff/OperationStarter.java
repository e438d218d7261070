package dev.coppice.server.handoff;

import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.FanOutRepair;
import dev.coppice.geometry.partition.RepairPlan;
import dev.coppice.geometry.partition.SplitPlan;
import dev.coppice.geometry.partition.SplitPlanner;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation;
import dev.coppice.planner.message.Operation.DropUnusedBalls;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.planner.message.Operation.RebuildSubtree;
import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.planner.message.Operation.RepairFanOut;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.Begin;
import dev.coppice.server.cell.CellCommand.Retire;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.restart.GroupFounder;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Turns an order of the planner into the {@code Begin} entry of a handoff, or declines it. */
final class OperationStarter {
  /** Bounds the CPU time of a plan, which competes with queries. */
  private static final int MAX_SAMPLE_COMPONENTS = 1 << 20;

  /**
   * A cell of this many times the maximum size plans all its splits at once. One plan takes longer
   * than one copy, so the splits then catch up sooner.
   */
  private static final int MIN_REPARTITION_SIZE = 4;

  private final NodeContext context;
  private final Replica replica;
  private final Cell cell;
  private final BooleanSupplier isClosed;
  private final Runnable onEnded;
  private final LeafCollector collector;

  /** The handoffs that the last order still has to make. */
  private final Deque<RepairPlan> queuedPlans = new ArrayDeque<>();

  private boolean isBusy;
  private long unsplittablePointCount;

  /** {@code onEnded} runs when an order has been declined or its entry has been acknowledged. */
  OperationStarter(
      NodeContext context, Replica replica, Cell cell, BooleanSupplier isClosed, Runnable onEnded) {
    this.context = context;
    this.replica = replica;
    this.cell = cell;
    this.isClosed = isClosed;
    this.onEnded = onEnded;
    collector = new LeafCollector(context, replica, cell, isClosed);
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
      case RepairFanOut _ -> startFanOutRepair(regions);
      case RebuildSubtree rebuild ->
          new SubtreeRebuilder(collector, rebuild, this::endOperation).start();
      case Operation.SetCaches _ -> {}
      case DropUnusedBalls _ ->
          new BallDropper(
                  collector,
                  plans -> {
                    queuedPlans.addAll(plans);
                    endOperation();
                  })
              .start();
      case Reconfigure _ -> endOperation();
    }
  }

  /** Retires a cell that has no leaves, unless a handoff reaches it first. */
  void startRetirement() {
    isBusy = true;
    proposeCommand(new Retire());
  }

  /** Starts the next handoff of the last order, and returns whether there was one. */
  boolean startQueuedHandoff() {
    RepairPlan next = queuedPlans.poll();
    if (next != null) {
      startTransfer(next.plan(), next.recipientLabel());
    }
    return next != null;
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
          Workers.Lane.PLANNING,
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

  private void startFanOutRepair(CellRegions regions) {
    Supplier<RoutingTree> createTree = new CellSampler(context, cell).captureTree();
    int maxCellSize = LeafCollector.getMaxPointCount(context, cell);
    planInBackground(
        Workers.Lane.BACKGROUND,
        (sample, random) ->
            FanOutRepair.planRepair(
                sample,
                createTree.get(),
                cell.getLabel(),
                regions.nextNodeId(),
                maxCellSize,
                random),
        repair ->
            repair.ifPresentOrElse(
                found -> beginToExistingCell(regions, found.plan(), found.recipientLabel()),
                this::endOperation));
  }

  private <T> void planInBackground(
      Workers.Lane lane,
      BiFunction<CellSample, RandomGenerator, Optional<T>> plan,
      Consumer<Optional<T>> onPlanned) {
    new CellSampler(context, cell)
        .<T>submitTask(
            lane,
            Math.min(
                CellSample.MAX_POINT_COUNT,
                MAX_SAMPLE_COMPONENTS / cell.getCollection().getRoutingDimension()),
            (sample, _, random) -> plan.apply(sample, random),
            result -> {
              if (!isClosed.getAsBoolean()) {
                onPlanned.accept(result);
              }
            });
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
            proposeCommand(
                new Begin(regions.epoch(), plan.refinements(), plan.movedLeafIds(), recipient));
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
      proposeCommand(
          new Begin(regions.epoch(), plan.refinements(), plan.movedLeafIds(), recipient));
    }
  }

  /** A repair, and the fill of an import, rely on the owners of all leaves staying as they are. */
  private void proposeCommand(CellCommand command) {
    if (context.map().getRecovery().isRunning() || cell.isImportFilling()) {
      endOperation();
    } else {
      replica.propose(command.encode(), _ -> endOperation());
    }
  }

  private void endOperation() {
    isBusy = false;
    onEnded.run();
  }
}
