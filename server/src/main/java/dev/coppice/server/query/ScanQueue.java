package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Waiting scans, grouped by cell. Cells take turns in the order of their oldest scan, and a turn
 * takes the cell's later scans along, so the batches grow with the queue.
 *
 * @param <C> identifies a cell
 */
final class ScanQueue<C> {
  /** A batch stops growing at this cost, because nothing can preempt it. */
  private static final double MAX_BATCH_NANOS = MILLISECONDS.toNanos(8);

  private final int maxBatchSize;
  private final LinkedHashMap<C, Deque<QueuedScan>> scansByCell = new LinkedHashMap<>();

  ScanQueue(int maxBatchSize) {
    this.maxBatchSize = maxBatchSize;
  }

  void add(C cell, QueuedScan scan) {
    scansByCell.computeIfAbsent(cell, _ -> new ArrayDeque<>()).add(scan);
  }

  boolean isEmpty() {
    return scansByCell.isEmpty();
  }

  /**
   * Removes at least one batch, if any waits, and then more until they cost {@code budgetNanos}.
   */
  void takeBatches(double budgetNanos, BiConsumer<C, List<QueuedScan>> onBatch) {
    double takenNanos = 0;
    while (!scansByCell.isEmpty() && takenNanos <= budgetNanos) {
      var entry = requireNonNull(scansByCell.pollFirstEntry());
      Deque<QueuedScan> scans = entry.getValue();
      var batch = new ArrayList<QueuedScan>(Math.min(maxBatchSize, scans.size()));
      double batchNanos = 0;
      while (!scans.isEmpty() && batch.size() < maxBatchSize && batchNanos < MAX_BATCH_NANOS) {
        batch.add(scans.remove());
        batchNanos += batch.getLast().estimatedNanos();
      }
      if (!scans.isEmpty()) {
        scansByCell.put(entry.getKey(), scans);
      }
      takenNanos += batchNanos;
      onBatch.accept(entry.getKey(), batch);
    }
  }
}
