package dev.coppice.server.handoff;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.DrainPlan;
import dev.coppice.geometry.partition.DrainPlanner;
import dev.coppice.geometry.partition.HandoffPlan;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand.Reshape;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes one step of a rebuild on a cell's leader: it divides the cell's old leaves into pieces by
 * the cell that their points belong to in the new tree, forwards the pieces whose points stay, and
 * returns the handoffs of the others. It holds only soft state.
 *
 * <p>A leaf may be forwarded only if the new tree gives each of its points to this cell. The plan
 * reads a snapshot that has every entry from before the step, and each insertion that the leader
 * proposes later is checked here. The change is proposed in the same term, so it commits only after
 * exactly those entries, and its epoch excludes any handoff in between.
 */
final class LeafDrainer {
  private final LeafCollector collector;
  private final NodeContext context;
  private final Cell cell;
  private final CellRegions regions;
  private final long successorId;
  private final Consumer<List<HandoffPlan>> onEnded;

  /** The leaves with a later insertion that the new tree gives to another cell. */
  private final LongSet excludedLeafIds = new LongOpenHashSet();

  LeafDrainer(LeafCollector collector, Consumer<List<HandoffPlan>> onEnded) {
    this.collector = collector;
    this.onEnded = onEnded;
    context = collector.context();
    cell = collector.cell();
    regions = cell.getRegions();
    successorId = getTree().getSuccessorId();
  }

  void start() {
    // The regions of a cell without new leaves need not show the rebuild.
    long ownSuccessorId = regions.getPaths().getSuccessorId();
    if (successorId == 0 || (ownSuccessorId != 0 && ownSuccessorId != successorId)) {
      onEnded.accept(List.of());
      return;
    }
    if (!regions.getPaths().spansBothTrees()) {
      excludedLeafIds.addAll(LongOpenHashSet.of(regions.leafIds()));
    }
    cell.setProposalListener(this::checkInsertions);
    collector.proposeCommand(
        new Write(List.of(), PointChanges.createMutable()), _ -> classifyPoints());
  }

  private RoutingTree getTree() {
    return context.map().getTree(cell.getCollection().id());
  }

  private void checkInsertions(PointChanges changes) {
    for (PointChanges.Insertion insertion : changes.insertions()) {
      if (!excludedLeafIds.contains(insertion.leafId())) {
        float[] vector =
            cell.getCollection().getRoutingVector(insertion.vector(), insertion.payload());
        if (getTree().getSuccessorId() != successorId
            || !regions.ownsLeaf(getTree().findNewLeaf(vector).id())) {
          excludedLeafIds.add(insertion.leafId());
        }
      }
    }
  }

  private void classifyPoints() {
    if (getTree().getSuccessorId() != successorId || !collector.canChangeOwners()) {
      proposeChanges(Optional.empty());
      return;
    }
    var sampler = new CellSampler(context, cell);
    Supplier<RoutingTree> createTree = sampler.captureTree();
    sampler.<DrainPlan>submitTask(
        Workers.Lane.CLASSIFICATION,
        0,
        (_, snapshot, _) -> planDrain(createTree.get(), snapshot),
        plan -> collector.runIfOpen(() -> proposeChanges(plan)));
  }

  private Optional<DrainPlan> planDrain(RoutingTree tree, Snapshot snapshot) {
    CollectionSpec collection = cell.getCollection();
    var planner = new DrainPlanner(tree, cell.getLabel(), regions.leafIds());
    float[] vector = new float[collection.dimension()];
    for (RowCursor rows = snapshot.openCursor(); rows.next(); ) {
      rows.copyVector(vector, 0);
      byte[] payload = collection.partitionKey() == null ? Row.NO_PAYLOAD : rows.getPayload();
      planner.addPoint(collection.getRoutingVector(vector, payload));
    }
    return planner.createPlan(regions.nextNodeId());
  }

  private void proposeChanges(Optional<DrainPlan> plan) {
    cell.setProposalListener(_ -> {});
    if (plan.isEmpty()) {
      onEnded.accept(List.of());
      return;
    }
    List<TreeNode> changes = plan.get().createChanges(excludedLeafIds);
    collector.proposeCommand(
        new Reshape(regions.epoch(), changes, regions.plannedGroups()),
        reply -> {
          boolean isAccepted = DonorDriver.hasStatus(reply, HandoffStatus.ACCEPTED);
          if (isAccepted) {
            context
                .counters()
                .add(
                    Counter.LEAVES_FORWARDED,
                    changes.stream().filter(TreeNode::isForwarded).count());
          }
          onEnded.accept(isAccepted ? plan.get().listHandoffs() : List.of());
        });
  }
}
