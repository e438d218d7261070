package dev.coppice.server.query;

import dev.coppice.index.Neighbors;
import dev.coppice.index.ScanQuery;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.departure.ReplyDepartures;
import dev.coppice.server.message.ScanMessage.CellOutcome;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one request on this node. They share one ball, so each cell's result narrows or
 * saves the scans of the others. Workers use the synchronized methods, the event loop all others.
 */
final class NodeScan {
  private static final ErrorReply EXPIRED_REPLY =
      new ErrorReply(ErrorCode.DEADLINE_EXCEEDED, "the query's timeout passed in a scan queue");

  final ScanRequest request;

  /** The cells that wait in a {@link ScanConfirmer}. */
  int unconfirmedCount;

  private final ScanScheduler scheduler;
  private final long arrivalNanos;
  private final Consumer<Message> onReply;
  private final NeighborMerger neighbors;
  private final List<CellOutcome> outcomes;
  private final ReplyDepartures departures;
  private int remainingCount;
  private long vectorsScanned;
  private long scanNanos;

  private boolean isCancelled;

  NodeScan(
      ScanRequest request, ScanScheduler scheduler, long arrivalNanos, Consumer<Message> onReply) {
    this.request = request;
    this.scheduler = scheduler;
    this.arrivalNanos = arrivalNanos;
    this.onReply = onReply;
    neighbors = new NeighborMerger(request.k(), request.squaredRadius());
    remainingCount = request.labels().length;
    outcomes = new ArrayList<>(remainingCount);
    departures = ReplyDepartures.create(scheduler.getContext(), request, arrivalNanos);
  }

  /** Drops the scans that have not started. There will be no reply. */
  void cancel() {
    isCancelled = true;
  }

  /** Ends {@code scan} and returns true if it is not worth starting. */
  boolean dropIfObsolete(QueuedScan scan, long nowNanos) {
    boolean isObsolete = isCancelled || nowNanos - arrivalNanos > request.timeoutNanos();
    if (isObsolete) {
      failCell(scan.cellIndex(), EXPIRED_REPLY);
    }
    return isObsolete;
  }

  /** Returns the query for the present ball, or null if the cell lies outside it. */
  synchronized @Nullable ScanQuery createQuery(int cellIndex) {
    double squaredRadius = neighbors.getSquaredRadius();
    if (request.lowerBounds()[cellIndex] > Math.nextUp(Math.sqrt(squaredRadius))) {
      return null;
    }
    return new ScanQuery(request.query(), request.k(), squaredRadius);
  }

  synchronized void addNeighbors(Neighbors found) {
    neighbors.addNeighbors(found.ids(), found.squaredDistances());
  }

  private synchronized double getSquaredRadius() {
    return neighbors.getSquaredRadius();
  }

  void completeCell(CellView view, long vectorCount, long elapsedNanos) {
    departures.addFromLog(view.departures(), request.query(), getSquaredRadius());
    vectorsScanned += vectorCount;
    scanNanos += elapsedNanos;
    outcomes.add(new CellOutcome(view.label(), view.leafIds(), null));
    skipCell();
  }

  void failCell(int cellIndex, ClientMessage failure) {
    outcomes.add(new CellOutcome(request.labels()[cellIndex], LongArrays.EMPTY_ARRAY, failure));
    skipCell();
  }

  /** Ends the scan of a cell without an outcome. */
  void skipCell() {
    if (--remainingCount == 0 && !isCancelled) {
      long nowNanos = scheduler.getNowNanos();
      onReply.accept(
          new ScanReply(
              outcomes,
              neighbors.getIds(),
              neighbors.getSquaredDistances(),
              departures.toList(),
              departures.computeCoveredNanos(nowNanos),
              vectorsScanned,
              scanNanos,
              scheduler.getDelayNanos(request.costClass(), nowNanos),
              scheduler.getContext().caches().departureCounter().getCursor(),
              departures.isComplete()));
    }
  }
}
