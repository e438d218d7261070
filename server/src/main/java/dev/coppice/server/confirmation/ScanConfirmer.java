package dev.coppice.server.confirmation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.rpc.HedgePolicy;
import dev.coppice.raft.probe.ProbeRound;
import dev.coppice.raft.probe.ProbeState;
import dev.coppice.server.confirmation.ReadProber.CellProbe;
import dev.coppice.server.replica.DeadlineTimer;
import dev.coppice.server.replica.ProbeStates;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for the reads of one event loop when their replicas are current. See
 * docs/protocols/query.md.
 *
 * <p>The reads of a cell share a <em>round</em>, which starts only after they have all arrived. A
 * round therefore also confirms the reads of the cell's earlier rounds. It probes a majority of the
 * voters, and falls back to ReadIndex; on a cache, a pull takes the place of both. The clock only
 * decides when to send, hedge and redirect.
 */
public final class ScanConfirmer {
  /** The round count of a read that no round which has already started can confirm. */
  public static final long NEW_ROUND = Long.MAX_VALUE;

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /** The state of a cell without a round for this long is dropped. */
  private static final long CELL_RETENTION_NANOS = SECONDS.toNanos(10);

  // The ages, in hedge delays, at which a round falls back to ReadIndex, and counts as stalled.
  private static final int FALLBACK_DELAY_FACTOR = 2;
  private static final int STALL_DELAY_FACTOR = 4;

  /** The unfinished rounds of one cell, and the results of its last ones. */
  private static final class CellRounds {
    final long label;
    ProbeStates.Slot slot;

    final Deque<Round> startedRounds = new ArrayDeque<>(4);
    @Nullable Round nextRound;
    boolean isStalled;

    /** The number of the latest round that a pull has confirmed, or 0. */
    long pulledRoundNumber;

    /** The slot of that pull's cache. A later cache has another, and may have applied less. */
    ProbeStates.@Nullable Slot pulledSlot;

    // The same for probes, with that round's target index.
    long probedRoundNumber;
    long probedTargetIndex;

    long lastStartNanos;

    CellRounds(long label, ProbeStates.Slot slot) {
      this.label = label;
      this.slot = slot;
    }
  }

  private final NodeContext context;
  private final ReadBarriers barriers;
  private final ProbeStates states;

  /** Follows the durations of whole rounds. */
  private final HedgePolicy hedgePolicy;

  private final ReadProber prober;
  private final Long2ObjectMap<CellRounds> cellsByLabel = new Long2ObjectOpenHashMap<>();

  /** The rounds that were unfinished at the last check, and those that have started since. */
  private final List<Round> checkedRounds = new ArrayList<>();

  /** The rounds that start at the next tick. */
  private final List<Round> dueRounds = new ArrayList<>();

  private final ProbeTick tick;
  private final DeadlineTimer tickTimer;
  private long roundCount;
  private long nextCleanupNanos;
  private boolean isTickDeferred;
  private boolean isCheckScheduled;

  public ScanConfirmer(NodeContext context, ReadBarriers barriers, ProbeSender sender) {
    this.context = context;
    this.barriers = barriers;
    states = barriers.getProbeStates();
    hedgePolicy = new HedgePolicy(context.rpc());
    prober = new ReadProber(context, hedgePolicy, states.getInstanceCheck(), sender);
    tick = new ProbeTick(context);
    tickTimer = new DeadlineTimer(context.scheduler(), this::deferTick);
  }

  /**
   * Returns whether another replica is probably faster, because the cell's oldest round is overdue
   * or this replica is recovering.
   */
  public boolean isStalled(long label) {
    CellRounds cell = cellsByLabel.get(label);
    ProbeStates.Slot slot = cell == null ? states.getSlot(label) : refreshSlot(cell);
    return (cell != null && cell.isStalled) || (states.findState(slot) == null && !slot.isCached());
  }

  private ProbeStates.Slot refreshSlot(CellRounds cell) {
    if (cell.slot.isEmpty()) {
      cell.slot = states.getSlot(cell.label);
    }
    return cell.slot;
  }

  /** Returns whether pulls confirm the cell's reads, which takes longer than a voter's probe. */
  public boolean isCached(long label) {
    CellRounds cell = cellsByLabel.get(label);
    return (cell == null ? states.getSlot(label) : refreshSlot(cell)).isCached();
  }

