package dev.coppice.server.membership;

import java.util.HashMap;
import java.util.Map;

/**
 * Turns monotonic counts into rates per second. A key that an interval does not update is dropped.
 */
final class RateTable {
  private record Sample(long count, double rate) {}

  private Map<Object, Sample> previous = Map.of();
  private Map<Object, Sample> current = new HashMap<>();
  private double intervalSeconds = 1;

  void startInterval(double seconds) {
    intervalSeconds = seconds;
    previous = current;
    current = new HashMap<>();
  }

  /** Records the count at the end of the interval, and returns its rate. */
  double update(Object key, long count) {
    Sample last = previous.get(key);
    double rate = last == null ? 0 : Math.max(0, count - last.count()) / intervalSeconds;
    current.put(key, new Sample(count, rate));
    return rate;
  }

  double getRate(Object key) {
    Sample sample = current.get(key);
    return sample == null ? 0 : sample.rate();
  }
}
