package dev.coppice.bench.load;

import dev.coppice.bench.data.Rows;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.bench.workload.Writes;
import java.time.Duration;

/**
 * A period of constant load. Rates are per second, over all generators.
 *
 * @param timeout the deadline of a query, and the least latency that a failed request records
 * @param sampleCount the answers that this generator keeps for the oracle
 */
record Interval(
    double seconds,
    double queryRate,
    Rows queries,
    Duration timeout,
    int sampleCount,
    double writeRate,
    Writes writes,
    WriteListener listener) {
  /** Receives each completed write, on any thread. */
  interface WriteListener {
    void onWriteCompleted(long row, long startNanos, long endNanos, Outcome outcome);
  }

  long getDurationNanos() {
    return RunClock.toNanos(seconds);
  }
}
