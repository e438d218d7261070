package dev.coppice.server.write.order;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Values by increasing key, in bounded memory. It has all recent ones, and fewer of the older. */
final class ThinnedHistory<T> {
  record Sample<T>(long key, T value) {}

  private static final int MIN_SAMPLE_COUNT = 16;

  private final List<Sample<T>> samples = new ArrayList<>();
  private final LongSupplier maxSampleCount;

  ThinnedHistory(LongSupplier maxSampleCount) {
    this.maxSampleCount = maxSampleCount;
  }

  /** Does nothing unless {@code key} is higher than every other. */
  void addSample(long key, T value) {
    if (!samples.isEmpty() && key <= samples.getLast().key()) {
      return;
    }
    if (samples.size() >= Math.max(MIN_SAMPLE_COUNT, maxSampleCount.getAsLong())) {
      // Every second sample of the older half remains.
      int keptCount = samples.size() / 4;
      for (int index = 0; index < keptCount; index++) {
        samples.set(index, samples.get(2 * index));
      }
      samples.subList(keptCount, 2 * keptCount).clear();
    }
    samples.add(new Sample<>(key, value));
  }

  @Nullable Sample<T> getLastSample() {
    return samples.isEmpty() ? null : samples.getLast();
  }

  void removeLastSample() {
    samples.removeLast();
  }

  /** Returns the sample with the highest key up to {@code key}, if any. */
  @Nullable Sample<T> findFloor(long key) {
    int found = findIndex(key);
    int index = found >= 0 ? found : -found - 2;
    return index >= 0 ? samples.get(index) : null;
  }

  /** Returns the sample with the lowest key from {@code key} on, if any. */
  @Nullable Sample<T> findCeiling(long key) {
    int found = findIndex(key);
    int index = found >= 0 ? found : -found - 1;
    return index < samples.size() ? samples.get(index) : null;
  }

  private int findIndex(long key) {
    return Collections.<Sample<?>>binarySearch(
        samples, new Sample<>(key, ""), Comparator.comparingLong(Sample::key));
  }
}
