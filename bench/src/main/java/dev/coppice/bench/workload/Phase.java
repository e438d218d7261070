package dev.coppice.bench.workload;

import dev.coppice.bench.data.Rows;

/**
 * A period of constant load. Queries go in row order and wrap around. Each write goes once, in row
 * order per id. Rates are per second.
 *
 * @param movesWrittenCell whether the benchmark makes the most written cell move, by a drain
 */
public record Phase(
    String name,
    double durationSeconds,
    double queryRate,
    Rows queries,
    double writeRate,
    Writes writes,
    boolean movesWrittenCell) {
  public Phase withQueryRate(double newQueryRate) {
    return new Phase(
        name, durationSeconds, newQueryRate, queries, writeRate, writes, movesWrittenCell);
  }

  /** Returns {@code durationSeconds}, or the time that the writes need if that is longer. */
  public double getRunSeconds() {
    return writes.count() == 0
        ? durationSeconds
        : Math.max(durationSeconds, writes.count() / writeRate);
  }
}
