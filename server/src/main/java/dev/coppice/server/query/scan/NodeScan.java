package dev.coppice.server.query.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.search.Neighbors;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import dev.coppice.protocol.message.CellProfile;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.server.cell.ChangeChain;
import dev.coppice.server.confirmation.PendingRead;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.departure.ReplyDepartures;
import dev.coppice.server.message.ScanMessage.CellOutcome;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one request on this node. They share one ball, so each cell's result narrows or
 * saves the scans of the others. Workers use the synchronized methods, the event loop all others.
 *
 * <p>A cell is queued at once, and confirmed meanwhile. A scan that precedes its confirmation
 * counts only if nothing that the cell has applied since could change the result. Otherwise all
 * cells are scanned again, because that result may have narrowed their scans.
 */
final class NodeScan {

  private static final ErrorReply EXPIRED_REPLY =
      new ErrorReply(ErrorCode.DEADLINE_EXCEEDED, "the query's timeout passed in a scan queue");
  private static final ErrorReply NO_MEMORY_REPLY =
      new ErrorReply(ErrorCode.OVERLOADED, "other scans hold the node's memory for payloads");

  private static final long MEMORY_POLL_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_MEMORY_WAIT_NANOS = MILLISECONDS.toNanos(300);

  /** The scan of one cell. */
  private final class CellScan implements PendingRead {
    final ScanTarget target;
    final int cellIndex;
    boolean isConfirmed;
    long targetIndex;

    /**
     * The replica has stalled, or a cache has frequent rescans, so that a scan before the
     * confirmation would probably be wasted.
     */
    boolean isPostponed;

    /** The confirmation has yet to start, which it does after the scan. */
    boolean isConfirmationDeferred;

    /** The present result may have neighbors of this cell, and a radius that they have narrowed. */
    boolean hasAddedNeighbors;

    @Nullable ClientMessage failure;

    /** The changes after the view of the latest scan, if that has preceded the confirmation. */
    ChangeChain.@Nullable Link laterChanges;

    CellScan(ScanTarget target, int cellIndex) {
      this.target = target;
      this.cellIndex = cellIndex;
    }

    @Override
    public long getAppliedIndex() {
      return target.getAppliedIndex();
    }

    /** A retry has no better replica, so it waits unless it holds back other cells' results. */
    @Override
    public boolean toleratesStall() {
      return request.isRetry() && unconfirmedCount == request.labels().length;
    }

    @Override
    public void onConfirmed(long newTargetIndex) {
      // The confirmation may be that of a replica which has replaced the scanned one.
      if (target.isClosed()) {
        onFailure(target.createReadFailure());
        return;
      }
      targetIndex = newTargetIndex;
      isConfirmed = true;
      endConfirmation();
    }

    @Override
    public void onFailure(ClientMessage newFailure) {
      failure = newFailure;
      endConfirmation();
    }

    void enqueueScan(long nowNanos) {
      if (tryReservePayloads()) {
        target.enqueueScan(scheduler, new QueuedScan(NodeScan.this, cellIndex, nowNanos));
      } else if (!isCancelled) {
        context.scheduler().schedule(MEMORY_POLL_NANOS, this::retryEnqueue);
      }
    }

    /** A refusal would waste the query's scans on other nodes, and these scans end soon. */
    private void retryEnqueue() {
      long nowNanos = context.nanoTime();
      if (nowNanos - arrivalNanos < MAX_MEMORY_WAIT_NANOS) {
        enqueueScan(nowNanos);
      } else {
        failCell(cellIndex, NO_MEMORY_REPLY);
      }
    }

    private void endConfirmation() {
      unconfirmedCount--;
      if (isPostponed) {
        enqueueScan(context.nanoTime());
      } else if (laterChanges != null) {
        provisionalCount--;
        finishIfDone();
      }
    }
  }

  final ScanRequest request;

  private final NodeContext context;
  private final ScanScheduler scheduler;
  private final long arrivalNanos;
  private final @Nullable ProvisionalReply provisionalReply;
  private final Consumer<Message> onReply;

  /** Null for a cell that has failed before its scan was started. */
  private final @Nullable CellScan[] cells;

  private final List<CellOutcome> outcomes = new ArrayList<>(0);
  private final IntArrayList matchingCellIndexes;
  private final List<CellProfile> profiles = new ArrayList<>(0);
  private final PointQualifier qualifier;

  /** Null if the request selects no payloads. */
  private final @Nullable NeighborPayloads payloads;

