package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ClientMessage.WideQueryReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReplicaPreference;
import dev.coppice.server.message.NodeMessage.ScanReply;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to answer one query.
 *
 * <p>It scans the home cell, then the owners of the other leaves that the ball meets, nearest
 * first. The result is complete when {@link LeafCoverage} needs no more cells.
 */
final class QueryExecution {
  /**
   * The reply goes out at this share of the client's timeout, so that a partial result arrives in
   * time.
   */
  private static final double REPLY_TIME_SHARE = 0.9;

  /** A cell that gives no answer for this long counts as unavailable. */
  private static final long CELL_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** The first allowance for the transit of a scan and its reply; see {@code DepartureLog}. */
  private static final long INITIAL_SLACK_NANOS = MILLISECONDS.toNanos(100);

  /** Some of a wide query's many scans are always slow, and a restart would repeat all of them. */
  private static final long WIDE_SLACK_NANOS = SECONDS.toNanos(1);

  private static final long MAX_STALE_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final double MAX_CLOCK_RATE_RATIO = 1.05;

  /**
   * A result that will be partial anyway stops growing after this many scans. Otherwise every query
   * of an unavailable cell, which has no neighbor elsewhere, would scan the whole cluster.
   */
  private static final int MAX_PARTIAL_SCAN_COUNT = WavePlanner.MAX_NARROW_CELL_COUNT;

  /** Queues a scan on a local replica that holds a read lease, or returns false. */
  interface LocalScanner {
    boolean tryScan(ScanRequest message, long arrivalNanos, Consumer<Message> onReply);
  }

  private final NodeContext context;
  private final LocalScanner localScanner;
  private final SearchRequest message;
  private final Consumer<Message> onReply;
  private final long startNanos;
  private final long startBallChangeCount;
  private final long deadlineNanos;
  private final long slackNanos;
  private final NeighborMerger neighbors;
  private final LeafCoverage coverage;
  private final WavePlanner waves;
  private long homeLabel;
  private int inFlightCount;
  private int staleRoundCount;
  private int pendingSyncCount;
  private long vectorsScanned;
  private boolean hasDepartureGap;

  /** The caller allows a partial result, and no needed cell has asked it to retry later. */
  private boolean isPartialPossible;

  private boolean isWaiting;
  private boolean isDone;

  private QueryExecution(
      NodeContext context,
      LocalScanner localScanner,
      SearchRequest message,
      long deadlineNanos,
      long slackNanos,
      Consumer<Message> onReply) {
    this.context = context;
    this.localScanner = localScanner;
    this.message = message;
    this.deadlineNanos = deadlineNanos;
    this.slackNanos = slackNanos;
    this.onReply = onReply;
    isPartialPossible = message.allowPartial();
    startNanos = context.nanoTime();
    startBallChangeCount = context.map().getTree().getBallChangeCount();
    neighbors = new NeighborMerger(message.k());
    coverage = new LeafCoverage(context.map(), message.vector());
    waves = new WavePlanner(context.map(), neighbors, this::scanCell);
  }

