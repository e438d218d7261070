package dev.coppice.server.runtime;

import dev.coppice.protocol.status.NodeStats;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets, which can be added across nodes. Not thread-safe. */
public final class LatencyHistogram {
  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.of(1, 2, 5, 10, 15, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
          .map(millis -> millis * 1_000_000)
          .toArray();

  private final long[] counts = new long[UPPER_BOUNDS_NANOS.length + 1];
  private long sumNanos;

  public void recordDuration(long durationNanos) {
    int index = 0;
    while (index < UPPER_BOUNDS_NANOS.length && durationNanos > UPPER_BOUNDS_NANOS[index]) {
      index++;
    }
    counts[index]++;
    sumNanos += durationNanos;
  }

  public NodeStats.Histogram createSnapshot(String name) {
    return new NodeStats.Histogram(name, UPPER_BOUNDS_NANOS.clone(), counts.clone(), sumNanos);
  }
}