  private NeighborMerger neighbors;
  private ReplyDepartures departures;

  /** The cells that are not started yet, are queued or are being scanned. */
  private int remainingCount;

  /** The pruned cells that still count as remaining, until a deferred task ends them together. */
  private int prunedCount;

  /** The pruned cells that have ended. */
  private int endedPrunedCount;

  /** The cells that have neither been confirmed nor failed, and those of them with a result. */
  private int unconfirmedCount;

  private int provisionalCount;

  /** Nothing confirms those neighbors, so the result must be discarded. */
  private boolean hasNeighborsOfFailedCell;

  private long vectorsScanned;
  private long scanNanos;
  private volatile boolean isCancelled;

  /** The number of work limits that the filter has exceeded. It applies to all remaining cells. */
  private int filterTier;

  /** The filter was in a pass whose filters exceeded the work limit, so it shares no other pass. */
  private boolean needsOwnPass;

  /**
   * {@code provisionalReply} is null if only a confirmed reply may reach {@code onReply}. It needs
   * a request of one cell.
   */
  NodeScan(
      ScanRequest request,
      ScanScheduler scheduler,
      long arrivalNanos,
      @Nullable ProvisionalReply provisionalReply,
      Consumer<Message> onReply) {
    this.request = request;
    this.scheduler = scheduler;
    this.arrivalNanos = arrivalNanos;
    this.provisionalReply = provisionalReply;
    this.onReply = onReply;
    context = scheduler.getContext();
    remainingCount = request.labels().length;
    unconfirmedCount = remainingCount;
    cells = new CellScan[remainingCount];
    matchingCellIndexes = new IntArrayList(remainingCount);
    qualifier = new PointQualifier(request.query(), request.getOptions());
    payloads =
        request.getOptions().payloadSelection() == null
            ? null
            : new NeighborPayloads(
                context.caches().scanPayloads(), request.getOptions().maxPayloadBytes());
    neighbors = new NeighborMerger(request.k(), request.squaredRadius(), payloads);
    departures = ReplyDepartures.create(context, request);
  }

  /** Starts the scan of a cell and its confirmation. The reply never comes within this method. */
  void startCell(int cellIndex, ScanTarget target, long earlierRoundCount) {
    ScanConfirmer confirmer = scheduler.getConfirmer();
    long label = request.labels()[cellIndex];
    boolean isStalled = confirmer.isStalled(label);
    if (isStalled && !request.isRetry()) {
      refuseCell(cellIndex, confirmer.createRedirect(label));
      return;
    }
    var cell = new CellScan(target, cellIndex);
    cells[cellIndex] = cell;
    cell.isPostponed =
        isStalled
            || (confirmer.isCached(label) && target.getLoad().getRescanRate().shouldPostponeScan());
    if (provisionalReply != null && provisionalReply.hasConfirmed(target)) {
      cell.onConfirmed(Long.MAX_VALUE);
    } else if (provisionalReply != null
        && provisionalReply.expectsFurtherCells()
        && confirmer.isProbingAtOnce()
        && !cell.isPostponed
        && !confirmer.isCached(label)) {
      cell.isConfirmationDeferred = true;
    } else {
      confirmer.addRead(label, cell, earlierRoundCount);
    }
    if (!cell.isPostponed) {
      cell.enqueueScan(arrivalNanos);
    }
  }

  /** Ends a cell instead of starting it. The reply never comes within this method. */
  void refuseCell(int cellIndex, ClientMessage failure) {
    unconfirmedCount--;
    context.scheduler().defer(() -> failCell(cellIndex, failure));
  }

  /**
   * Completes the scan of a cell without a pass, if its bounds show that it has no row in the ball.
   * That is so for most cells of a wide query. The reply never comes within this method.
   */
  boolean tryPruneCell(int cellIndex, Searcher searcher) {
    CellScan cell = getCell(cellIndex);
    double squaredRadius = getSquaredRadius();
    if (request.lowerBounds()[cellIndex] == 0
        || Double.isInfinite(squaredRadius)
        || cell.failure != null) {
      return false;
    }
    CellView view = cell.target.acquireView();
    if (view == null) {
      return false;
    }
    boolean isPruned = !searcher.mayHaveRowWithin(view.snapshot(), request.query(), squaredRadius);
    view.release();
    if (isPruned) {
      if (request.getOptions().isProfiled()) {
        addProfile(view.label(), context.nanoTime(), CostClass.PRUNED_SCAN_NANOS, 0, 0);
      }
      view.load()
          .recordPrunedScan(
              (double) CostClass.PRUNED_SCAN_NANOS,
              request.query(),
              getSampledSquaredRadius(squaredRadius));
      addOutcome(cellIndex, view, cell.isConfirmed, 0, CostClass.PRUNED_SCAN_NANOS);
      if (prunedCount++ == 0) {
        context.scheduler().defer(this::endPrunedCells);
      }
    }
    return isPruned;
  }

