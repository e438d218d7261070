package dev.coppice.server.query.scan;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.column.WorkMeter.InterruptedWorkException;
import dev.coppice.index.search.Neighbors;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.ScanResult;
import dev.coppice.index.search.Searcher;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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

  /** The result of one scan, and its share of the work of the scans that ran with it. */
  private record Outcome(Neighbors neighbors, long vectorCount, long elapsedNanos) {}

  /** Null for a scan whose ball had left the cell, or before whose end the pass has stopped. */
  private final @Nullable Outcome[] outcomesByScan;

  /** For each scan, whether its confirmation has preceded the acquisition of the view. */
  private final boolean[] isViewConfirmedByScan;

  private final long startNanos;
  private int searchCount;
  private long vectorsScanned;
  private long elapsedNanos;

  /** Set if the pass has read a damaged row, and has therefore ended early. */
  private @Nullable CorruptSegmentException corruption;

  private boolean hasStarted;
  private boolean isInterrupted;
  private boolean hasExceededLimit;

  ScanPass(CellView view, List<QueuedScan> scans, long startNanos) {
    this.startNanos = startNanos;
    this.view = view;
    this.scans = scans;
    outcomesByScan = new Outcome[scans.size()];
    isViewConfirmedByScan = new boolean[scans.size()];
    for (int index = 0; index < scans.size(); index++) {
      QueuedScan scan = scans.get(index);
      isViewConfirmedByScan[index] = scan.nodeScan().isConfirmed(scan.cellIndex());
    }
  }

  /** Returns 0 if the pass has not run. */
  int getScanCount() {
    return hasStarted ? scans.size() : 0;
  }

  /** If the pass has exceeded the work limit of {@code tier}, decides where its filters restart. */
  void reclassifyFilters(int tier) {
    if (!hasExceededLimit) {
      return;
    }
    List<NodeScan> filteredScans =
        scans.stream().map(QueuedScan::nodeScan).filter(NodeScan::hasFilter).toList();
    if (filteredScans.size() == 1) {
      filteredScans.getFirst().raiseFilterTier(tier + 1);
    } else {
      // The meter has only the sum of their work.
      filteredScans.forEach(NodeScan::requireOwnPass);
    }
  }

  /** Thread-safe. */
  boolean hasCancelledScan() {
    return scans.stream().anyMatch(scan -> scan.nodeScan().isCancelled());
  }

  long getFirstDeadlineNanos() {
    return scans.stream().mapToLong(scan -> scan.nodeScan().getDeadlineNanos()).min().orElseThrow();
  }

  long getElapsedNanos() {
    return elapsedNanos;
  }

  /** {@code meter} may interrupt the pass. Its remaining scans are then queued again. */
  void run(Searcher searcher, Workers workers, WorkMeter meter) {
    hasStarted = true;
    var sharedIndexes = new IntArrayList(scans.size());
    try {
      for (int index = 0; index < scans.size(); index++) {
        if (scans.get(index).nodeScan().request.getOptions().isProfiled()) {
          runScans(
              searcher, workers, meter, IntList.of(index)); // Alone, so that its cost is its own.
        } else {
          sharedIndexes.add(index);
        }
      }
      runScans(searcher, workers, meter, sharedIndexes);
    } catch (CorruptSegmentException failure) {
      corruption = failure;
    } catch (InterruptedWorkException _) {
      isInterrupted = true;
      hasExceededLimit = meter.hasExceededLimit();
    }
  }

  private void runScans(
      Searcher searcher, Workers workers, WorkMeter meter, IntList candidateIndexes) {
    long startClockNanos = workers.readWorkClockNanos(0);
    var queries = new ArrayList<ScanQuery>(candidateIndexes.size());
    int[] scanIndexes = new int[candidateIndexes.size()];
    for (int index = 0; index < scanIndexes.length; index++) {
      QueuedScan scan = scans.get(candidateIndexes.getInt(index));
      ScanQuery query = scan.nodeScan().createQuery(scan.cellIndex());
      if (query != null) {
        scanIndexes[queries.size()] = candidateIndexes.getInt(index);
        queries.add(query);
      }
    }
    ScanResult result = searcher.search(view.snapshot(), queries, meter);
    int count = queries.size();
    for (int index = 0; index < count; index++) {
      QueuedScan scan = scans.get(scanIndexes[index]);
      scan.nodeScan().addNeighbors(scan.cellIndex(), result.neighbors().get(index));
    }
    long nanos = workers.readWorkClockNanos(result.scannedRowCount()) - startClockNanos;
    for (int index = 0; index < count; index++) {
      outcomesByScan[scanIndexes[index]] =
          new Outcome(
              result.neighbors().get(index), result.scannedRowCount() / count, nanos / count);
    }
    searchCount += count;
    vectorsScanned += result.scannedRowCount();
    elapsedNanos += nanos;
  }

  void finishScans(Counters counters, LongConsumer onCorruptFile) {
    view.release();
    if (corruption != null) {
      onCorruptFile.accept(corruption.getFileId());
    }
    counters.increment(Counter.SCAN_PASSES);
    counters.add(Counter.SCANS, searchCount);
    counters.add(Counter.SCAN_NANOS, elapsedNanos);
    counters.add(Counter.VECTORS_SCANNED, vectorsScanned);
    for (int index = 0; index < scans.size(); index++) {
      NodeScan nodeScan = scans.get(index).nodeScan();
      Outcome outcome = outcomesByScan[index];
      if (outcome == null) {
        if (isInterrupted || !hasStarted) {
          nodeScan.requeueScan(scans.get(index));
        } else if (corruption == null) {
          nodeScan.skipCell();
        } else {
          String reason = "a replica is damaged: " + corruption.getMessage();
          nodeScan.failCell(
              scans.get(index).cellIndex(), new ErrorReply(ErrorCode.UNAVAILABLE, reason));
        }
        continue;
      }
      Neighbors neighbors = outcome.neighbors();
      if (nodeScan.request.getOptions().isProfiled()) {
        nodeScan.addProfile(
            view.label(),
            startNanos,
            outcome.elapsedNanos(),
            outcome.vectorCount(),
            neighbors.ids().length);
      }
      view.load()
          .recordCompletedScan(
              (double) outcome.elapsedNanos(),
              nodeScan.request.query(),
              nodeScan.getSampledSquaredRadius(neighbors.squaredRadius()));
      nodeScan.completeCell(
          scans.get(index).cellIndex(),
          view,
          isViewConfirmedByScan[index],
          outcome.vectorCount(),
          outcome.elapsedNanos());
    }
  }
}
