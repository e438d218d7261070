package dev.coppice.server.idshard;

import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Dates the versions of one replica of an ID shard. It has a sample for each recent batch that
 * changed a point, and fewer for older ones.
 */
final class VersionHistory {
  /** The writes up to {@code version} had started by {@code nanos}, and are in no later entry. */
  record Sample(long version, long nanos, long logIndex) {}

  private static final int SAMPLE_BYTES = 48;
  private static final int MIN_SAMPLE_COUNT = 16;

  /** All shards together take at most this fraction of the write memory. */
  private static final int MEMORY_DIVISOR = 16;

  /** In increasing order of version. */
  private final List<Sample> samples = new ArrayList<>();

  private final long maxSampleCount;

  VersionHistory(NodeContext context) {
    long maxBytes =
        context.tuning().writeMemoryBytes() / MEMORY_DIVISOR / context.getSettings().shardCount();
    maxSampleCount = Math.max(MIN_SAMPLE_COUNT, maxBytes / SAMPLE_BYTES);
  }

  void addSample(Sample sample) {
    if (!samples.isEmpty() && sample.version() <= samples.getLast().version()) {
      return;
    }
    if (samples.size() >= maxSampleCount) {
      // Every second sample of the older half remains.
      int keptCount = samples.size() / 4;
      for (int index = 0; index < keptCount; index++) {
        samples.set(index, samples.get(2 * index));
      }
      samples.subList(keptCount, 2 * keptCount).clear();
    }
    samples.add(sample);
  }

  /** Returns the earliest sample that covers {@code version}, if any. */
  @Nullable Sample findSample(long version) {
    int found =
        Collections.binarySearch(
            samples, new Sample(version, 0, 0), Comparator.comparingLong(Sample::version));
    int index = found >= 0 ? found : -found - 1;
    return index < samples.size() ? samples.get(index) : null;
  }
}
