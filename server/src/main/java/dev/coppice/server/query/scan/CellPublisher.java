package dev.coppice.server.query.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the replicas that were scanned recently to the query loops, so that those can scan them
 * without the owner thread.
 *
 * <p>A replica is published again in each turn in which it applies an entry, and no callback leaves
 * the owner thread before the end of a turn. So a view has all that a read barrier has waited for.
 * Maintenance replaces files without a log entry, so a sweep also visits the cells in rotation.
 */
public final class CellPublisher {
  /** A write withdraws a cell without a scan for this long, which saves the views of later ones. */
  private static final long WRITTEN_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Other cells stay longer, since one unpublished cell sends a whole request to the owner. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final int CELL_COUNT_PER_SWEEP = 64;

  /** Longer scans gain more by sharing passes in the owner thread's queue than the detour costs. */
  private static final long MIN_SHARED_SCAN_NANOS = 160_000;

  /** The owner thread's time per scan, which limits the cores that its queue can keep busy. */
  private static final long OWNER_SCAN_NANOS = 20_000;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final long maxCheapScanNanos;
  private final Map<Long, PublishedCell> cellsByLabel = new ConcurrentHashMap<>();

  /** The published cells, in the order of their next visits. */
  private final LongLinkedOpenHashSet sweepOrder = new LongLinkedOpenHashSet();

  /** The cells with replaced views that are still being scanned. */
  private final Set<PublishedCell> unreleasedCells = new LinkedHashSet<>();

  private boolean isSweepScheduled;

  /** Takes over the change listener of {@code replicas}. */
  public CellPublisher(ReplicaSet replicas, int loopCount) {
    context = replicas.context;
    this.replicas = replicas;
    maxCheapScanNanos = Math.max(MIN_SHARED_SCAN_NANOS, OWNER_SCAN_NANOS * loopCount);
    replicas.setChangeListener(this::updateCell);
  }

  /** Publishes a cell that the owner thread is asked to scan. */
  public void recordScan(long label) {
    PublishedCell published = cellsByLabel.get(label);
    if (published == null) {
      publishCell(label);
    } else {
      published.lastScanNanos = context.nanoTime();
    }
  }

  /** Thread-safe. */
  @Nullable PublishedCell findCell(long label) {
    return cellsByLabel.get(label);
  }

  private void updateCell(GroupCopy replica) {
    PublishedCell published = cellsByLabel.get(replica.getGroupId());
    if (published != null
        && (published.getAppliedIndex() != replica.getAppliedIndex() || !replica.isServing())) {
      refreshCell(replica.getGroupId(), WRITTEN_IDLE_TIMEOUT_NANOS);
    }
  }

  private void refreshCell(long label, long idleTimeoutNanos) {
    PublishedCell published = requireNonNull(cellsByLabel.get(label));
    long nowNanos = context.nanoTime();
    int passCount = published.takePassCount();
    if (passCount > 0) {
      published.getCell().getPoints().recordScans(passCount);
      published.lastScanNanos = nowNanos;
    }
    if (nowNanos - published.lastScanNanos < idleTimeoutNanos) {
      publishCell(label);
    } else {
      withdrawCell(label);
    }
  }

  private void publishCell(long groupId) {
    GroupCopy replica = replicas.getServingCopy(groupId);
    PublishedCell published = cellsByLabel.get(groupId);
    // A cell without leaves may be awaiting its activation, for which only the owner holds scans.
    if (replica == null
        || !(replica.getMachine() instanceof Cell cell)
        || cell.getRegions().leafIds().length == 0) {
      withdrawCell(groupId);
      return;
    }
    if (published == null || !published.getCell().equals(cell)) {
      withdrawCell(groupId);
      published = new PublishedCell(cell);
      published.lastScanNanos = context.nanoTime();
      sweepOrder.add(groupId);
      scheduleSweep();
    }
    published.updateView(
        replica.getAppliedIndex(), cell.getLoad().getMeanScanNanos() < maxCheapScanNanos);
    cellsByLabel.putIfAbsent(groupId, published);
    releaseReplacedViews(published);
  }

  private void withdrawCell(long label) {
    PublishedCell published = cellsByLabel.remove(label);
    if (published != null) {
      sweepOrder.remove(label);
      published.withdraw();
      releaseReplacedViews(published);
    }
  }

  private void releaseReplacedViews(PublishedCell published) {
    if (!published.releaseReplacedViews()) {
      unreleasedCells.add(published);
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      context.scheduler().schedule(SWEEP_INTERVAL_NANOS, this::sweepCells);
    }
  }

  private void sweepCells() {
    int count =
        Math.min(sweepOrder.size(), mayWithdrawAll() ? Integer.MAX_VALUE : CELL_COUNT_PER_SWEEP);
    for (int index = 0; index < count; index++) {
      long label = sweepOrder.firstLong();
      sweepOrder.addAndMoveToLast(label);
      refreshCell(label, IDLE_TIMEOUT_NANOS);
    }
    unreleasedCells.removeIf(PublishedCell::releaseReplacedViews);
    isSweepScheduled = false;
    if (!cellsByLabel.isEmpty() || !unreleasedCells.isEmpty()) {
      scheduleSweep();
    }
  }

  /** Returns whether the node's state can end the scans of cells that have not changed. */
  private boolean mayWithdrawAll() {
    return replicas.isStopping() || replicas.isFallingBehind();
  }
}