  /** Returns whether a new read of a voter would probably get a message of its own. */
  public boolean isProbingAtOnce() {
    return tick.isLoopIdle() && dueRounds.isEmpty();
  }

  /** Returns how many rounds have started, which is the number of the latest one. */
  public long getRoundCount() {
    return roundCount;
  }

  /**
   * Confirms {@code read} by a round that has started since {@link #getRoundCount} returned {@code
   * earlierRoundCount}, or that starts later. That may happen within this call.
   */
  public void addRead(long label, PendingRead read, long earlierRoundCount) {
    CellRounds cell = earlierRoundCount < roundCount ? cellsByLabel.get(label) : null;
    if (cell != null) {
      ProbeStates.Slot slot = refreshSlot(cell);
      boolean isCached = slot.isCached();
      // The replica may have been replaced since the probes, by one that has applied less.
      if (isCached
          ? cell.pulledRoundNumber > earlierRoundCount && slot.equals(cell.pulledSlot)
          : cell.probedRoundNumber > earlierRoundCount
              && read.getAppliedIndex() >= cell.probedTargetIndex) {
        read.onConfirmed(isCached ? Long.MAX_VALUE : cell.probedTargetIndex);
        return;
      }
      for (Round round : cell.startedRounds) {
        if (round.number > earlierRoundCount
            && (isCached ? slot.equals(round.pulledSlot) : round.pulledSlot == null)) {
          round.reads.add(read);
          return;
        }
      }
    }
    addRead(label, read);
  }

  /** Confirms {@code read} by a round that starts after this call. */
  public void addRead(long label, PendingRead read) {
    CellRounds cell = cellsByLabel.get(label);
    if (cell == null) {
      cell = new CellRounds(label, states.getSlot(label));
      cellsByLabel.put(label, cell);
    }
    if (cell.nextRound == null) {
      cell.nextRound = new Round(cell);
      scheduleRound(cell.nextRound);
    }
    cell.nextRound.reads.add(read);
  }

  /** Starts the due rounds in this turn, for a caller that has already batched its reads. */
  public void startRoundsNow() {
    if (!dueRounds.isEmpty()) {
      deferTick();
    }
  }

  /** Returns the outcome of a read of a cell that has stalled. */
  public RedirectReply createRedirect(long label) {
    return new RedirectReply(0, context.map().getPlacement(label));
  }

  /** A cache paces its pulls itself, so its rounds wait for no tick. */
  private void scheduleRound(Round round) {
    ProbeStates.Slot slot = refreshSlot(round.cell);
    if (slot.isCached()) {
      context
          .scheduler()
          .defer(
              () -> {
                round.pulledSlot = slot;
                round.start(null, context.nanoTime());
                scheduleCheck();
              });
    } else {
      dueRounds.add(round);
      scheduleTick();
    }
  }

  private void scheduleTick() {
    if (isTickDeferred) {
      return;
    }
    long tickNanos = tick.getNextTickNanos();
    if (tickNanos <= context.nanoTime()) {
      deferTick();
    } else {
      tickTimer.setDeadline(tickNanos);
    }
  }

  /** The tick follows the input of this turn, so that its rounds include those reads. */
  private void deferTick() {
    if (!isTickDeferred) {
      isTickDeferred = true;
      tickTimer.cancel();
      context.scheduler().defer(this::startRounds);
    }
  }

