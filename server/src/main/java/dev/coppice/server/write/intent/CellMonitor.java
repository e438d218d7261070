package dev.coppice.server.write.intent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which cells can commit, for all ID shards that this node leads.
 *
 * <p>A cell is available to a write only if it has confirmed its quorum for a message that was sent
 * after the write arrived, because an intent cannot be aborted.
 *
 * <p>A slow cell is not an unavailable one: elections and handoffs can add up to several seconds. A
 * failed probe therefore counts as an outage only if the nodes of a majority are unresponsive too,
 * or if probes have failed for as long as a request waits by default.
 */
public final class CellMonitor {
  /** Whether a cell can take a write. */
  public enum Health {
    AVAILABLE,
    UNDECIDED,
    UNAVAILABLE
  }

  /** The end of a probe. */
  public enum ProbeResult {
    CONFIRMED,
    TIMED_OUT,
    /** The cell has retired, and the map has been refreshed. */
    RETIRED
  }

  /** The sources of evidence about a cell. */
  public interface Prober {
    /** Asks the cell's leader to confirm its quorum. {@code onDone} runs in a later turn. */
    void probeCell(long label, long timeoutNanos, Consumer<ProbeResult> onDone);

    /** Returns whether too few of the voters' nodes answer this node to form a majority. */
    boolean lacksResponsiveMajority(long label);
  }

  /** How long an answer shows that a cell has a majority. */
  public static final long AVAILABLE_NANOS = MILLISECONDS.toNanos(400);

  /** A probe outlasts an election, also one among nodes that this node cannot reach directly. */
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(2500);

  /** How long a failed probe counts, which covers the next one. */
  private static final long FAILURE_VALIDITY_NANOS = PROBE_TIMEOUT_NANOS + SECONDS.toNanos(1);

  /** A cell on responsive nodes that fails probes for this long is down, as with full disks. */
  private static final long MAX_STALL_NANOS = SECONDS.toNanos(10);

  /** How long the answer to a probe waits for those of the probes that started with it. */
  private static final long MAX_GROUP_DELAY_NANOS = MILLISECONDS.toNanos(6);

  private static final long RETENTION_NANOS = MINUTES.toNanos(1);

  private static final class CellState {
    final Set<Runnable> listeners = new LinkedHashSet<>();
    boolean isProbing;
    boolean refusesUpserts;
    long probeStartNanos;
    long lastUseNanos;
    long availableUntilNanos;

    /** The latest time at which a probe or a write was sent that the cell has answered. */
    long confirmedNanos = Long.MIN_VALUE;

    /** The end of the last failed probe's validity, or 0 if the cell has answered since. */
    long failedUntilNanos;

    /** The start of the first of the consecutive probes that have failed. */
    long failingSinceNanos;
  }

  /**
   * The probes of one turn. Their listeners run together, so that the writes of one tick share each
   * shard's entry. A shard has one entry in flight, and a late write would wait for its commit.
   */
  private final class ProbeGroup {
    private final Set<Runnable> dueListeners = new LinkedHashSet<>();
    private int runningCount;
    private Scheduler.@Nullable Timer timer;

    void finishProbe(Set<Runnable> listeners) {
      dueListeners.addAll(listeners);
      listeners.clear();
      if (--runningCount == 0) {
        runListeners();
      } else if (timer == null) {
        timer = scheduler.schedule(MAX_GROUP_DELAY_NANOS, this::runListeners);
      }
    }

    private void runListeners() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      List<Runnable> listeners = List.copyOf(dueListeners);
      dueListeners.clear();
      listeners.forEach(Runnable::run);
    }
  }

  private final Scheduler scheduler;
  private final Prober prober;
  private final Long2ObjectMap<CellState> statesByLabel = new Long2ObjectOpenHashMap<>(0);

  private @Nullable ProbeGroup openGroup;

  public CellMonitor(Scheduler scheduler, Prober prober) {
    this.scheduler = scheduler;
    this.prober = prober;
    scheduler.scheduleRepeating(RETENTION_NANOS, this::removeUnusedStates);
  }

  /**
   * Returns the cell's health for a write that arrived at {@code arrivalNanos}. Unless that is
   * {@code AVAILABLE}, a probe is running, and {@code onProbeEnded} runs once at its end, however
   * often it is passed.
   */
  public Health checkHealth(long label, long arrivalNanos, Runnable onProbeEnded) {
    CellState state = getState(label);
    long nowNanos = scheduler.nanoTime();
    if (nowNanos < state.availableUntilNanos && state.confirmedNanos >= arrivalNanos) {
      return Health.AVAILABLE;
    }
    if (!state.isProbing) {
      state.isProbing = true;
      state.probeStartNanos = nowNanos;
      ProbeGroup group = joinProbeGroup();
      prober.probeCell(
          label,
          PROBE_TIMEOUT_NANOS,
          result -> {
            finishProbe(state, nowNanos, result);
            group.finishProbe(state.listeners);
          });
    }
    state.listeners.add(onProbeEnded);
    return nowNanos < state.failedUntilNanos
            && (nowNanos - state.failingSinceNanos >= MAX_STALL_NANOS
                || prober.lacksResponsiveMajority(label))
        ? Health.UNAVAILABLE
        : Health.UNDECIDED;
  }

  /** Returns whether the cell's last probe has failed, or its current one is overdue. */
  public boolean isStalled(long label) {
    CellState state = getState(label);
    long nowNanos = scheduler.nanoTime();
    return nowNanos < state.failedUntilNanos
        || (state.isProbing && nowNanos - state.probeStartNanos > AVAILABLE_NANOS / 2);
  }

  /** Returns whether the cell's latest answer said that full disks allow no new upsert. */
  public boolean refusesUpserts(long label) {
    CellState state = statesByLabel.get(label);
    return state != null && state.refusesUpserts;
  }

  public void setRefusesUpserts(long label, boolean refusesUpserts) {
    getState(label).refusesUpserts = refusesUpserts;
  }

  public void recordWriteAnswered(long label, long sentNanos) {
    markAvailable(getState(label), sentNanos);
  }

  private ProbeGroup joinProbeGroup() {
    if (openGroup == null) {
      openGroup = new ProbeGroup();
      scheduler.defer(() -> openGroup = null);
    }
    openGroup.runningCount++;
    return openGroup;
  }

  private CellState getState(long label) {
    CellState state = statesByLabel.computeIfAbsent(label, (long _) -> new CellState());
    state.lastUseNanos = scheduler.nanoTime();
    return state;
  }

  private void finishProbe(CellState state, long startNanos, ProbeResult result) {
    boolean hasAnsweredSinceStart = state.availableUntilNanos > startNanos + AVAILABLE_NANOS;
    if (result == ProbeResult.CONFIRMED) {
      markAvailable(state, startNanos);
    } else if (result == ProbeResult.TIMED_OUT && !hasAnsweredSinceStart) {
      if (startNanos >= state.failedUntilNanos) {
        state.failingSinceNanos = startNanos;
      }
      state.failedUntilNanos = scheduler.nanoTime() + FAILURE_VALIDITY_NANOS;
    }
    state.isProbing = false;
  }

  private void markAvailable(CellState state, long sentNanos) {
    state.confirmedNanos = Math.max(state.confirmedNanos, sentNanos);
    state.availableUntilNanos = scheduler.nanoTime() + AVAILABLE_NANOS;
    state.failedUntilNanos = 0;
  }

  private void removeUnusedStates() {
    long nowNanos = scheduler.nanoTime();
    statesByLabel.values().removeIf(state -> nowNanos - state.lastUseNanos > RETENTION_NANOS);
  }
}
