package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the scans of one event loop until their replicas are known to be current, and then passes
 * them to the {@link ScanScheduler}.
 *
 * <p>The scans of a cell share a <em>round</em>, which starts only after they have all arrived. A
 * round therefore also confirms the scans of the cell's earlier rounds.
 */
public final class ScanConfirmer {
  /** A replica whose round takes longer than this lags, or cannot reach a majority. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(40);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  private record WaitingScan(ScanTarget target, NodeScan nodeScan, int cellIndex) {}

  /** The unfinished rounds of one cell. */
  private static final class CellRounds {
    final long label;
    final Deque<Round> startedRounds = new ArrayDeque<>(4);
    List<WaitingScan> nextScans = new ArrayList<>();
    boolean isStalled;

    CellRounds(long label) {
      this.label = label;
    }
  }

  private static final class Round {
    final List<WaitingScan> scans;
    final long startNanos;
    boolean isDone;

    Round(List<WaitingScan> scans, long startNanos) {
      this.scans = scans;
      this.startNanos = startNanos;
    }
  }

  private final NodeContext context;
  private final ScanScheduler scheduler;
  private final ReadBarriers barriers;
  private final Long2ObjectMap<CellRounds> cellsByLabel = new Long2ObjectLinkedOpenHashMap<>();

  /** The cells whose {@code nextScans} are not empty. */
  private final Deque<CellRounds> dueCells = new ArrayDeque<>();

  private boolean isCheckScheduled;

  public ScanConfirmer(NodeContext context, ScanScheduler scheduler, ReadBarriers barriers) {
    this.context = context;
    this.scheduler = scheduler;
    this.barriers = barriers;
  }

  /** Returns whether the cell's oldest round is overdue, so that another replica may be faster. */
  boolean isStalled(long label) {
    CellRounds cell = cellsByLabel.get(label);
    return cell != null && cell.isStalled;
  }

  /**
   * Queues the scan of one cell of {@code nodeScan} once that is confirmed. A first attempt is
   * redirected if the cell stalls. Neither happens within this method.
   */
  void addScan(ScanTarget target, NodeScan nodeScan, int cellIndex) {
    CellRounds cell =
        cellsByLabel.computeIfAbsent(nodeScan.request.labels()[cellIndex], CellRounds::new);
    var scan = new WaitingScan(target, nodeScan, cellIndex);
    nodeScan.unconfirmedCount++;
    if (cell.isStalled && !nodeScan.request.isRetry()) {
      failScan(scan, createRedirect(cell));
      return;
    }
    if (cell.nextScans.isEmpty()) {
      if (dueCells.isEmpty()) {
        context.scheduler().defer(this::startRounds);
      }
      dueCells.add(cell);
    }
    cell.nextScans.add(scan);
  }

  private void startRounds() {
    long nowNanos = context.nanoTime();
    while (!dueCells.isEmpty()) {
      CellRounds cell = dueCells.remove();
      var round = new Round(cell.nextScans, nowNanos);
      cell.nextScans = new ArrayList<>();
      cell.startedRounds.add(round);
      barriers.awaitReadIndex(cell.label, failure -> finishRound(cell, round, failure));
    }
    scheduleCheck();
  }

  private void finishRound(CellRounds cell, Round round, @Nullable ClientMessage failure) {
    long nowNanos = context.nanoTime();
    while (!round.isDone) {
      Round oldest = cell.startedRounds.remove();
      oldest.isDone = true;
      cell.isStalled = false;
      for (WaitingScan scan : oldest.scans) {
        if (failure == null) {
          scan.nodeScan().unconfirmedCount--;
          scan.target()
              .enqueueScan(scheduler, new QueuedScan(scan.nodeScan(), scan.cellIndex(), nowNanos));
        } else {
          failScan(scan, failure);
        }
      }
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !cellsByLabel.isEmpty()) {
      isCheckScheduled = true;
      context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::checkRounds);
    }
  }

  private void checkRounds() {
    isCheckScheduled = false;
    long nowNanos = context.nanoTime();
    cellsByLabel
        .values()
        .removeIf(cell -> cell.startedRounds.isEmpty() && cell.nextScans.isEmpty());
    for (CellRounds cell : cellsByLabel.values()) {
      for (Round round : cell.startedRounds) {
        if (nowNanos - round.startNanos > STALL_NANOS) {
          cell.isStalled = true;
          round.scans.removeIf(scan -> tryRedirect(cell, scan));
        }
      }
    }
    scheduleCheck();
  }

  /** A retry has no better replica, so it waits unless it holds back the results of other cells. */
  private boolean tryRedirect(CellRounds cell, WaitingScan scan) {
    NodeScan nodeScan = scan.nodeScan();
    if (nodeScan.request.isRetry()
        && nodeScan.unconfirmedCount == nodeScan.request.labels().length) {
      return false;
    }
    failScan(scan, createRedirect(cell));
    return true;
  }

  private RedirectReply createRedirect(CellRounds cell) {
    return new RedirectReply(0, context.map().getPlacement(cell.label));
  }

  private void failScan(WaitingScan scan, ClientMessage failure) {
    scan.nodeScan().unconfirmedCount--;
    context.scheduler().defer(() -> scan.nodeScan().failCell(scan.cellIndex(), failure));
  }
}
