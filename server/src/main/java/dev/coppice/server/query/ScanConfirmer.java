package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.raft.ProbeRound;
import dev.coppice.raft.ProbeState;
import dev.coppice.server.query.ReadProber.CellProbe;
import dev.coppice.server.runtime.Counters.Counter;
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
 * them to the {@link ScanScheduler}. See docs/protocols/query.md.
 *
 * <p>The scans of a cell share a <em>round</em>, which starts only after they have all arrived. A
 * round therefore also confirms the scans of the cell's earlier rounds. It probes a majority of the
 * voters, and falls back to ReadIndex. The clock only decides when to send, hedge and redirect.
 */
final class ScanConfirmer {
  /** The mean time between two messages of a busy loop. One costs both ends about a twentieth. */
  private static final long MESSAGE_INTERVAL_NANOS = MICROSECONDS.toNanos(600);

  /** Bounds the wait for a round's start, however many nodes the previous rounds have probed. */
  private static final long MAX_TICK_NANOS = MICROSECONDS.toNanos(4000);

  /** A loop that was idle for this long may use that time, so that a light load never waits. */
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(2);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  // The ages, in hedge delays, at which a round falls back to ReadIndex, and counts as stalled.
  private static final int FALLBACK_DELAY_FACTOR = 2;
  private static final int STALL_DELAY_FACTOR = 4;

  private record WaitingScan(ScanTarget target, NodeScan nodeScan, int cellIndex) {}

  /** The unfinished rounds of one cell. */
  private static final class CellRounds {
    final long label;
    final Deque<Round> startedRounds = new ArrayDeque<>(4);
    @Nullable Round nextRound;
    boolean isStalled;

    CellRounds(long label) {
      this.label = label;
    }
  }

  private final NodeContext context;
  private final ScanScheduler scheduler;
  private final ReadBarriers barriers;

  /** Follows the durations of whole rounds. */
  private final HedgePolicy hedgePolicy;

  private final ReadProber prober;
  private final Long2ObjectMap<CellRounds> cellsByLabel = new Long2ObjectLinkedOpenHashMap<>();

  /** The rounds that start at the next tick. */
  private final List<Round> dueRounds = new ArrayList<>();

  private long nextTickNanos;
  private boolean isCheckScheduled;

  ScanConfirmer(NodeContext context, ScanScheduler scheduler, ReadBarriers barriers) {
    this.context = context;
    this.scheduler = scheduler;
    this.barriers = barriers;
    hedgePolicy = new HedgePolicy(context.rpc());
    prober = new ReadProber(context, hedgePolicy);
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
    if (cell.nextRound == null) {
      cell.nextRound = new Round(cell, target);
      scheduleRound(cell.nextRound);
    }
    cell.nextRound.target = target;
    cell.nextRound.scans.add(scan);
  }

  private void scheduleRound(Round round) {
    if (dueRounds.isEmpty()) {
      long delayNanos = nextTickNanos - context.nanoTime();
      if (delayNanos <= 0) {
        context.scheduler().defer(this::startRounds);
      } else {
        context.scheduler().schedule(delayNanos, this::startRounds);
      }
    }
    dueRounds.add(round);
  }

  private void startRounds() {
    long nowNanos = context.nanoTime();
    boolean mayProbe = context.map().getFeatureLevel() >= FeatureLevel.CLOCK_FREE;
    for (Round round : dueRounds) {
      round.start(
          mayProbe ? barriers.getProbeStates().findState(round.cell.label) : null, nowNanos);
    }
    dueRounds.clear();
    nextTickNanos =
        Math.max(nextTickNanos, nowNanos - MAX_BURST_NANOS)
            + Math.min(prober.sendProbes(nowNanos) * MESSAGE_INTERVAL_NANOS, MAX_TICK_NANOS);
    scheduleCheck();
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
    cellsByLabel.values().removeIf(cell -> cell.startedRounds.isEmpty() && cell.nextRound == null);
    for (CellRounds cell : cellsByLabel.values()) {
      for (Round round : cell.startedRounds) {
        round.checkAge(nowNanos);
      }
    }
    prober.sendProbes(nowNanos);
    scheduleCheck();
  }

  private RedirectReply createRedirect(CellRounds cell) {
    return new RedirectReply(0, context.map().getPlacement(cell.label));
  }

  private void failScan(WaitingScan scan, ClientMessage failure) {
    scan.nodeScan().unconfirmedCount--;
    context.scheduler().defer(() -> scan.nodeScan().failCell(scan.cellIndex(), failure));
  }

  private final class Round implements ReadProber.Listener {
    final CellRounds cell;
    final List<WaitingScan> scans = new ArrayList<>();

    /** That of the last scan. A cell gets another target only once the old one cannot be read. */
    ScanTarget target;

    private long startNanos;
    private @Nullable CellProbe probe;
    private boolean hasReadIndex;
    private boolean isDone;

    Round(CellRounds cell, ScanTarget target) {
      this.cell = cell;
      this.target = target;
    }

    void start(@Nullable ProbeState state, long nowNanos) {
      startNanos = nowNanos;
      cell.nextRound = null;
      cell.startedRounds.add(this);
      ProbeRound answers = state == null ? null : state.startRound();
      if (state == null || answers == null) {
        startReadIndex();
      } else {
        probe = new CellProbe(cell.label, state, answers, this);
        prober.askMajority(probe, nowNanos);
      }
    }

    @Override
    public void onMajority(ProbeRound answers) {
      if (isDone) {
        return;
      }
      context.counters().increment(Counter.PROBED_READS);
      if (target.getAppliedIndex() >= answers.getTargetIndex()) {
        finish(null);
      } else if (answers.getCommitTerm() != 0) {
        barriers.awaitCommittedIndex(
            cell.label, answers.getCommitTerm(), answers.getTargetIndex(), () -> finish(null));
      } else {
        startReadIndex();
      }
    }

    @Override
    public void onFailure() {
      startReadIndex();
    }

    void checkAge(long nowNanos) {
      long delayCount = (nowNanos - startNanos) / hedgePolicy.getDelayNanos();
      if (delayCount >= 1 && probe != null) {
        prober.askRemainingVoters(probe, nowNanos);
      }
      if (delayCount >= FALLBACK_DELAY_FACTOR) {
        startReadIndex();
      }
      if (delayCount >= STALL_DELAY_FACTOR) {
        cell.isStalled = true;
        scans.removeIf(this::tryRedirect);
      }
    }

    private void startReadIndex() {
      if (!hasReadIndex && !isDone) {
        hasReadIndex = true;
        // It may fail at once, which must not change the rounds during a check.
        context.scheduler().defer(() -> barriers.awaitReadIndex(cell.label, this::finish));
      }
    }

    /** A retry has no better replica, so it waits unless it holds back other cells' results. */
    private boolean tryRedirect(WaitingScan scan) {
      NodeScan nodeScan = scan.nodeScan();
      if (nodeScan.request.isRetry()
          && nodeScan.unconfirmedCount == nodeScan.request.labels().length) {
        return false;
      }
      failScan(scan, createRedirect(cell));
      return true;
    }

    private void finish(@Nullable ClientMessage failure) {
      if (isDone) {
        return;
      }
      long nowNanos = context.nanoTime();
      if (failure == null) {
        hedgePolicy.recordAnswer(nowNanos - startNanos);
      }
      cell.isStalled = false;
      while (!isDone) {
        cell.startedRounds.remove().releaseScans(failure, nowNanos);
      }
    }

    private void releaseScans(@Nullable ClientMessage failure, long nowNanos) {
      isDone = true;
      for (WaitingScan scan : scans) {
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
}