  private void startRounds() {
    isTickDeferred = false;
    long nowNanos = context.nanoTime();

    for (Round round : dueRounds) {
      round.start(states.findState(refreshSlot(round.cell)), nowNanos);
    }
    dueRounds.clear();
    tick.recordTick(prober.sendProbes(nowNanos), nowNanos);

    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !checkedRounds.isEmpty()) {
      isCheckScheduled = true;
      context.scheduler().schedule(CHECK_INTERVAL_NANOS, this::checkRounds);
    }
  }

  private void checkRounds() {
    isCheckScheduled = false;
    long nowNanos = context.nanoTime();
    checkedRounds.removeIf(round -> round.isDone);
    for (Round round : checkedRounds) {
      round.checkAge(nowNanos);
    }
    prober.sendProbes(nowNanos);
    removeUnusedCells(nowNanos);
    scheduleCheck();
  }

  private void removeUnusedCells(long nowNanos) {
    if (nowNanos >= nextCleanupNanos) {
      nextCleanupNanos = nowNanos + CELL_RETENTION_NANOS;
      cellsByLabel
          .values()
          .removeIf(
              cell ->
                  cell.startedRounds.isEmpty()
                      && cell.nextRound == null
                      && nowNanos - cell.lastStartNanos > CELL_RETENTION_NANOS);
    }
  }

  private final class Round implements ReadProber.Listener {
    final CellRounds cell;
    final List<PendingRead> reads = new ArrayList<>(2);

    private long number;
    private long startNanos;
    private @Nullable CellProbe probe;

    private boolean hasReadIndex;

    /**
     * Set if the round is a pull. A slow pull is no reason to redirect: the other caches have the
     * same sources, and the voters would get the scans of all.
     */
    private ProbeStates.@Nullable Slot pulledSlot;

    private boolean isDone;

    Round(CellRounds cell) {
      this.cell = cell;
    }

    void start(@Nullable ProbeState state, long nowNanos) {
      number = ++roundCount;
      cell.lastStartNanos = nowNanos;
      startNanos = nowNanos;
      cell.nextRound = null;
      cell.startedRounds.add(this);
      checkedRounds.add(this);
      ProbeRound answers = state == null ? null : state.startRound();
      if (state == null || answers == null) {
        startReadIndex();
      } else {
        probe = new CellProbe(cell.label, state, answers, this);
        prober.askMajority(
            probe, reads.isEmpty() ? 0 : reads.getLast().getAppliedIndex(), nowNanos);
      }
    }

    @Override
    public void onMajority(ProbeRound answers) {
      if (isDone) {
        return;
      }
      context.counters().increment(Counter.PROBED_READS);
      // If the reads have different replicas, all but the last are closed and their reads fail.
      if (!reads.isEmpty() && reads.getLast().getAppliedIndex() >= answers.getTargetIndex()) {
        confirmReads(answers.getTargetIndex());
      } else if (answers.getCommitTerm() != 0) {
        barriers.awaitAppliedIndex(
            cell.label,
            answers.getCommitTerm(),
            answers.getTargetIndex(),
            () -> confirmReads(answers.getTargetIndex()));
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
      if (delayCount >= STALL_DELAY_FACTOR && pulledSlot == null) {
        cell.isStalled = true;
        reads.removeIf(this::tryRedirect);
      }
    }

    private void startReadIndex() {
      if (!hasReadIndex && !isDone) {
        hasReadIndex = true;
        // It may fail at once, which must not change the rounds during a check.
        context.scheduler().defer(() -> barriers.awaitReadIndex(cell.label, this::onReadIndex));
      }
    }

    private boolean tryRedirect(PendingRead read) {
      if (read.toleratesStall()) {
        return false;
      }
      // The reader may add a read, which must not change the rounds during a check.
      context.scheduler().defer(() -> read.onFailure(createRedirect(cell.label)));
      return true;
    }

    private void onReadIndex(@Nullable ClientMessage failure) {
      if (failure == null) {
        confirmReads(Long.MAX_VALUE);
      } else {
        endRounds(read -> read.onFailure(failure));
      }
    }

    private void confirmReads(long targetIndex) {
      if (!isDone) {
        hedgePolicy.recordAnswer(context.nanoTime() - startNanos);
        if (pulledSlot != null) {
          cell.pulledRoundNumber = number;
          cell.pulledSlot = pulledSlot;
        } else {
          cell.probedRoundNumber = number;
          cell.probedTargetIndex = targetIndex;
        }
        endRounds(read -> read.onConfirmed(targetIndex));
      }
    }

    /** Ends this round and the earlier ones. */
    private void endRounds(Consumer<PendingRead> callback) {
      while (!isDone) {
        Round oldest = cell.startedRounds.remove();
        oldest.isDone = true;
        cell.isStalled = false;
        // A reader may add a read, which must not change the rounds that are being started.
        context.scheduler().defer(() -> oldest.reads.forEach(callback));
      }
    }
  }
}
