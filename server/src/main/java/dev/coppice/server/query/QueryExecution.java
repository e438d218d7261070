package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.CellProfile;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchMessage.WideQueryReply;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.departure.PeerCursors;
import dev.coppice.server.departure.QueryWindow;
import dev.coppice.server.message.ScanMessage.RoutedScan;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to answer one query.
 *
 * <p>It scans the home cell, then the owners of the other leaves that the ball meets, nearest
 * first. The result is complete when {@link LeafCoverage} needs no more cells.
 */
final class QueryExecution implements ScanDispatcher.Owner {
  /**
   * The reply goes out at this share of the client's timeout, so that a partial result arrives in
   * time.
   */
  private static final double REPLY_TIME_SHARE = 0.9;

  private static final long MAX_STALE_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /**
   * A result that will be partial anyway stops growing after this many scans. Otherwise every query
   * of an unavailable cell, which has no neighbor elsewhere, would scan the whole cluster.
   */
  private static final int MAX_PARTIAL_SCAN_COUNT = 32;

  /** A query that needs more cells reads the nearest few first, which usually excludes most. */
  private static final int MAX_UNPROBED_CELL_COUNT = 32;

  private static final int PROBE_CELL_COUNT = 4;
  private static final int MAX_ROUND_GROWTH = 16;

  /** Bounds the time that one round takes on the event loop. */
  private static final int MAX_ROUND_CELL_COUNT = 2048;

  /** The CPU time of a query's scans at one node up to which it sends a further round. */
  private static final long MAX_OWN_BACKLOG_NANOS = Limits.MAX_SCAN_DELAY_NANOS / 8;

  /**
   * A query that needs more nodes is <em>wide</em>. Such queries share few home cells, so the
   * client takes them to a random node.
   */
  private static final int MAX_NARROW_NODE_COUNT = 32;

  /** Limits the demand that one query, which may be untypical, ascribes to its other cells. */
  private static final int MAX_SECONDARY_DEMAND_COUNT = 16;

  /** Receives the end of a query. */
  interface Listener {
    /** Returns the feedback for the reply to a query with this cost and queueing delay. */
    Admission.Feedback createFeedback(long queryNanos, long delayNanos, boolean isRefused);

    /** Returns the memory for the payloads of the result, or null if the query selects none. */
    @Nullable NeighborPayloads getPayloads();

    /** Receives the end of an attempt whose payloads have exceeded their limit. */
    void onPayloadsDropped();

    void onReply(Message reply);
  }

  private final NodeContext context;
  private final LocalScanner localScanner;
  private final int collectionId;
  private final long routeVersion;
  private final SearchRequest message;
  private final Listener listener;
  private final long startNanos;
  private final long startRoundCount;

  private long startBallChangeCount;
  private final long deadlineNanos;
  private final QueryWindow window;
  private final NeighborMerger neighbors;
  private final QueryRegion region;
  private final LeafCoverage coverage;
  private final CellTimeouts timeouts;
  private final ScanDispatcher dispatcher;
  private final List<CellProfile> profiles = new ArrayList<>(0);

  private ProvisionalReply homeReply = new ProvisionalReply();
  private long homeLabel;
  private int demandCount;
  private int staleRoundCount;
  private int pendingSyncCount;
  private int scannedCellCount;
  private long vectorsScanned;
  private long scanNanos;

  /** The estimated CPU time of the scans that have been started. */
  private long queryNanos;

  // The queueing delay of the home scan, and the longest of the other scans.
  private long homeDelayNanos;
  private long maxDelayNanos;

  private boolean hasProbed;
  private boolean isCellLimitReached;

  /** The caller allows a partial result, and no needed cell has asked it to retry later. */
  private boolean isPartialPossible;

  private boolean isWaiting;
  private boolean isDone;

