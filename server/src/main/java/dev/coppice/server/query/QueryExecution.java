package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReplicaPreference;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.NodeMessage.ScanReply;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to answer one query.
 *
 * <p>It scans the home cell, then the owners of the other leaves that the ball meets, nearest first
 * and in growing waves. The result is complete only when each such leaf was in the state that some
 * cell's reply was read from. The routing tree only suggests whom to ask.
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
  private static final long INITIAL_SLACK_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_STALE_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final double MAX_CLOCK_RATE_RATIO = 1.05;

  /** Each wave costs a round trip, so the first is wide enough to be the last for most queries. */
  private static final int FIRST_WAVE_SIZE = 32;

  private static final int MAX_WAVE_SIZE = 256;

  /**
   * A smaller wave prefers local replicas: its messages would cost more than shared passes save.
   */
  private static final int MIN_AFFINITY_WAVE_SIZE = 4;

  /** Without a radius yet, the next cell or two will give one that excludes most of the others. */
  private static final int WAVE_SIZE_DIVISOR_WITHOUT_RADIUS = 16;

  private record Candidate(TreeNode leaf, double lowerBound) {}

  /** What the query knows of one cell. */
  private static final class CellRead {
    long[] leafIds = LongArrays.EMPTY_ARRAY;

    /** The scan that returned {@link #leafIds}. Scans are numbered from 1. */
    int scanNumber;

    /** The scan that has not returned yet, or 0. */
    int inFlightScanNumber;

    boolean isSynced;
    @Nullable String address;
    @Nullable ErrorReply failure;
  }

  /** A departure, and the number of scans that had been sent when it became known. */
  private record SeenDeparture(Departure departure, int scanCount) {}

  private final NodeContext context;
  private final ScanService scanService;
  private final SearchRequest message;
  private final Consumer<Message> onReply;
  private final long startNanos;
  private final long startBallChangeCount;
  private final long deadlineNanos;
  private final long slackNanos;
  private final NeighborMerger neighbors;
  private final Long2ObjectMap<CellRead> reads = new Long2ObjectLinkedOpenHashMap<>(4);
  private final List<SeenDeparture> departures = new ArrayList<>(0);

  /** The leaves that the ball met and that were not yet covered, by increasing lower bound. */
  private final List<Candidate> candidates = new ArrayList<>();

  private long candidatesTreeChangeCount = -1;
  private long homeLabel;
  private int waveSize = FIRST_WAVE_SIZE;
  private int scanCount;
  private int inFlightCount;
  private int staleRoundCount;
  private int pendingSyncCount;
  private long vectorsScanned;
  private boolean hasDepartureGap;
  private boolean isWaiting;
  private boolean isDone;

  private QueryExecution(
      NodeContext context,
      ScanService scanService,
      SearchRequest message,
      long deadlineNanos,
      long slackNanos,
      Consumer<Message> onReply) {
    this.context = context;
    this.scanService = scanService;
    this.message = message;
    this.deadlineNanos = deadlineNanos;
    this.slackNanos = slackNanos;
    this.onReply = onReply;
    startNanos = context.nanoTime();
    startBallChangeCount = context.map().getTree().getBallChangeCount();
    neighbors = new NeighborMerger(message.k());
  }

  static void start(
      NodeContext context,
      ScanService scanService,
      SearchRequest message,
      Consumer<Message> onReply) {
    long deadlineNanos =
        context.nanoTime()
            + (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis()));
    new QueryExecution(context, scanService, message, deadlineNanos, INITIAL_SLACK_NANOS, onReply)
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
    if (!scanService.tryScanUnderLease(
        createScanRequest(homeLabel, read, startNanos), startNanos, onLocalReply)) {
      callReplica(homeLabel, read, ReplicaPreference.LOCAL);
    }
  }

  private CellRead startRead(long label) {
    CellRead read = reads.computeIfAbsent(label, (long _) -> new CellRead());
    read.inFlightScanNumber = ++scanCount;
    inFlightCount++;
    return read;
  }

  private void callReplica(long label, CellRead read, ReplicaPreference preference) {
    context
        .caller()
        .callReplica(
            label,
            preference,
            () -> createScanRequest(label, read, context.nanoTime()),
            Math.min(deadlineNanos, context.nanoTime() + CELL_TIMEOUT_NANOS),
            outcome -> finishRead(read, outcome.reply(), outcome.address()));
  }

  private ScanRequest createScanRequest(long label, CellRead read, long nowNanos) {
    return new ScanRequest(
        label,
        message.vector(),
        message.k(),
        neighbors.getSquaredRadius(),
        (long) ((nowNanos - startNanos) * MAX_CLOCK_RATE_RATIO) + slackNanos,
        deadlineNanos - nowNanos,
        read.inFlightScanNumber > 1 + FIRST_WAVE_SIZE);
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
      reply.departures().forEach(this::recordDeparture);
    } else if (outcome instanceof ErrorReply error) {
      read.failure = error;
    }
    // Finishing early matters only when a last slow cell may no longer be needed.
    if (inFlightCount <= 2) {
      advance();
    }
  }

  private void recordDeparture(Departure departure) {
    if (departures.stream()
        .noneMatch(
            seen ->
                seen.departure().id() == departure.id()
                    && seen.departure().newVersion() == departure.newVersion())) {
      departures.add(new SeenDeparture(departure, scanCount));
    }
  }

  private void advance() {
    if (isDone || isWaiting) {
      return;
    }
    Long2DoubleMap neededCells = findNeededCells();
    if (neededCells.isEmpty()) {
      finish(neededCells);
      return;
    }
    var labelsToScan = new LongArrayList();
    for (long label : neededCells.keySet()) {
      CellRead read = reads.get(label);
      if (read != null && read.inFlightScanNumber > 0) {
        return;
      }
      if (read == null || read.failure == null) {
        labelsToScan.add(label);
      }
    }
    if (labelsToScan.isEmpty() || context.nanoTime() >= deadlineNanos) {
      finish(neededCells);
    } else if (!repairRoutes(labelsToScan)) {
      scanWave(labelsToScan);
    }
  }

  /**
   * Returns the owners of the leaves that still need a read, with their lower bounds, nearest
   * first.
   */
  private Long2DoubleMap findNeededCells() {
    double squaredRadius = neighbors.getSquaredRadius();
    RoutingTree tree = context.map().getTree();
    if (candidatesTreeChangeCount != context.map().getTreeChangeCount()) {
      candidatesTreeChangeCount = context.map().getTreeChangeCount();
      candidates.clear();
      tree.findLeaves(
          message.vector(),
          squaredRadius,
          (leaf, lowerBound) -> {
            if (!isCovered(leaf, 0)) {
              candidates.add(new Candidate(leaf, lowerBound));
            }
          });
      candidates.sort(Comparator.comparingDouble(Candidate::lowerBound));
    } else {
      double radius = Math.nextUp(Math.sqrt(squaredRadius));
      candidates.removeIf(
          candidate -> candidate.lowerBound() > radius || isCovered(candidate.leaf(), 0));
    }
    if (candidates.isEmpty() && departures.isEmpty()) {
      return Long2DoubleMaps.EMPTY_MAP;
    }
    var neededCells = new Long2DoubleLinkedOpenHashMap();
    candidates.forEach(
        candidate -> neededCells.putIfAbsent(candidate.leaf().owner(), candidate.lowerBound()));
    for (SeenDeparture seen : departures) {
      Departure departure = seen.departure();
      if (!neighbors.contains(departure.id())
          && departure.isInBall(message.vector(), squaredRadius)) {
        // The insertion preceded the departure, so any scan sent after this record was seen finds
        // it.
        TreeNode leaf = tree.findLeaf(departure.newVector());
        if (!isCovered(leaf, seen.scanCount())) {
          neededCells.put(leaf.owner(), 0);
        }
      }
    }
    return neededCells;
  }

  private boolean isCovered(TreeNode leaf, int afterScanNumber) {
    CellRead read = reads.get(leaf.owner());
    return read != null
        && read.scanNumber > afterScanNumber
        && Arrays.binarySearch(read.leafIds, leaf.id()) >= 0;
  }

  /**
   * A cell that has answered and is needed again does not own what the tree says, or does not own
   * it yet. Syncs with the nodes that answered, and returns true if the query waits for that.
   */
  private boolean repairRoutes(LongList labels) {
    MapSynchronizer synchronizer = context.synchronizer();
    for (long label : labels) {
      CellRead read = reads.get(label);
      if (read != null && !read.isSynced && !isReadAgainForDeparture(label)) {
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

  /** Returns whether a needed cell has answered, and owned all the leaves that it was asked for. */
  private boolean isReadAgainForDeparture(long label) {
    CellRead read = reads.get(label);
    return read != null
        && read.scanNumber > 0
        && candidates.stream().noneMatch(candidate -> candidate.leaf().owner() == label);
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

  private void scanWave(LongList labels) {
    boolean hasRadius = Double.isFinite(neighbors.getSquaredRadius());
    int count =
        Math.min(labels.size(), hasRadius ? waveSize : waveSize / WAVE_SIZE_DIVISOR_WITHOUT_RADIUS);
    ReplicaPreference preference =
        count >= MIN_AFFINITY_WAVE_SIZE
            ? ReplicaPreference.CACHE_AFFINITY
            : ReplicaPreference.LEAST_LOADED;
    waveSize = Math.min(2 * waveSize, MAX_WAVE_SIZE);
    for (int index = 0; index < count; index++) {
      long label = labels.getLong(index);
      if (isReadAgainForDeparture(label)) {
        context.counters().increment(Counter.DEPARTURES_FOLLOWED);
      }
      callReplica(label, startRead(label), preference);
    }
  }

  private void finish(Long2DoubleMap missingCells) {
    isDone = true;
    // One scan is an atomic read; several need the departures since the query started. A dropped
    // ball enlarges other leaves, which a read from before that does not cover.
    boolean hasOutdatedReads =
        (hasDepartureGap && scanCount > 1)
            || startBallChangeCount != context.map().getTree().getBallChangeCount();
    if (hasOutdatedReads && (missingCells.isEmpty() || message.allowPartial())) {
      restart();
      return;
    }
    if (missingCells.isEmpty()) {
      replyWithNeighbors(missingCells);
      return;
    }
    CellRead read = reads.get(missingCells.keySet().iterator().nextLong());
    ErrorReply failure =
        read == null || read.failure == null ? createDeadlineError() : read.failure;
    if (message.allowPartial() && failure.code() != ErrorCode.OVERLOADED) {
      context.counters().increment(Counter.QUERIES_PARTIAL);
      replyWithNeighbors(missingCells);
    } else {
      fail(failure);
    }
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
                        context, scanService, message, deadlineNanos, newSlackNanos, onReply)
                    .scanHomeCell());
  }

  private void replyWithNeighbors(Long2DoubleMap missingCells) {
    var addresses = new ArrayList<@Nullable String>(reads.size());
    for (CellRead read : reads.values()) {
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
            reads.size(),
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