  static void start(
      NodeContext context,
      LocalScanner localScanner,
      SearchRequest message,
      Consumer<Message> onReply) {
    long deadlineNanos =
        context.nanoTime()
            + (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis()));
    long slackNanos = message.isWide() ? WIDE_SLACK_NANOS : INITIAL_SLACK_NANOS;
    new QueryExecution(context, localScanner, message, deadlineNanos, slackNanos, onReply)
        .scanHomeCell();
  }

  private void scanHomeCell() {
    homeLabel = context.map().getTree().findLeaf(message.vector()).owner();
    CellRead read = startRead(homeLabel);
    Consumer<Message> onLocalReply =
        reply -> {
          if (reply instanceof RedirectReply
              || (reply instanceof ErrorReply error && error.code() == ErrorCode.UNAVAILABLE)) {
            callReplica(homeLabel, read, ReplicaPreference.LOCAL);
          } else {
            finishRead(read, reply, context.rpc().getLocalAddress());
          }
        };
    if (!localScanner.tryScan(createScanRequest(homeLabel, startNanos), startNanos, onLocalReply)) {
      callReplica(homeLabel, read, ReplicaPreference.LOCAL);
    }
  }

  private CellRead startRead(long label) {
    inFlightCount++;
    return coverage.startRead(label);
  }

  private void callReplica(long label, CellRead read, ReplicaPreference preference) {
    context
        .caller()
        .callReplica(
            label,
            preference,
            () -> createScanRequest(label, context.nanoTime()),
            Math.min(deadlineNanos, context.nanoTime() + CELL_TIMEOUT_NANOS),
            outcome -> finishRead(read, outcome.reply(), outcome.address()));
  }

  private ScanRequest createScanRequest(long label, long nowNanos) {
    return new ScanRequest(
        label,
        message.vector(),
        message.k(),
        neighbors.getSquaredRadius(),
        (long) ((nowNanos - startNanos) * MAX_CLOCK_RATE_RATIO)
            + (waves.isWide() ? Math.max(slackNanos, WIDE_SLACK_NANOS) : slackNanos),
        deadlineNanos - nowNanos,
        waves.isWide());
  }

  private void finishRead(CellRead read, Message outcome, @Nullable String address) {
    int scanNumber = read.inFlightScanNumber;
    read.inFlightScanNumber = 0;
    inFlightCount--;
    if (isDone) {
      return;
    }
    read.address = address;
    read.isSynced = false;
    if (outcome instanceof ScanReply reply) {
      read.leafIds = reply.leafIds();
      read.scanNumber = scanNumber;
      neighbors.addNeighbors(reply.ids(), reply.squaredDistances());
      vectorsScanned += reply.vectorsScanned();
      hasDepartureGap |=
          (context.nanoTime() - startNanos) * MAX_CLOCK_RATE_RATIO > reply.coveredNanos();
      reply.departures().forEach(coverage::recordDeparture);
    } else if (outcome instanceof ErrorReply error) {
      read.failure = error;
      waves.cancelWave();
    } else {
      recordRedirect(read);
    }
    waves.continueWave(inFlightCount);
    // Finishing early matters only when a last slow cell may no longer be needed.
    if (inFlightCount <= 2) {
      advance();
    }
  }

  /** A node that is cut off cannot learn a retired cell's successor. The client asks another. */
  private void recordRedirect(CellRead read) {
    if (read.firstRedirectNanos == 0) {
      read.firstRedirectNanos = context.nanoTime();
    } else if (context.nanoTime() - read.firstRedirectNanos > CELL_TIMEOUT_NANOS) {
      read.failure =
          new ErrorReply(ErrorCode.UNAVAILABLE, "no node that answers knows the owner of a leaf");
    }
  }

  private void advance() {
    if (isDone || isWaiting) {
      return;
    }
    Long2DoubleMap neededCells = coverage.findNeededCells(neighbors);
    if (neededCells.isEmpty()) {
      finish(neededCells);
      return;
    }
    var labelsToScan = new LongArrayList();
    double maxLowerBound = Double.POSITIVE_INFINITY;
    for (Long2DoubleMap.Entry cell : neededCells.long2DoubleEntrySet()) {
      CellRead read = coverage.getRead(cell.getLongKey());
      if (read != null && read.inFlightScanNumber > 0) {
        return;
      }
      if (read == null || read.failure == null) {
        labelsToScan.add(cell.getLongKey());
      } else {
        maxLowerBound = Math.min(maxLowerBound, cell.getDoubleValue());
        isPartialPossible &= read.failure.code() != ErrorCode.OVERLOADED;
      }
    }
    if (Double.isFinite(maxLowerBound)) {
      dropFutileScans(labelsToScan, neededCells, maxLowerBound);
    }
    if (labelsToScan.isEmpty() || context.nanoTime() >= deadlineNanos) {
      finish(neededCells);
    } else if (!repairRoutes(labelsToScan)
        && !waves.tryStartWave(labelsToScan, neededCells, inFlightCount, message.isWide())) {
      isDone = true;
      onReply.accept(new WideQueryReply());
    }
  }

  /** Only a cell that is nearer than a failed one can shrink the ball enough to exclude that. */
  private void dropFutileScans(LongList labels, Long2DoubleMap lowerBounds, double failedBound) {
    int spareCount = isPartialPossible ? MAX_PARTIAL_SCAN_COUNT - coverage.getScanCount() : 0;
    while (labels.size() > Math.max(0, spareCount)
        && lowerBounds.get(labels.getLong(labels.size() - 1)) >= failedBound) {
      labels.removeLong(labels.size() - 1);
    }
  }

  /**
   * A cell that has answered and is needed again does not own what the tree says, or does not own
   * it yet. Syncs with the nodes that answered, and returns true if the query waits for that.
   */
  private boolean repairRoutes(LongList labels) {
    MapSynchronizer synchronizer = context.synchronizer();
    for (long label : labels) {
      CellRead read = coverage.getRead(label);
      if (read != null && !read.isSynced && !coverage.isReadAgainForDeparture(label)) {
        read.isSynced = true;
        pendingSyncCount++;
        context.counters().increment(Counter.QUERY_STALE_ROUTES);
        synchronizer.sync(
            read.address == null ? synchronizer.chooseAnyAddress() : read.address,
            this::finishSync);
      }
    }
    isWaiting = pendingSyncCount > 0;
    return isWaiting;
  }

  private void finishSync() {
    if (--pendingSyncCount == 0) {
      long delayNanos = Math.min(MAX_STALE_DELAY_NANOS, MILLISECONDS.toNanos(staleRoundCount++));
      context.scheduler().schedule(delayNanos, this::resume);
    }
  }

  private void resume() {
    isWaiting = false;
    advance();
  }

  private void scanCell(long label, ReplicaPreference preference) {
    if (coverage.isReadAgainForDeparture(label)) {
      context.counters().increment(Counter.DEPARTURES_FOLLOWED);
    }
    callReplica(label, startRead(label), preference);
  }

  private void finish(Long2DoubleMap missingCells) {
    isDone = true;
    // One scan is an atomic read; several need the departures since the query started. A dropped
    // ball enlarges other leaves, which a read from before that does not cover.
    boolean hasOutdatedReads =
        (hasDepartureGap && coverage.getScanCount() > 1)
            || startBallChangeCount != context.map().getTree().getBallChangeCount();
    if (hasOutdatedReads && (missingCells.isEmpty() || isPartialPossible)) {
      restart();
      return;
    }
    if (missingCells.isEmpty()) {
      replyWithNeighbors(missingCells);
      return;
    }
    if (isPartialPossible) {
      context.counters().increment(Counter.QUERIES_PARTIAL);
      replyWithNeighbors(missingCells);
    } else {
      fail(findFailure(missingCells));
    }
  }

  private ErrorReply findFailure(Long2DoubleMap missingCells) {
    for (long label : missingCells.keySet()) {
      CellRead read = coverage.getRead(label);
      if (read != null && read.failure != null) {
        return read.failure;
      }
    }
    return createDeadlineError();
  }

  private void restart() {
    if (context.nanoTime() >= deadlineNanos) {
      fail(createDeadlineError());
      return;
    }
    context.counters().increment(Counter.QUERY_RESTARTS);
    long newSlackNanos = Math.min(4 * slackNanos, CELL_TIMEOUT_NANOS);
    context
        .scheduler()
        .schedule(
            MILLISECONDS.toNanos(1),
            () ->
                new QueryExecution(
                        context, localScanner, message, deadlineNanos, newSlackNanos, onReply)
                    .scanHomeCell());
  }

  private void replyWithNeighbors(Long2DoubleMap missingCells) {
    var addresses = new ArrayList<@Nullable String>(coverage.getReads().size());
    for (CellRead read : coverage.getReads()) {
      if (!addresses.contains(read.address)) {
        addresses.add(read.address);
      }
    }
    double exactWithinDistance = Double.POSITIVE_INFINITY;
    for (double lowerBound : missingCells.values()) {
      exactWithinDistance = Math.min(exactWithinDistance, lowerBound);
    }
    Placement homePlacement = context.map().getPlacement(homeLabel);
    onReply.accept(
        new SearchReply(
            neighbors.getIds(),
            neighbors.getSquaredDistances(),
            missingCells.keySet().toLongArray(),
            exactWithinDistance,
            coverage.getReads().size(),
            addresses.size(),
            vectorsScanned,
            context.map().getVersion(),
            homeLabel,
            homePlacement == null ? 0 : homePlacement.version()));
  }

  private void fail(ErrorReply error) {
    context.counters().increment(Counter.QUERIES_FAILED);
    onReply.accept(error);
  }

  private ErrorReply createDeadlineError() {
    return new ErrorReply(
        ErrorCode.DEADLINE_EXCEEDED,
        "the query did not finish within timeout_ms=" + message.timeoutMillis());
  }
}
