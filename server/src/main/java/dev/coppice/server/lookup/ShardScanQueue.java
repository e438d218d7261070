package dev.coppice.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.column.WorkMeter.InterruptedWorkException;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scans of ID shards on the workers. One whose filter turns out to be expensive starts
 * again on a thread of lower priority, so that it delays neither cheap ones nor searches.
 */
final class ShardScanQueue {
  private static final long MAX_SHORT_SCAN_NANOS = MILLISECONDS.toNanos(10);

  /** Exactly one of the two callbacks runs, on the owner thread. */
  interface Scan {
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
    private final Deque<Scan> scans = new ArrayDeque<>();
    private int idleThreadCount;

    LaneQueue(Lane lane, int threadCount) {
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
        idleThreadCount--;
        Scan scan = scans.remove();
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
      try {
        Message reply =
            scan.readRows(
                lane == Lane.LONG_LOOKUP
                    ? WorkMeter.createCancellable(scan::isCancelled)
                    : WorkMeter.createLimited(MAX_SHORT_SCAN_NANOS));
        return () -> scan.onEnd(reply);
      } catch (CorruptSegmentException corruption) {
        return () -> scan.onCorruption(corruption);
      } catch (InterruptedWorkException _) {
        return () -> {
          if (scan.isCancelled()) {
            scan.onEnd(null);
          } else {
            longScans.addScan(scan);
          }
        };
      }
    }
  }

  private final Workers workers;
  private final LaneQueue shortScans;
  private final LaneQueue longScans;

  ShardScanQueue(Workers workers) {
    this.workers = workers;
    // One thread of the lane stays free for handoffs.
    shortScans = new LaneQueue(Lane.COPY, Math.max(1, workers.getParallelism(Lane.COPY) - 1));
    longScans = new LaneQueue(Lane.LONG_LOOKUP, workers.getParallelism(Lane.LONG_LOOKUP));
  }

  void addScan(Scan scan) {
    shortScans.addScan(scan);
  }

  /** Ends a cancelled scan at once, unless it is running. */
  void removeScan(Scan scan) {
    shortScans.removeScan(scan);
    longScans.removeScan(scan);
  }
}
