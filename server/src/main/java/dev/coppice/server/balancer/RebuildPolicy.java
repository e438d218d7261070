package dev.coppice.server.balancer;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.partition.RebuildCandidates;
import dev.coppice.geometry.partition.RebuildCandidates.Candidate;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import dev.coppice.server.message.Operation.RebuildSubtree;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * Orders the rebuild of subtrees whose points have largely changed. The collecting cell's leader
 * declines a rebuild that shows no gain on samples of the owners. Only writes make a subtree due,
 * so rebuilds cannot alternate with other operations under a steady query load.
 */
final class RebuildPolicy {
  /** The collector's voters must bear all the owners' demand with this share of their cores. */
  private static final double MAX_COLLECTED_UTILIZATION = 0.5;

  /** Stays under the rate that splits a cell, so that a rebuild does not undo such a split. */
  private static final double MAX_COLLECTED_WRITE_RATE = 0.75 * SplitPolicy.MAX_WRITE_RATE;

  /** Below this relative size, a cell that a bulk import planned is still being filled. */
  private static final double MIN_IMPORTED_SIZE = 0.25;

  /** One rebuild is in flight for each this many cells. */
  private static final int CELLS_PER_REBUILD = 16;

  /** An update reads the whole tree, so updates are at least this far apart per tree node. */
  private static final long MIN_UPDATE_INTERVAL_NANOS_PER_NODE = 200_000;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final RebuildCandidates candidates = new RebuildCandidates();

  /** Each cell's writes since the last update, in units of maxCellSize. */
  private final Long2DoubleOpenHashMap writtenSizesByLabel = new Long2DoubleOpenHashMap();

  /** The owners of the subtrees whose rebuilds are in flight. */
  private final LongSet involvedLabels = new LongOpenHashSet();

  private int pendingCount;
  private long lastUpdateNanos;

  RebuildPolicy(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  void plan(RoutingTree tree) {
    recordWrites();
    long intervalNanos =
        Math.max(
            model.options.retryIntervalNanos(),
            MIN_UPDATE_INTERVAL_NANOS_PER_NODE * tree.getNodeCount());
    if (model.nowNanos - lastUpdateNanos < intervalNanos) {
      return;
    }
    lastUpdateNanos = model.nowNanos;
    List<Candidate> due = candidates.update(tree, this::getRelativeSize, writtenSizesByLabel::get);
    writtenSizesByLabel.clear();
    for (Candidate candidate : due) {
      if (pendingCount < Math.ceilDiv(model.cells.size(), CELLS_PER_REBUILD)) {
        tryRebuild(candidate, tree);
      }
    }
  }

  /** Starts a rebuild in a cell that is ready and whose leader is known. */
  void startRebuild(GroupModel collector, RebuildSubtree order, long[] ownerLabels, String reason) {
    pendingCount++;
    Arrays.stream(ownerLabels).forEach(involvedLabels::add);
    PendingHandoff.Listener listener =
        _ -> {
          pendingCount--;
          Arrays.stream(ownerLabels).forEach(involvedLabels::remove);
        };
    tracker.handOff(
        new PendingHandoff(
            collector, order, null, CopyPriority.BACKGROUND, listener, model.nowNanos),
        EventKind.REBUILD,
        reason);
  }

  /** Returns whether a bulk import planned the cell and has yet to fill it. */
  static boolean isBeingImported(ClusterModel model, GroupModel cell) {
    return cell.isPlanned && (model.isImporting || model.getRelativeSize(cell) < MIN_IMPORTED_SIZE);
  }

  /** The rows of a bulk import do not count: its plan was made for them. */
  private void recordWrites() {
    double seconds = model.elapsedNanos / 1e9;
    for (GroupModel cell : model.cells) {
      if (cell.writeRate > 0 && !isBeingImported(model, cell)) {
        writtenSizesByLabel.addTo(cell.id, cell.writeRate * seconds / model.settings.maxCellSize());
      }
    }
  }

  private double getRelativeSize(long label) {
    GroupModel cell = model.findGroup(label);
    return cell == null ? 0 : model.getRelativeSize(cell);
  }

  private void tryRebuild(Candidate candidate, RoutingTree tree) {
    long[] labels = candidate.ownerLabels();
    List<GroupModel> owners =
        Arrays.stream(labels)
            .mapToObj(model::findGroup)
            .filter(Objects::nonNull)
            .filter(this::canTakePart)
            .toList();
    GroupModel collector = model.findGroup(candidate.collectorLabel());
    if (owners.size() < labels.length
        || collector == null
        || !collector.isReadyAndHealthy()
        || !canBearLoad(collector, owners)
        || !budget.canSend(CopyPriority.BACKGROUND, collector)
        || !tracker.ensureLeader(collector)) {
      return;
    }
    candidates.recordEstimate(tree, candidate);
    startRebuild(
        collector,
        new RebuildSubtree(collector.id, candidate.subtreeId(), false),
        labels,
        String.format(
            Locale.ROOT,
            "Writes changed a subtree of %d nodes in %d cells; it is rebuilt if samples show a"
                + " gain.",
            candidate.nodeCount(),
            labels.length));
  }

  private boolean canTakePart(GroupModel owner) {
    return !involvedLabels.contains(owner.id)
        && owner.members.hasLiveMajority()
        && owner.members.learners().isEmpty()
        && owner.getPlannedCellCount() == 1;
  }

  /** A cluster that grows fast cannot wait for fewer writes: the subtree would be too large. */
  private boolean canBearLoad(GroupModel collector, List<GroupModel> owners) {
    return owners.stream().mapToDouble(owner -> owner.demand.getCores()).sum()
            <= MAX_COLLECTED_UTILIZATION * collector.members.sumVoterCapacities()
        && (model.isImporting
            || owners.stream().mapToDouble(owner -> owner.writeRate).sum()
                <= MAX_COLLECTED_WRITE_RATE);
  }
}