  private void endPrunedCells() {
    context.counters().add(Counter.SCANS, prunedCount);
    context.counters().add(Counter.SCANS_PRUNED, prunedCount);
    remainingCount -= prunedCount;
    endedPrunedCount += prunedCount;
    prunedCount = 0;
    finishIfDone();
  }

  /** No boundary helps the most expensive queries, so they stay out of the cell's sample. */
  double getSampledSquaredRadius(double squaredRadius) {
    return CostClass.isMostExpensive(request.costClass())
        ? Double.POSITIVE_INFINITY
        : squaredRadius;
  }

  /** Drops the scans that have not started. There will be no reply. */
  void cancel() {
    isCancelled = true;
    releasePayloads();
  }

  private boolean tryReservePayloads() {
    if (payloads == null) {
      return true;
    }
    synchronized (this) {
      return !isCancelled && payloads.tryReserve();
    }
  }

  private synchronized void releasePayloads() {
    if (payloads != null) {
      payloads.release();
    }
  }

  /** Thread-safe. */
  boolean isCancelled() {
    return isCancelled;
  }

  long getDeadlineNanos() {
    return arrivalNanos + request.timeoutNanos();
  }

  boolean hasFilter() {
    return request.getOptions().filter() != null;
  }

  int getFilterTier() {
    return filterTier;
  }

  void raiseFilterTier(int minTier) {
    filterTier = Math.max(filterTier, minTier);
  }

  boolean needsOwnPass() {
    return needsOwnPass;
  }

  void requireOwnPass() {
    needsOwnPass = true;
  }

  /** Queues a scan again that has added no neighbors. The reply never comes within this method. */
  void requeueScan(QueuedScan scan) {
    getCell(scan.cellIndex()).target.enqueueScan(scheduler, scan);
  }

  /** Ends {@code scan} and returns true if it is not worth starting. */
  boolean dropIfObsolete(QueuedScan scan, long nowNanos) {
    boolean isExpired = isCancelled || nowNanos - arrivalNanos > request.timeoutNanos();
    ClientMessage failure = isExpired ? EXPIRED_REPLY : getCell(scan.cellIndex()).failure;
    if (failure != null) {
      failCell(scan.cellIndex(), failure);
    }
    return failure != null;
  }

  /** Returns whether a view of the cell that is acquired now needs no further check. */
  boolean isConfirmed(int cellIndex) {
    return getCell(cellIndex).isConfirmed;
  }

  /** Returns the query for the present ball, or null if the cell lies outside it. */
  synchronized @Nullable ScanQuery createQuery(int cellIndex) {
    double squaredRadius = neighbors.getSquaredRadius();
    if (request.lowerBounds()[cellIndex] > Math.nextUp(Math.sqrt(squaredRadius))) {
      return null;
    }
    SearchOptions options = request.getOptions();
    return new ScanQuery(
        request.query(),
        request.k(),
        squaredRadius,
        options.filter(),
        options.after(),
        options.payloadSelection());
  }

  synchronized void addNeighbors(int cellIndex, Neighbors found) {
    getCell(cellIndex).hasAddedNeighbors = true;
    neighbors.addNeighbors(found.ids(), found.squaredDistances(), found.payloads());
  }

  void addProfile(
      long label, long startNanos, long elapsedNanos, long vectorCount, int neighborCount) {
    profiles.add(
        new CellProfile(
            label,
            context.nodeId(),
            startNanos - arrivalNanos,
            elapsedNanos,
            vectorCount,
            neighborCount));
  }

  private synchronized double getSquaredRadius() {
    return neighbors.getSquaredRadius();
  }

  /** {@code isViewConfirmed} is what {@link #isConfirmed} returned when the view was acquired. */
  void completeCell(
      int cellIndex, CellView view, boolean isViewConfirmed, long vectorCount, long elapsedNanos) {
    addOutcome(cellIndex, view, isViewConfirmed, vectorCount, elapsedNanos);
    skipCell();
  }