  private QueryExecution(
      NodeContext context,
      LocalScanner localScanner,
      int collectionId,
      long routeVersion,
      SearchRequest message,
      long deadlineNanos,
      CellTimeouts timeouts,
      QueryWindow window,
      Listener listener,
      long nowNanos) {
    this.context = context;
    this.localScanner = localScanner;
    this.collectionId = collectionId;
    this.routeVersion = routeVersion;
    this.message = message;
    this.deadlineNanos = deadlineNanos;
    this.timeouts = timeouts;
    this.window = window;
    this.listener = listener;
    isPartialPossible = message.allowPartial();
    startNanos = nowNanos;
    startRoundCount = localScanner.getRoundCount();
    startBallChangeCount = context.map().getTree(collectionId).getBallChangeCount();
    neighbors =
        new NeighborMerger(
            message.k(), computeSquaredRadius(message.maxDistance()), listener.getPayloads());
    CollectionSpec collection = context.map().getCollections().getRecord(collectionId).spec();
    region = QueryRegion.create(collection, message.vector(), message.getOptions().filter());
    coverage = new LeafCoverage(context.map(), collectionId, message.vector(), region);
    dispatcher =
        new ScanDispatcher(context, localScanner, this, coverage, timeouts, window, deadlineNanos);
  }

  static void start(
      NodeContext context,
      LocalScanner localScanner,
      PeerCursors peerCursors,
      int collectionId,
      long routeVersion,
      SearchRequest message,
      Listener listener,
      long nowNanos) {
    long deadlineNanos =
        nowNanos + (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis()));
    var execution =
        new QueryExecution(
            context,
            localScanner,
            collectionId,
            routeVersion,
            message,
            deadlineNanos,
            new CellTimeouts(context, message, deadlineNanos),
            new QueryWindow(context, peerCursors, nowNanos),
            listener,
            nowNanos);
    execution.demandCount = message.demandCount();

