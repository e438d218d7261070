package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the replicas that hold a read lease to the query loops, and renews the leases that they
 * use (journal/query-loops.md).
 *
 * <p>A write is acknowledged only after each lease holder has reported it as applied. A replica is
 * published again in each turn that changes it, and nothing leaves the owner thread before the end
 * of a turn. So while a published lease is valid, the published view has every acknowledged write.
 */
public final class CellPublisher {
  /** Far below the quarter of a lease after which its renewal is due. */
  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Longer scans gain more by sharing passes in the owner thread's queue than the detour costs. */
  private static final long MIN_SHARED_SCAN_NANOS = 160_000;

  /** The owner thread's time per scan, which limits the cores that its queue can keep busy. */
  private static final long OWNER_SCAN_NANOS = 20_000;

  private final Scheduler scheduler;
  private final ReplicaSet replicas;
  private final BooleanSupplier mayBeEvicted;
  private final long maxCheapScanNanos;
  private final Map<Long, PublishedCell> cellsByLabel = new ConcurrentHashMap<>();

  /** Cells whose last views are still being scanned. */
  private final List<PublishedCell> withdrawnCells = new ArrayList<>();

  private volatile LongSet servingGroupIds = LongSet.of();
  private boolean isSweepScheduled;

  /** Takes over the change listener of {@code replicas}. */
  public CellPublisher(
      Scheduler scheduler, ReplicaSet replicas, BooleanSupplier mayBeEvicted, int loopCount) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.mayBeEvicted = mayBeEvicted;
    maxCheapScanNanos = Math.max(MIN_SHARED_SCAN_NANOS, OWNER_SCAN_NANOS * loopCount);
    replicas.setChangeListener(replica -> publishCell(replica.getGroupId()));
  }

  /** Thread-safe. */
  @Nullable PublishedCell findCell(long label) {
    return cellsByLabel.get(label);
  }

  /** Returns whether the node had a serving replica of the cell at the last sweep. Thread-safe. */
  boolean isServing(long label) {
    return servingGroupIds.contains(label);
  }

  private void publishCell(long groupId) {
    if (!Ids.isCell(groupId)) {
      return;
    }
    Replica replica = replicas.getServing(groupId);
    PublishedCell published = cellsByLabel.get(groupId);
    // A cell without leaves may be awaiting its activation, for which only the owner holds scans.
    if (replica == null
        || !(replica.getMachine() instanceof Cell cell)
        || cell.getRegions().leafIds().length == 0
        || mayBeEvicted.getAsBoolean()) {
      withdrawCell(groupId);
      return;
    }
    if (published == null || !published.getCell().equals(cell)) {
      withdrawCell(groupId);
      if (replica.getLeaseExpiryNanos() <= scheduler.nanoTime()) {
        return;
      }
      published = new PublishedCell(cell);
      cellsByLabel.put(groupId, published);
      scheduleSweep();
    }
    published.updateLease(
        replica.getLeaseExpiryNanos(), cell.getLoad().getMeanScanNanos() < maxCheapScanNanos);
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
              replicas.getAll().stream()
                  .mapToLong(Replica::getGroupId)
                  .filter(groupId -> replicas.getServing(groupId) != null));
    }
  }

  /** Also publishes the results of maintenance, which replace files without a log entry. */
  private void sweepCells() {
    long nowNanos = scheduler.nanoTime();
    cellsByLabel.forEach(
        (label, published) -> {
          int passCount = published.takePassCount();
          Replica replica = replicas.getServing(label);
          if (passCount > 0 && replica != null) {
            published.getCell().getPoints().recordScans(passCount);
            replica.requestLease();
          }
          if (passCount > 0 || published.hasLease(nowNanos)) {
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
