package dev.coppice.server.query.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.ReplicaSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the replicas that were scanned recently to the query loops, so that those can scan them
 * without the owner thread.
 *
 * <p>A replica is published again in each turn in which it applies an entry, and no callback leaves
 * the owner thread before the end of a turn. So a view has all that a read barrier has waited for.
 */
public final class CellPublisher {
  /** A cell without a scan for this long is withdrawn, which saves the views of its writes. */
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Longer scans gain more by sharing passes in the owner thread's queue than the detour costs. */
  private static final long MIN_SHARED_SCAN_NANOS = 160_000;

  /** The owner thread's time per scan, which limits the cores that its queue can keep busy. */
  private static final long OWNER_SCAN_NANOS = 20_000;

  private final Scheduler scheduler;
  private final ReplicaSet replicas;
  private final LongPredicate isBlocked;
  private final long maxCheapScanNanos;
  private final Map<Long, PublishedCell> cellsByLabel = new ConcurrentHashMap<>();

  /** Cells whose last views are still being scanned. */
  private final List<PublishedCell> withdrawnCells = new ArrayList<>();

  private volatile LongSet servingGroupIds = LongSet.of();
  private boolean isSweepScheduled;

  /**
   * Takes over the change listener of {@code replicas}.
   *
   * @param isBlocked tests whether a repair forbids the scans of a label
   */
  public CellPublisher(
      Scheduler scheduler, ReplicaSet replicas, LongPredicate isBlocked, int loopCount) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.isBlocked = isBlocked;
    maxCheapScanNanos = Math.max(MIN_SHARED_SCAN_NANOS, OWNER_SCAN_NANOS * loopCount);
    replicas.setChangeListener(this::updateCell);
  }

  /** Publishes a cell that the owner thread is asked to scan. */
  public void recordScan(long label) {
    PublishedCell published = cellsByLabel.get(label);
    if (published == null) {
      publishCell(label);
    } else {
      published.lastScanNanos = scheduler.nanoTime();
    }
  }

  /** Thread-safe. */
  @Nullable PublishedCell findCell(long label) {
    return cellsByLabel.get(label);
  }

  /** Returns whether the node had a serving replica of the cell at the last sweep. Thread-safe. */
  boolean isServing(long label) {
    return servingGroupIds.contains(label);
  }

  private void updateCell(GroupCopy replica) {
    PublishedCell published = cellsByLabel.get(replica.getGroupId());
    if (published != null
        && (published.getAppliedIndex() != replica.getAppliedIndex() || !replica.isServing())) {
      publishCell(replica.getGroupId());
    }
  }

  private void publishCell(long groupId) {
    GroupCopy replica = replicas.getServingCopy(groupId);
    PublishedCell published = cellsByLabel.get(groupId);
    // A cell without leaves may be awaiting its activation, for which only the owner holds scans.
    if (replica == null
        || !(replica.getMachine() instanceof Cell cell)
        || cell.getRegions().leafIds().length == 0
        || isBlocked.test(groupId)) {
      withdrawCell(groupId);
      return;
    }
    if (published == null || !published.getCell().equals(cell)) {
      withdrawCell(groupId);
      published = new PublishedCell(cell);
      published.lastScanNanos = scheduler.nanoTime();
      scheduleSweep();
    }
    published.updateView(
        replica.getAppliedIndex(), cell.getLoad().getMeanScanNanos() < maxCheapScanNanos);
    cellsByLabel.putIfAbsent(groupId, published);
    published.releaseReplacedViews();
  }

  private void withdrawCell(long label) {
    PublishedCell published = cellsByLabel.remove(label);
    if (published != null) {
      published.withdraw();
      if (!published.releaseReplacedViews()) {
        withdrawnCells.add(published);
      }
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      scheduler.schedule(SWEEP_INTERVAL_NANOS, this::sweepCells);
      servingGroupIds =
          LongOpenHashSet.toSet(
              replicas.getCopies().stream()
                  .mapToLong(GroupCopy::getGroupId)
                  .filter(groupId -> replicas.getServingCopy(groupId) != null));
    }
  }

  /** Also publishes the results of maintenance, which replace files without a log entry. */
  private void sweepCells() {
    long nowNanos = scheduler.nanoTime();
    cellsByLabel.forEach(
        (label, published) -> {
          int passCount = published.takePassCount();
          GroupCopy replica = replicas.getServingCopy(label);
          if (passCount > 0 && replica != null) {
            published.getCell().getPoints().recordScans(passCount);
            published.lastScanNanos = nowNanos;
          }
          if (nowNanos - published.lastScanNanos < IDLE_TIMEOUT_NANOS) {
            publishCell(label);
          } else {
            withdrawCell(label);
          }
        });
    withdrawnCells.removeIf(PublishedCell::releaseReplacedViews);
    isSweepScheduled = false;
    if (!cellsByLabel.isEmpty() || !withdrawnCells.isEmpty()) {
      scheduleSweep();
    }
  }
}
