package dev.coppice.protocol.status;

import java.util.List;
import java.util.SortedMap;

/** The searches and writes that failed for their callers in the 2 s from {@code timeMillis} on. */
public record FailureCount(long timeMillis, long count) {
  public static List<FailureCount> createList(SortedMap<Long, Long> countsByTimeMillis) {
    return countsByTimeMillis.entrySet().stream()
        .map(entry -> new FailureCount(entry.getKey(), entry.getValue()))
        .toList();
  }
}