  private void addOutcome(
      int cellIndex, CellView view, boolean isViewConfirmed, long vectorCount, long elapsedNanos) {
    CellScan cell = getCell(cellIndex);
    if (!isViewConfirmed) {
      cell.laterChanges = view.laterChanges();
      provisionalCount += cell.isConfirmed || cell.failure != null ? 0 : 1;
    }
    if (cell.isConfirmationDeferred) {
      cell.isConfirmationDeferred = false;
      scheduler.getConfirmer().addRead(view.label(), cell);
    }
    departures.addFromLog(
        view.departures(), request.query(), getSquaredRadius(), qualifier::qualifies);
    vectorsScanned += vectorCount;
    scanNanos += elapsedNanos;
    long[] digests = request.leafDigests();
    if (cellIndex < digests.length && digests[cellIndex] == view.leaves().getDigest()) {
      matchingCellIndexes.add(cellIndex);
    } else {
      outcomes.add(new CellOutcome(view.label(), view.leaves().getIds(), null));
    }
  }

  void failCell(int cellIndex, ClientMessage failure) {
    CellScan cell = cells[cellIndex];
    hasNeighborsOfFailedCell |= cell != null && cell.hasAddedNeighbors;
    outcomes.add(new CellOutcome(request.labels()[cellIndex], LongArrays.EMPTY_ARRAY, failure));
    cells[cellIndex] = null;
    skipCell();
  }

  /** Ends the scan of a cell without an outcome. */
  void skipCell() {
    remainingCount--;
    finishIfDone();
  }

  private CellScan getCell(int cellIndex) {
    return requireNonNull(cells[cellIndex]);
  }

  private void finishIfDone() {
    if (remainingCount > 0 || isCancelled) {
      return;
    }
    if (provisionalReply != null && provisionalReply.isPending()) {
      if (provisionalCount == 0) {
        CellScan home = getCell(0);
        provisionalReply.resolve(home.isConfirmed ? home.target : null, isResultOutdated());
      }
    } else if (provisionalCount > 0) {
      if (provisionalReply != null) {
        provisionalReply.markPending();
        sendReply();
      }
    } else if (hasNeighborsOfFailedCell || isResultOutdated()) {
      scanAgain();
    } else {
      sendReply();
    }
  }

  private boolean isResultOutdated() {
    for (CellScan cell : cells) {
      if (cell != null
          && cell.laterChanges != null
          && (cell.failure != null || isChanged(cell, cell.laterChanges))) {
        context.counters().increment(Counter.SCANS_OUTDATED);
        return true;
      }
    }
    return false;
  }

  private boolean isChanged(CellScan cell, ChangeChain.Link laterChanges) {
    boolean isChanged =
        laterChanges.isResultOutdated(
            cell.targetIndex,
            request.query(),
            neighbors.getSquaredRadius(),
            qualifier::qualifies,
            neighbors::contains);
    cell.target.getLoad().getRescanRate().recordEarlyScan(isChanged);
    return isChanged;
  }

  /** The cells that had a result are confirmed or have failed by now, so each causes this once. */
  private void scanAgain() {
    outcomes.removeIf(outcome -> outcome.failure() == null);
    matchingCellIndexes.clear();
    endedPrunedCount = 0;
    hasNeighborsOfFailedCell = false;
    neighbors = new NeighborMerger(request.k(), request.squaredRadius(), payloads);
    departures = ReplyDepartures.create(context, request);
    long nowNanos = context.nanoTime();
    for (CellScan cell : cells) {
      if (cell != null) {
        remainingCount++;
        cell.laterChanges = null;
        cell.hasAddedNeighbors = false;
        cell.enqueueScan(nowNanos);
      }
    }
    if (Arrays.stream(cells).allMatch(Objects::isNull)) {
      sendReply();
    }
  }

  private void sendReply() {
    long nowNanos = context.nanoTime();
    onReply.accept(
        new ScanReply(
            outcomes,
            neighbors.getIds(),
            neighbors.getSquaredDistances(),
            departures.toList(),
            /* coveredNanos= */ 0,
            vectorsScanned,
            scanNanos,
            scheduler.getDelayNanos(request.costClass(), nowNanos),
            context.caches().departureCounter().getCursor(),
            departures.isComplete(),
            neighbors.getPayloads(),
            profiles,
            matchingCellIndexes.toIntArray(),
            endedPrunedCount));
    releasePayloads();
  }
}