    execution.scanHomeCell();
  }

  /** Returns the largest value whose square root, as reported to the user, is within the limit. */
  static double computeSquaredRadius(double maxDistance) {
    double squaredRadius = maxDistance * maxDistance;
    while (Double.isFinite(squaredRadius) && Math.sqrt(Math.nextUp(squaredRadius)) <= maxDistance) {
      squaredRadius = Math.nextUp(squaredRadius);
    }
    return squaredRadius;
  }

  private void scanHomeCell() {
    TreeNode homeLeaf =
        context
            .map()
            .getTree(collectionId)
            .resolveLikelyLeaf(region.getHomeVector(), message.likelyLeafId());
    homeLabel = homeLeaf.owner();
    coverage.setHomeLeaf(homeLeaf);
    queryNanos = getScanNanos();
    if (isUnreadyLearner(homeLabel)) {
      localScanner.recordDemand(homeLabel, demandCount);
      close();
      listener.onReply(new BusyReply(/* pauseMicros= */ 0, /* isReplicaUnready= */ true));
    } else if (timeouts.isCutOffVoter(homeLabel, startNanos)) {
      // A wait would leave a query with a short timeout no time for another coordinator.
      close();
      context.synchronizer().refresh(null);
      failQuery(Outages.createUnavailableError(context.map(), context.rpc(), homeLabel));
    } else if (coverage.getRead(homeLabel) == null) {
      dispatcher.startHomeRead(coverage.startRead(homeLabel, 0), homeReply, startNanos);
    } else {
      advanceQuery();
    }
    demandCount = Math.min(demandCount, MAX_SECONDARY_DEMAND_COUNT);
  }

  /**
   * Returns whether this node is a learner of the cell, but waits for its copy or a confirmation.
   * Forwarding its queries would flood the voters, for which it waits.
   */
  private boolean isUnreadyLearner(long label) {
    Placement placement = context.map().getPlacement(label);
    return placement != null
        && LongArrayList.wrap(placement.learnerNodeIds()).contains(context.nodeId())
        && localScanner.getReadiness(label) == LocalScanner.Readiness.NOT_READY;
  }

  @Override
  public long getScanNanos() {
    return scannedCellCount == 0
        ? CostClass.estimateFirstScanNanos(message.k())
        : scanNanos / scannedCellCount;
  }

  /**
   * A cell's first read could have started with the query, so any confirmation since then covers
   * it. A read that follows a departure or a stale reply must show a later state.
   */
  @Override
  public long getEarlierRoundCount(List<CellRead> reads) {
    for (CellRead read : reads) {
      if (read.scanNumber > 0) {
        return ScanConfirmer.NEW_ROUND;
      }
    }
    return coverage.hasDeparture() ? ScanConfirmer.NEW_ROUND : startRoundCount;
  }

  @Override
  public ScanRequest createRequest(
      String address,
      long[] labels,
      double[] lowerBounds,
      long[] leafDigests,
      boolean isRetry,
      long nowNanos) {
    int costClass = CostClass.classify(queryNanos, message);
    return new ScanRequest(
        labels,
        lowerBounds,
        message.vector(),
        message.k(),
        neighbors.getSquaredRadius(),
        window.computeLookbackNanos(CostClass.isMostExpensive(costClass), nowNanos),
        deadlineNanos - nowNanos,
        costClass,
        isRetry ? 0 : demandCount,
        isRetry,
        /* isLeaseForbidden= */ true,
        window.getCursors(address),
        message.options(),
        leafDigests);
  }

  @Override
  public void mergeReply(ScanReply reply, long nowNanos) {
    neighbors.addNeighbors(reply.ids(), reply.squaredDistances(), reply.payloads());
    profiles.addAll(reply.profiles());
    vectorsScanned += reply.vectorsScanned();
    scanNanos += reply.scanNanos();
    if (coverage.getScanCount() == 1) {
      homeDelayNanos = reply.delayNanos();
    } else {
      maxDelayNanos = Math.max(maxDelayNanos, reply.delayNanos());
    }
    scannedCellCount += reply.getCellCount();
    reply.departures().forEach(coverage::recordDeparture);
  }

  @Override
  public void advanceQuery() {
    // Finishing early matters only when a last slow node may no longer be needed.
    if (isDone || isWaiting || dispatcher.hasMorePendingRequestsThan(2) || isHomeScanPending()) {
      return;
    }
    if (coverage.isAwaitingNeededRead(neighbors)) {
      return;
    }
    if (hasHomeCellFailed()) {
      finishQuery(Long2DoubleMaps.singleton(homeLabel, 0));
      return;
    }
    Long2DoubleMap neededCells = coverage.findNeededCells(neighbors, MAX_ROUND_CELL_COUNT);
    if (neededCells.isEmpty()) {
      finishQuery(neededCells);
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
      dropScansBeyondFailure(labelsToScan, neededCells, maxLowerBound);
    }
    if (getMaxCellCount() > 0 && !labelsToScan.isEmpty()) {
      coverage.limitCellCount(labelsToScan, getMaxCellCount());
      isCellLimitReached = labelsToScan.isEmpty() && !coverage.hasFailedRead();
    }
    long nowNanos = context.nanoTime();
    if (labelsToScan.isEmpty() || nowNanos >= deadlineNanos) {
      finishQuery(
          isPartialPossible ? coverage.findNeededCells(neighbors, Integer.MAX_VALUE) : neededCells);
    } else if (!repairRoutes(labelsToScan)) {
      startRound(labelsToScan, neededCells, nowNanos);
    }
  }

  private int getMaxCellCount() {
    return message.getOptions().maxCellCount();
  }

  /**
   * Returns whether the first scan goes on at another replica. The query has no radius yet, and
   * listing all leaves after each refusal would multiply the load of an overloaded cluster.
   */
  private boolean isHomeScanPending() {
    CellRead read = coverage.getRead(homeLabel);
    return coverage.getScanCount() == 1 && read != null && read.inFlightScanNumber > 0;
  }

  /** Returns whether the query must fail for its first scan, which needs no list of leaves. */
  private boolean hasHomeCellFailed() {
    CellRead read = coverage.getRead(homeLabel);
    if (read == null
        || read.failure == null
        || coverage.getScanCount() > 1
        || context.map().getTree(collectionId).findLeaf(region.getHomeVector()).owner()
            != homeLabel) {
      return false;
    }
    isPartialPossible &= read.failure.code() != ErrorCode.OVERLOADED;
    return !isPartialPossible;
  }

  @Override
  public Message addRoute(ScanRequest request) {
    return routeVersion == 0 && collectionId == CollectionSpec.DEFAULT_ID
        ? request
        : new RoutedScan(collectionId, routeVersion, request);
  }

  @Override
  public void redirectQuery(CollectionChanged change) {
    if (!isDone) {
      close();
      listener.onReply(change);
    }
  }

  @Override
  public void refuseQuery() {
    if (!isDone) {
      close();
      replyAsBusy();
    }
  }

  private void close() {
    isDone = true;
    dispatcher.close();
  }

  private void replyAsBusy() {
    listener.onReply(new BusyReply(createFeedback(/* isRefused= */ true).pauseMicros()));
  }

  private Admission.Feedback createFeedback(boolean isRefused) {
    return listener.createFeedback(queryNanos, homeDelayNanos + maxDelayNanos, isRefused);
  }

  /** Only a cell that is nearer than a failed one can shrink the ball enough to exclude that. */
  private void dropScansBeyondFailure(
      LongList labels, Long2DoubleMap lowerBounds, double failedBound) {
    int allowedCount = isPartialPossible ? MAX_PARTIAL_SCAN_COUNT - coverage.getScanCount() : 0;
    while (labels.size() > Math.max(0, allowedCount)
        && lowerBounds.get(labels.getLong(labels.size() - 1)) >= failedBound) {
      labels.removeLong(labels.size() - 1);
    }
  }

  /** Matches that are this rare so far take about this many times as many cells to reach k. */
  private int getRoundGrowth() {
    return message.getOptions().filter() == null
        ? 1
        : Math.clamp(message.k() / (neighbors.getIds().length + 1), 1, MAX_ROUND_GROWTH);
  }

  /** Reads the nearest of {@code labels}, which are sorted by their lower bounds. */
  private void startRound(LongList labels, Long2DoubleMap lowerBounds, long nowNanos) {
    int count = labels.size();
    // Each round may wait for another unavailable cell, so a failure ends the probing.
    boolean isProbe = neighbors.isUnbounded() || (!hasProbed && count > MAX_UNPROBED_CELL_COUNT);
    if (isProbe && (count > MAX_UNPROBED_CELL_COUNT || !coverage.hasFailedRead())) {
      // Without a radius each scan reads its whole cell, so the rounds grow gradually.
      hasProbed = true;
      count =
          Math.min(count, Math.max(PROBE_CELL_COUNT, getRoundGrowth() * coverage.getScanCount()));
    }
    var reads = new ArrayList<CellRead>(count);
    for (int index = 0; index < count; index++) {
      long label = labels.getLong(index);
      if (coverage.isReadAgainForDeparture(label)) {
        context.counters().increment(Counter.DEPARTURES_FOLLOWED);
      }
      reads.add(coverage.startRead(label, lowerBounds.get(label)));
    }
    queryNanos =
        Math.max(getScanNanos(), CostClass.estimateFirstScanNanos(message.k()))
            * coverage.getScanCount();
    if (CostClass.isMostExpensive(CostClass.classify(queryNanos))) {
      demandCount = Math.min(demandCount, 1);
    }
    int maxNodeCount = message.isWide() ? Integer.MAX_VALUE : MAX_NARROW_NODE_COUNT;
    if (!dispatcher.startReads(reads, maxNodeCount, nowNanos)) {
      close();
      listener.onReply(new WideQueryReply());
    } else if (!isProbe && count >= MAX_ROUND_CELL_COUNT && getMaxCellCount() == 0) {
      context.scheduler().schedule(MILLISECONDS.toNanos(1), this::startFurtherRound);
    }
  }

  /**
   * Does not wait for the previous round, which would take as long as its slowest node, unless that
   * round fills a node's queue so far that the node would refuse this one.
   */
  private void startFurtherRound() {
    long nowNanos = context.nanoTime();
    if (isDone || isWaiting || nowNanos >= deadlineNanos || coverage.hasFailedRead()) {
      return;
    }
    if (dispatcher.getMaxReadCountPerNode() * getScanNanos() > MAX_OWN_BACKLOG_NANOS) {
      context.scheduler().schedule(MAX_OWN_BACKLOG_NANOS / 4, this::startFurtherRound);
      return;
    }
    Long2DoubleMap cells = coverage.findFurtherCells(neighbors, MAX_ROUND_CELL_COUNT);
    if (!cells.isEmpty()) {
      startRound(new LongArrayList(cells.keySet()), cells, nowNanos);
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
      context.scheduler().schedule(delayNanos, this::resumeQuery);
    }
  }

  private void resumeQuery() {
    isWaiting = false;
    advanceQuery();
  }

  private void finishQuery(Long2DoubleMap missingCells) {
    close();
    if (homeReply.isPending()) {
      homeReply.setListener(() -> finishQuery(missingCells));
      return;
    }
    if (homeReply.isOutdated()) {
      repeatScans();
      return;
    }
    // One scan is an atomic read; several need the departures since the query started.
    boolean hasOutdatedReads = (window.hasGap() && coverage.getScanCount() > 1) || hasDroppedBall();
    if (hasOutdatedReads && (missingCells.isEmpty() || isPartialPossible)) {
      restartQuery(missingCells);
    } else if (missingCells.isEmpty()) {
      replyWithNeighbors(missingCells);
    } else if (isPartialPossible) {
      if (!message.willRetry() && !isCellLimitReached) {
        context.counters().increment(Counter.QUERIES_PARTIAL);
      }
      replyWithNeighbors(missingCells);
    } else {
      failQuery(findFailure(missingCells));
    }
  }

  /**
   * Starts again with the confirmation of the home cell. That covers only the writes before this
   * attempt, so the departures and dropped balls also still count from this attempt's start.
   */
  private void repeatScans() {
    long nowNanos = context.nanoTime();
    if (nowNanos >= deadlineNanos) {
      failQuery(createDeadlineError());
      return;
    }
    var next =
        new QueryExecution(
            context,
            localScanner,
            collectionId,
            routeVersion,
            message,
            deadlineNanos,
            timeouts,
            window,
            listener,
            nowNanos);
    next.startBallChangeCount = startBallChangeCount;
    next.homeReply = homeReply.createSuccessor();
    next.scanHomeCell();
  }

  /** A dropped ball enlarges other leaves, which a read from before that does not cover. */
  private boolean hasDroppedBall() {
    return region.hasEnlargedLeaves(
        context.map().getTree(collectionId), startBallChangeCount, neighbors.getSquaredRadius());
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

  /** The new attempt does not wait again for the cells that this one found unavailable. */
  private void restartQuery(Long2DoubleMap missingCells) {
    if (context.nanoTime() >= deadlineNanos) {
      failQuery(createDeadlineError());
      return;
    }
    context.counters().increment(Counter.QUERY_RESTARTS);

    Runnable start =
        () -> {
          long nowNanos = context.nanoTime();
          var next =
              new QueryExecution(
                  context,
                  localScanner,
                  collectionId,
                  routeVersion,
                  message,
                  deadlineNanos,
                  timeouts,
                  window.createNextWindow(nowNanos),
                  listener,
                  nowNanos);
          for (long label : missingCells.keySet()) {
            CellRead read = coverage.getRead(label);
            if (read != null && read.failure != null) {
              next.coverage.recordFailure(label, read.failure);
            }
          }
          next.scanHomeCell();
        };
    context.scheduler().schedule(MILLISECONDS.toNanos(1), start);
  }

  private void replyWithNeighbors(Long2DoubleMap missingCells) {
    long[] ids = neighbors.getIds();
    List<byte[]> payloads = neighbors.getPayloads();
    if (message.getOptions().payloadSelection() != null && payloads.size() < ids.length) {
      listener.onPayloadsDropped();
      return;
    }
    var addresses = new ObjectOpenHashSet<String>(4);
    int cellCount = 0;
    for (CellRead read : coverage.getReads()) {
      if (read.scanNumber > 0 && read.address != null) {
        cellCount++;
        addresses.add(read.address);
      }
    }
    double exactWithinDistance = Double.POSITIVE_INFINITY;
    for (double lowerBound : missingCells.values()) {
      exactWithinDistance = Math.min(exactWithinDistance, lowerBound);
    }

    queryNanos += Math.max(0, addresses.size() - 1) * CostClass.MESSAGE_NANOS;
    Admission.Feedback feedback = createFeedback(/* isRefused= */ false);
    listener.onReply(
        new SearchReply(
            ids,
            neighbors.getSquaredDistances(),
            missingCells.keySet().toLongArray(),
            exactWithinDistance,
            cellCount,
            addresses.size(),
            vectorsScanned,
            context.map().getVersion(),
            homeLabel,
            context.map().getCopiesVersion(homeLabel),
            feedback.pauseMicros(),
            feedback.congestion(),
            feedback.isOverloaded(),
            feedback.costClass(),
            payloads,
            profiles,
            isCellLimitReached));
  }

  private void failQuery(ErrorReply error) {
    if (error.code() == ErrorCode.OVERLOADED) {
      replyAsBusy();
    } else {
      if (error.code() != ErrorCode.UNAVAILABLE || !message.willRetry()) {
        context.counters().increment(Counter.QUERIES_FAILED);
      }
      listener.onReply(error);
    }
  }

  private ErrorReply createDeadlineError() {
    return new ErrorReply(
        ErrorCode.DEADLINE_EXCEEDED,
        "the query did not finish within timeout_ms=" + message.timeoutMillis());
  }
}
