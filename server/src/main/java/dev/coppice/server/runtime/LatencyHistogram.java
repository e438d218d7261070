package dev.coppice.server.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.status.NodeStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * Counts durations in fixed buckets, which can be added across nodes. Each thread has its own;
 * reading one includes its children.
 */
public final class LatencyHistogram {
  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.of(1, 2, 5, 10, 15, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
          .map(millis -> millis * 1_000_000)
          .toArray();

  private final long[] counts = new long[UPPER_BOUNDS_NANOS.length + 1];
  private final Histogram intervalMicros = new Histogram(2);
  private final List<LatencyHistogram> children = new ArrayList<>();
  private long sumNanos;

  void addChild(LatencyHistogram child) {
    children.add(child);
  }

  public synchronized void recordDuration(long durationNanos) {
    int index = 0;
    while (index < UPPER_BOUNDS_NANOS.length && durationNanos > UPPER_BOUNDS_NANOS[index]) {
      index++;
    }
    counts[index]++;
    sumNanos += durationNanos;
    intervalMicros.recordValue(NANOSECONDS.toMicros(durationNanos));
  }

  /** Returns the 50th and 99th percentile in milliseconds since the previous call. */
  public synchronized double[] takePercentiles() {
    children.forEach(child -> child.moveTo(this));
    double[] percentiles = {
      intervalMicros.getValueAtPercentile(50) / 1e3, intervalMicros.getValueAtPercentile(99) / 1e3
    };
    intervalMicros.reset();
    return percentiles;
  }

  private synchronized void moveTo(LatencyHistogram parent) {
    Arrays.setAll(parent.counts, index -> parent.counts[index] + counts[index]);
    parent.sumNanos += sumNanos;
    parent.intervalMicros.add(intervalMicros);
    Arrays.fill(counts, 0);
    sumNanos = 0;
    intervalMicros.reset();
  }

  public synchronized NodeStats.Histogram createSnapshot(String name) {
    children.forEach(child -> child.moveTo(this));
    return new NodeStats.Histogram(name, UPPER_BOUNDS_NANOS.clone(), counts.clone(), sumNanos);
  }
}
