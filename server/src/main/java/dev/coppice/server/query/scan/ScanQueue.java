package dev.coppice.server.query.scan;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.runtime.MovingAverage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The waiting scans of one cost class, grouped by cell. Cells take turns in the order of their
 * oldest scan, and a turn takes the cell's later scans along, so the batches grow with the queue.
 *
 * @param <C> identifies a cell
 */
final class ScanQueue<C> {
  /** The means follow about this many scans. */
  private static final double SMOOTHING_SCAN_COUNT = 32;

  private final int maxBatchSize;
  private final LinkedHashMap<C, Deque<QueuedScan>> scansByCell = new LinkedHashMap<>();
  private int scanCount;

  /** When the first scan of the first cell was queued. */
  private long oldestQueuedNanos;

  private int lastTaskQueueLength;
  private final MovingAverage scanNanos;

  /** The time per scan by the clock, which includes the messages and the other threads. */
  private final MovingAverage serviceNanos;

  /** The weighted service that the class has received. */
  long virtualTimeNanos;

  ScanQueue(int maxBatchSize, long initialScanNanos) {
    scanNanos = new MovingAverage((double) initialScanNanos, SMOOTHING_SCAN_COUNT);
    serviceNanos = new MovingAverage((double) initialScanNanos, SMOOTHING_SCAN_COUNT);
    this.maxBatchSize = maxBatchSize;
  }

  void add(C cell, QueuedScan scan) {
    scansByCell.computeIfAbsent(cell, _ -> new ArrayDeque<>()).add(scan);
    if (scanCount++ == 0) {
      oldestQueuedNanos = scan.queuedNanos();
    }
  }

  boolean isEmpty() {
    return scanCount == 0;
  }

  double getMeanServiceNanos() {
    return serviceNanos.getMean();
  }

  /** Returns the CPU time of the waiting scans, now or when the latest task was taken. */
  double getRecentBacklogNanos() {
    return Math.max(scanCount, lastTaskQueueLength) * scanNanos.getMean();
  }

  double getBacklogNanos() {
    return scanCount * scanNanos.getMean();
  }

  /** Returns the wait of the oldest scan, or the predicted wait of a new one if that is longer. */
  long getDelayNanos(int parallelism, long nowNanos) {
    if (scanCount == 0) {
      return 0;
    }

    return Math.max(
        nowNanos - oldestQueuedNanos, (long) (scanCount * serviceNanos.getMean() / parallelism));
  }

  void recordTask(int taskScanCount, long taskScanNanos, long taskServiceNanos) {
    scanNanos.addLimitedSample((double) taskScanNanos / taskScanCount, taskScanCount);
    serviceNanos.addLimitedSample((double) taskServiceNanos / taskScanCount, taskScanCount);
  }

  /**
   * Removes at least one batch, and then more until they cost {@code budgetNanos}. A batch costs at
   * most about {@code maxBatchNanos}, because nothing can preempt it.
   */
  void takeBatches(
      double budgetNanos, double maxBatchNanos, BiConsumer<C, List<QueuedScan>> onBatch) {
    int batchLimit = Math.clamp((long) (maxBatchNanos / scanNanos.getMean()), 1, maxBatchSize);
    lastTaskQueueLength = scanCount;
    double takenNanos = 0;
    do {
      var entry = requireNonNull(scansByCell.pollFirstEntry());
      Deque<QueuedScan> scans = entry.getValue();
      int batchSize = Math.min(batchLimit, scans.size());
      var batch = new ArrayList<QueuedScan>(batchSize);
      while (batch.size() < batchSize) {
        batch.add(scans.remove());
      }
      if (!scans.isEmpty()) {
        scansByCell.put(entry.getKey(), scans);
      }
      scanCount -= batchSize;
      takenNanos += batchSize * scanNanos.getMean();
      if (scanCount > 0) {
        oldestQueuedNanos =
            requireNonNull(scansByCell.firstEntry()).getValue().element().queuedNanos();
      }
      onBatch.accept(entry.getKey(), batch);
    } while (scanCount > 0 && takenNanos < budgetNanos);
  }
}
