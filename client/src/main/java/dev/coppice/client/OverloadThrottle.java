package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.random.RandomGenerator;

/**
 * Limits the queries that a client sends to an overloaded cell to a multiple of its answers.
 *
 * <p>Refusing a query costs a node almost as much as answering it. Without this limit, a sudden
 * hotspot leaves its replicas no time to renew leases or to send the copies that would relieve
 * them.
 */
final class OverloadThrottle {
  /** The counts halve once per period. */
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** The limit ends this long after the cell's last refusal. */
  static final long DURATION_NANOS = SECONDS.toNanos(2);

  /** The rate can double in about a period, which is faster than replicas are added. */
  private static final double QUERIES_PER_ANSWER = 2;

  /** Lets about one query per second probe a cell that gives no answers. */
  private static final double PROBE_COUNT = 0.75;

  private static final class CellState {
    double queryCount;
    double answerCount;
    long period;
    long limitEndNanos;
    int withheldCount;
  }

  private final Long2ObjectMap<CellState> statesByLabel = new Long2ObjectOpenHashMap<>();
  private final RandomGenerator random;
  private long nextCleanupNanos;

  OverloadThrottle(RandomGenerator random) {
    this.random = random;
  }

  /** Returns whether a query may be sent to the cell. */
  boolean tryAdmit(long label, long nowNanos) {
    CellState state = getState(label, nowNanos);
    state.queryCount++;
    boolean isAdmitted =
        nowNanos >= state.limitEndNanos
            || random.nextDouble(state.queryCount)
                < QUERIES_PER_ANSWER * state.answerCount + PROBE_COUNT;
    state.withheldCount += isAdmitted ? 0 : 1;
    return isAdmitted;
  }

  /** Returns the number of queries that were not admitted since the previous call. */
  int takeWithheldCount(long label, long nowNanos) {
    CellState state = getState(label, nowNanos);
    int count = state.withheldCount;
    state.withheldCount = 0;
    return count;
  }

  void recordAnswer(long label, long nowNanos) {
    getState(label, nowNanos).answerCount++;
  }

  void recordRefusal(long label, long nowNanos) {
    getState(label, nowNanos).limitEndNanos = nowNanos + DURATION_NANOS;
  }

  private CellState getState(long label, long nowNanos) {
    long period = nowNanos / PERIOD_NANOS;
    if (nowNanos >= nextCleanupNanos) {
      nextCleanupNanos = nowNanos + 10 * DURATION_NANOS;
      statesByLabel
          .values()
          .removeIf(old -> (period - old.period) * PERIOD_NANOS > 2 * DURATION_NANOS);
    }
    CellState state = statesByLabel.computeIfAbsent(label, (long _) -> new CellState());
    if (state.period != period) {
      int exponent = (int) Math.max(state.period - period, Double.MIN_EXPONENT);
      state.queryCount = Math.scalb(state.queryCount, exponent);
      state.answerCount = Math.scalb(state.answerCount, exponent);
      state.period = period;
    }
    return state;
  }
}
