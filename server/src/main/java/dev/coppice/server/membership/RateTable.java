package dev.coppice.server.membership;

import java.util.HashMap;
import java.util.Map;

/**
 * Turns monotonic counts into rates per second. A key that an interval does not update is dropped.
 */
final class RateTable {
  private Map<Object, Long> previousCounts = Map.of();
  private Map<Object, Long> currentCounts = new HashMap<>();
  private double intervalSeconds = 1;

  void startInterval(double seconds) {
    intervalSeconds = seconds;
    previousCounts = currentCounts;
    currentCounts = new HashMap<>();
  }

  /** Records the count at the end of the interval, and returns its rate. */
  double update(Object key, long count) {
    currentCounts.put(key, count);
    return Math.max(0, count - previousCounts.getOrDefault(key, count)) / intervalSeconds;
  }
}
