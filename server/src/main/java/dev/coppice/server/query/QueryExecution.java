package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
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
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.RoutedScan;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.QueryAttempt.RequestedCells;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.NeighborMerger;
import dev.coppice.server.query.scan.ProvisionalReply;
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
 * The scans of a query that a {@link HomeScan} cannot answer alone.
 *
 * <p>It scans the home cell, then the owners of the other leaves that the ball meets, nearest
 * first. The result is complete when {@link LeafCoverage} needs no more cells.
 */
final class QueryExecution implements ScanDispatcher.Owner {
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

  private final QueryAttempt attempt;
  private final NodeContext context;
  private final SearchRequest message;
  private final QueryListener listener;
  private final long deadlineNanos;
  private final long homeLabel;
  private final NeighborMerger neighbors;

  private final LeafCoverage coverage;

  private final ScanDispatcher dispatcher;
  private final List<CellProfile> profiles = new ArrayList<>(0);

  private ProvisionalReply homeReply = new ProvisionalReply();

  /** The cells that the home scan has listed, until its reply is merged. */
  private @Nullable List<CellCandidate> firstCandidates;

  private int demandCount;
  private int staleRoundCount;
  private int pendingSyncCount;
  private int scannedCellCount;
  private int prunedCellCount;
  private long vectorsScanned;
  private long scanNanos;

  /** The estimated CPU time of the scans that have been started. */
  private long queryNanos;

  // The queueing delay of the home scan, and the longest of the other scans.
  private long homeDelayNanos;
  private long maxDelayNanos;

  /** That of rounds like the latest, or null if that was the home scan or had no radius. */
  private @Nullable MovingAverage prunedShare;

  private boolean hasProbed;
  private boolean isCellLimitReached;

  /** The caller allows a partial result, and no needed cell has asked it to retry later. */
  private boolean isPartialPossible;

  private boolean isWaiting;
  private boolean isDone;

  QueryExecution(QueryAttempt attempt, TreeNode homeLeaf, int demandCount) {
    this.attempt = attempt;
    this.demandCount = demandCount;
    context = attempt.shared().context();
    message = attempt.message();
    listener = attempt.listener();
    deadlineNanos = attempt.deadlineNanos();
    homeLabel = homeLeaf.owner();
    isPartialPossible = message.allowPartial();
    neighbors =
        new NeighborMerger(
            message.k(),
            QueryAttempt.computeSquaredRadius(message.maxDistance()),
            listener.getPayloads());
    coverage =
        new LeafCoverage(context.map(), attempt.collectionId(), message.vector(), attempt.region());
    coverage.setHomeLeaf(homeLeaf);
    dispatcher = new ScanDispatcher(attempt, this, coverage);
    queryNanos = getScanNanos();
  }

  /**
   * Goes on as if it had sent the home scan itself.
   *
   * @param otherCells the cells that the ball of {@code reply} meets, if they are known
   */
  static void continueQuery(
      HomeScan home, Message reply, @Nullable List<CellCandidate> otherCells) {
    var execution =
        new QueryExecution(
            home.attempt, home.leaf, Math.min(home.demandCount, MAX_SECONDARY_DEMAND_COUNT));
    execution.homeReply = home.provisionalReply;
    execution.firstCandidates = otherCells;
    execution.dispatcher.adoptHomeRead(
        execution.coverage.startRead(execution.homeLabel, 0), home, reply);
  }

  /** Scans again, because the reply of {@code home} is outdated or a ball has been dropped. */
  static void repeatQuery(HomeScan home) {
    var execution = new QueryExecution(home.attempt, home.leaf, 0);
    if (home.provisionalReply.isOutdated()) {
      execution.homeReply = home.provisionalReply;
      execution.repeatScans();
    } else {
      execution.restartQuery(Long2DoubleMaps.EMPTY_MAP);
    }
  }

