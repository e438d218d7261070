package dev.coppice.server.health;

import dev.coppice.protocol.status.FailureCount;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The failed requests that clients have reported to this node in the last five minutes. Nodes keep
 * these counts themselves, because the directory is often unavailable while requests fail.
 */
final class FailureHistory {
  private static final long INTERVAL_MILLIS = 2000;
  private static final long RETENTION_MILLIS = 300_000;

  private final NavigableMap<Long, Long> countsByStartMillis = new TreeMap<>();

  void addFailures(long count, long ageMillis, long nowMillis) {
    long timeMillis = nowMillis - Math.clamp(ageMillis, 0, RETENTION_MILLIS);
    countsByStartMillis.merge(
        timeMillis - Math.floorMod(timeMillis, INTERVAL_MILLIS), count, Long::sum);
  }

  List<FailureCount> listCounts(long nowMillis) {
    countsByStartMillis.headMap(nowMillis - RETENTION_MILLIS).clear();
    return FailureCount.createList(countsByStartMillis);
  }
}
