package dev.coppice.backup;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Overlaps blocking requests, each of which may take a round trip to S3. */
final class Requests {
  private static final int MAX_CONCURRENCY = 16;

  private Requests() {}

  /** Returns the result for each item, in their order, or throws the first failure. */
  static <T, R> List<R> runAll(Collection<T> items, Function<T, R> request) {
    return items.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, request)).toList();
  }
}