  /** Starts without a {@link HomeScan}. */
  void scanHomeCell(long startNanos) {
    if (isUnreadyLearner(homeLabel)) {
      attempt.shared().localScanner().recordDemand(homeLabel, demandCount);
      close();
      listener.onReply(new BusyReply(/* pauseMicros= */ 0, /* isReplicaUnready= */ true));
    } else if (attempt.timeouts().isCutOffVoter(homeLabel, startNanos)) {
      // A wait would leave a query with a short timeout no time for another coordinator.
      close();
      context.synchronizer().refresh(null);
      failQuery(Outages.createUnavailableError(context.map(), context.rpc(), homeLabel));
    } else if (coverage.getRead(homeLabel) == null) {
      dispatcher.startHomeRead(coverage.startRead(homeLabel, 0), startNanos);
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
        && attempt.shared().localScanner().getReadiness(label) == LocalScanner.Readiness.NOT_READY;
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
    return coverage.hasDeparture() ? ScanConfirmer.NEW_ROUND : attempt.roundCount();
  }

  @Override
  public long estimateRoundScanNanos() {
    if (prunedShare == null || prunedCellCount == scannedCellCount) {
      return getScanNanos();
    }
    long passNanos = scanNanos / (scannedCellCount - prunedCellCount);
    return passNanos - (long) (prunedShare.getMean() * (passNanos - CostClass.PRUNED_SCAN_NANOS));
  }

  @Override
  public ScanRequest createRequest(
      String address, RequestedCells cells, boolean isRetry, long nowNanos) {
    return attempt.createScanRequest(
        address, cells, neighbors.getSquaredRadius(), queryNanos, demandCount, isRetry, nowNanos);
  }

  @Override
  public void mergeReply(ScanReply reply, long nowNanos) {
    neighbors.addNeighbors(reply.ids(), reply.squaredDistances(), reply.payloads());
    if (firstCandidates != null) {
      coverage.setCandidates(firstCandidates, neighbors.getSquaredRadius());
      firstCandidates = null;
    }
    profiles.addAll(reply.profiles());
    vectorsScanned += reply.vectorsScanned();
    scanNanos += reply.scanNanos();
    if (coverage.getScanCount() == 1) {
      homeDelayNanos = reply.delayNanos();
    } else {
      maxDelayNanos = Math.max(maxDelayNanos, reply.delayNanos());
    }
    scannedCellCount += reply.getCellCount();
    prunedCellCount += reply.prunedCellCount();
    if (prunedShare != null && reply.getCellCount() > 0) {
      prunedShare.addSample(
          (double) reply.prunedCellCount() / reply.getCellCount(), reply.getCellCount());
    }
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
        || attempt.getTree().findLeaf(attempt.region().getHomeVector()).owner() != homeLabel) {
      return false;
    }
    isPartialPossible &= read.failure.code() != ErrorCode.OVERLOADED;
    return !isPartialPossible;
  }

  @Override
  public Message addRoute(ScanRequest request) {
    return attempt.routeVersion() == 0 && attempt.collectionId() == CollectionSpec.DEFAULT_ID
        ? request
        : new RoutedScan(attempt.collectionId(), attempt.routeVersion(), request);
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
    prunedShare =
        neighbors.isUnbounded()
            ? null
            : attempt.shared().prunedShares().getShare(/* isFirstRound= */ scannedCellCount <= 1);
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
    boolean hasOutdatedReads =
        (attempt.window().hasGap() && coverage.getScanCount() > 1)
            || attempt.hasDroppedBall(neighbors.getSquaredRadius());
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
    if (homeReply.isConfirmed()) {
      HomeScan.start(attempt, /* demandCount= */ 0, homeReply.createSuccessor(), nowNanos);
    } else {
      // Unlike a home scan, this tries the other replicas, and ends at the cell's timeout.
      new QueryExecution(attempt, attempt.findHomeLeaf(), /* demandCount= */ 0)
          .scanHomeCell(nowNanos);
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
                  attempt.createSuccessor(), attempt.findHomeLeaf(), /* demandCount= */ 0);
          for (long label : missingCells.keySet()) {
            CellRead read = coverage.getRead(label);
            if (read != null && read.failure != null) {
              next.coverage.recordFailure(label, read.failure);
            }
          }
          next.scanHomeCell(nowNanos);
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
