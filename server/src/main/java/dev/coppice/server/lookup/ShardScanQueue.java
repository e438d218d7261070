package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.column.WorkMeter.InterruptedWorkException;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scans of ID shards on the workers. One whose filter turns out to be expensive starts
 * again in the next tier, on a thread of lower priority, so that it delays neither cheap ones nor
 * searches.
 */
final class ShardScanQueue {
  private static final long MAX_SHORT_SCAN_NANOS = MILLISECONDS.toNanos(10);

  /** A scan ends with a refusal, {@link #onEnd} or {@link #onCorruption}, on the owner thread. */
  interface Scan {
    /** Precedes each {@link #readRows}. Returns false if the scan has ended for lack of memory. */
    boolean tryReserveReply();

    /**
     * Precedes the wait in the next tier. Returns false if the scan has ended for lack of memory.
     */
    boolean tryPrepareRestart();

    /** Runs on a worker. */
    Message readRows(WorkMeter meter);

    /** Thread-safe. */
    boolean isCancelled();

    /** {@code reply} is null if the scan was cancelled. */
    void onEnd(@Nullable Message reply);

    void onCorruption(CorruptSegmentException corruption);
  }

  private final class LaneQueue {
    private final Lane lane;
    private final int tier;
    private final long maxWorkNanos;
    private final Deque<Scan> scans = new ArrayDeque<>();
    private int idleThreadCount;

    LaneQueue(Lane lane, int threadCount, int tier, long maxWorkNanos) {
      this.tier = tier;
      this.maxWorkNanos = maxWorkNanos;
      this.lane = lane;
      idleThreadCount = threadCount;
    }

    void addScan(Scan scan) {
      scans.add(scan);
      startScans();
    }

    void removeScan(Scan scan) {
      if (scans.remove(scan)) {
        scan.onEnd(null);
      }
    }

    private void startScans() {
      while (idleThreadCount > 0 && !scans.isEmpty()) {
        Scan scan = scans.remove();
        if (!scan.tryReserveReply()) {
          continue;
        }
        idleThreadCount--;
        workers.submit(
            lane,
            () -> runScan(scan),
            endScan -> {
              idleThreadCount++;
              endScan.run();
              startScans();
            });
      }
    }

    /** Returns what the owner thread must do next. */
    private Runnable runScan(Scan scan) {
      WorkMeter meter = WorkMeter.createCancellable(maxWorkNanos, scan::isCancelled);
      try {
        Message reply = scan.readRows(meter);
        return () -> scan.onEnd(reply);
      } catch (CorruptSegmentException corruption) {
        return () -> scan.onCorruption(corruption);
      } catch (InterruptedWorkException _) {
        return () -> {
          if (scan.isCancelled()) {
            scan.onEnd(null);
          } else if (scan.tryPrepareRestart()) {
            queuesByTier.get(meter.hasExceededLimit() ? tier + 1 : tier).addScan(scan);
          }
        };
      }
    }
  }

  private final Workers workers;
  private final List<LaneQueue> queuesByTier = new ArrayList<>();

  ShardScanQueue(Workers workers) {
    this.workers = workers;
    // One thread of the lane stays free for handoffs.
    int shortThreadCount = Math.max(1, workers.getParallelism(Lane.COPY) - 1);
    queuesByTier.add(new LaneQueue(Lane.COPY, shortThreadCount, 0, MAX_SHORT_SCAN_NANOS));
    int longThreadCount = workers.getParallelism(Lane.LONG_LOOKUP);
    for (long limitNanos : WorkMeter.TIER_LIMITS_NANOS) {
      queuesByTier.add(
          new LaneQueue(Lane.LONG_LOOKUP, longThreadCount, queuesByTier.size(), limitNanos));
    }
  }

  void addScan(Scan scan) {
    queuesByTier.getFirst().addScan(scan);
  }

  /** Ends a cancelled scan at once, unless it is running. */
  void removeScan(Scan scan) {
    queuesByTier.forEach(queue -> queue.removeScan(scan));
  }
}
