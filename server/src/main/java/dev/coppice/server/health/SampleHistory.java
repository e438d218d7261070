package dev.coppice.server.health;

import dev.coppice.protocol.status.ClusterStatus.Sample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Five minutes of traffic. Each entry has the means and the maxima of its interval's samples. */
final class SampleHistory {
  private static final long INTERVAL_MILLIS = 2000;
  private static final int MAX_ENTRY_COUNT = 150;

  private final Deque<Sample> entries = new ArrayDeque<>();
  private final List<Sample> intervalSamples = new ArrayList<>();

  void addSample(Sample sample) {
    intervalSamples.add(sample);
    if (entries.isEmpty()
        || Math.abs(sample.timeMillis() - entries.getLast().timeMillis()) >= INTERVAL_MILLIS) {
      entries.addLast(
          new Sample(
              sample.timeMillis(),
              computeMean(Sample::queryRate),
              computeMean(Sample::writeRate),
              computeMean(Sample::shedRate),
              computeMean(Sample::failedRate),
              computeMean(Sample::meanP50Millis),
              computeMax(Sample::maxP99Millis),
              computeMean(Sample::meanUtilization),
              computeMax(Sample::maxUtilization)));
      intervalSamples.clear();
    }
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeFirst();
    }
  }

  List<Sample> toList() {
    return List.copyOf(entries);
  }

  private double computeMean(ToDoubleFunction<Sample> getValue) {
    return intervalSamples.stream().mapToDouble(getValue).average().orElseThrow();
  }

  private double computeMax(ToDoubleFunction<Sample> getValue) {
    return intervalSamples.stream().mapToDouble(getValue).max().orElseThrow();
  }
}
