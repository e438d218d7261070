package dev.coppice.server.query;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Neighbors;
import dev.coppice.index.ScanQuery;
import dev.coppice.index.ScanResult;
import dev.coppice.index.Searcher;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a cell for the queries that were queued together. Only {@link #run} leaves the
 * event loop.
 */
final class ScanPass {
  private final CellView view;
  private final List<QueuedScan> scans;

  /** Null for a scan whose ball had left the cell when the pass began. */
  private final @Nullable Neighbors[] neighborsByScan;

  /** For each scan, whether its confirmation has preceded the acquisition of the view. */
  private final boolean[] isViewConfirmedByScan;

  private int searchCount;
  private long vectorsScanned;
  private long elapsedNanos;

  /** Set if the pass has read a damaged row, and therefore has no result. */
  private @Nullable CorruptSegmentException corruption;

  ScanPass(CellView view, List<QueuedScan> scans) {
    this.view = view;
    this.scans = scans;
    neighborsByScan = new Neighbors[scans.size()];
    isViewConfirmedByScan = new boolean[scans.size()];
    for (int index = 0; index < scans.size(); index++) {
      QueuedScan scan = scans.get(index);
      isViewConfirmedByScan[index] = scan.nodeScan().isConfirmed(scan.cellIndex());
    }
  }

  int getScanCount() {
    return scans.size();
  }

  long getElapsedNanos() {
    return elapsedNanos;
  }

  void run(Searcher searcher, Workers workers) {
    long startNanos = workers.readWorkClockNanos(0);
    var queries = new ArrayList<ScanQuery>(scans.size());
    int[] scanIndexes = new int[scans.size()];
    for (int index = 0; index < scans.size(); index++) {
      QueuedScan scan = scans.get(index);
      ScanQuery query = scan.nodeScan().createQuery(scan.cellIndex());
      if (query != null) {
        scanIndexes[searchCount++] = index;
        queries.add(query);
      }
    }
    try {
      ScanResult result = searcher.search(view.snapshot(), queries);
      vectorsScanned = result.scannedRowCount();
      for (int index = 0; index < searchCount; index++) {
        Neighbors neighbors = result.neighbors().get(index);
        neighborsByScan[scanIndexes[index]] = neighbors;
        scans.get(scanIndexes[index]).nodeScan().addNeighbors(neighbors);
      }
    } catch (CorruptSegmentException failure) {
      corruption = failure;
    }
    elapsedNanos = workers.readWorkClockNanos(vectorsScanned) - startNanos;
  }

  void finishScans(Counters counters, LongConsumer onCorruptFile) {
    view.release();
    if (corruption != null) {
      onCorruptFile.accept(corruption.getFileId());
      var error =
          new ErrorReply(ErrorCode.UNAVAILABLE, "a replica is damaged: " + corruption.getMessage());
      scans.forEach(scan -> scan.nodeScan().failCell(scan.cellIndex(), error));
      return;
    }
    counters.increment(Counter.SCAN_PASSES);
    counters.add(Counter.SCANS, searchCount);
    counters.add(Counter.SCAN_NANOS, elapsedNanos);
    counters.add(Counter.VECTORS_SCANNED, vectorsScanned);
    for (int index = 0; index < scans.size(); index++) {
      NodeScan nodeScan = scans.get(index).nodeScan();
      Neighbors neighbors = neighborsByScan[index];
      if (neighbors == null) {
        nodeScan.skipCell();
        continue;
      }
      // No boundary helps the most expensive queries, so they stay out of the cell's sample.
      boolean isSampled = !CostClass.isMostExpensive(nodeScan.request.costClass());
      view.load()
          .recordCompletedScan(
              (double) elapsedNanos / searchCount,
              nodeScan.request.query(),
              isSampled ? neighbors.squaredRadius() : Double.POSITIVE_INFINITY,
              neighbors.ids().length > 0);
      nodeScan.completeCell(
          scans.get(index).cellIndex(),
          view,
          isViewConfirmedByScan[index],
          vectorsScanned / searchCount,
          elapsedNanos / searchCount);
    }
  }
}
