package dev.coppice.server.query;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.NeighborCollector;
import dev.coppice.index.Searcher;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.DepartureLog;
import dev.coppice.server.message.NodeMessage.ScanReply;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.Workers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a cell for the queries that were queued together. Only {@link #run} leaves the
 * owner thread.
 */
final class ScanPass {
  final Cell cell;
  final List<QueuedScan> scans;
  private final long[] leafIds;
  private final Snapshot snapshot;
  private final NeighborCollector[] collectors;
  private long vectorsScanned;
  long elapsedNanos;

  /** Set if the pass has read a damaged row, and therefore has no result. */
  @Nullable CorruptSegmentException corruption;

  ScanPass(Cell cell, List<QueuedScan> scans) {
    this.cell = cell;
    this.scans = scans;
    leafIds = cell.getRegions().leafIds();
    snapshot = cell.getPoints().acquireSnapshot();
    collectors = new NeighborCollector[scans.size()];
  }

  void run(Searcher searcher, Workers workers) {
    long startNanos = workers.readWorkClockNanos(0);
    float[][] queries = new float[collectors.length][];
    for (int index = 0; index < queries.length; index++) {
      ScanRequest message = scans.get(index).message();
      queries[index] = message.query();
      collectors[index] = new NeighborCollector(message.k());
      collectors[index].limitRadius(message.squaredRadius());
    }
    try {
      vectorsScanned = searcher.search(snapshot, queries, collectors, queries.length);
    } catch (CorruptSegmentException failure) {
      corruption = failure;
    }
    elapsedNanos = workers.readWorkClockNanos(vectorsScanned) - startNanos;
  }

  void sendReplies(Counters counters, long nowNanos) {
    snapshot.release();
    if (corruption != null) {
      var error =
          new ErrorReply(ErrorCode.UNAVAILABLE, "a replica is damaged: " + corruption.getMessage());
      scans.forEach(scan -> scan.onReply().accept(error));
      return;
    }
    counters.increment(Counter.SCAN_PASSES);
    counters.add(Counter.SCANS, collectors.length);
    counters.add(Counter.SCAN_NANOS, elapsedNanos);
    counters.add(Counter.VECTORS_SCANNED, vectorsScanned);
    DepartureLog departures = cell.getDepartures();
    for (int index = 0; index < collectors.length; index++) {
      QueuedScan scan = scans.get(index);
      NeighborCollector collector = collectors[index];
      float[] query = scan.message().query();
      long sinceNanos =
          Math.max(
              scan.arrivalNanos() - scan.message().lookbackNanos(), departures.getHorizonNanos());
      cell.getLoad()
          .recordCompletedScan(
              (double) elapsedNanos / collectors.length,
              query,
              // No boundary helps a wide query, so it stays out of the cell's sample.
              scan.message().isLowPriority()
                  ? Double.POSITIVE_INFINITY
                  : collector.getSquaredRadius(),
              collector.size() > 0);
      scan.onReply()
          .accept(
              new ScanReply(
                  leafIds,
                  collector.getIds(),
                  collector.getSquaredDistances(),
                  departures.findInBall(sinceNanos, query, collector.getSquaredRadius()),
                  nowNanos - sinceNanos,
                  vectorsScanned / collectors.length));
    }
  }
}
