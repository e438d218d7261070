package dev.coppice.bench.load;

import dev.coppice.bench.data.Points;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.geometry.Distance;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A linearizable service that applies each request after a delay, with an optional defect. */
final class InMemoryService implements PointService {
  enum Behavior {
    CORRECT,
    /** Reports an unknown outcome for each write, and applies only those to even ids. */
    UNKNOWN_OUTCOMES,
    IGNORES_DELETES,
    OMITS_NEAREST
  }

  private final Map<Long, float[]> points = new HashMap<>();
  private final Behavior behavior;
  private long requestCount;

  InMemoryService(Points base, Behavior behavior) {
    this.behavior = behavior;
    for (long row = 0; row < base.getCount(); row++) {
      points.put(base.getId(row), base.vectors().readRow(row));
    }
  }

  @Override
  public CompletableFuture<SearchResult> search(Query query) {
    return submitRequest(
        () -> {
          List<Neighbor> neighbors =
              points.entrySet().stream()
                  .map(
                      point ->
                          new Neighbor(
                              point.getKey(),
                              Distance.computeSquaredDistance(query.vector(), point.getValue())))
                  .sorted(
                      Comparator.comparingDouble(Neighbor::squaredDistance)
                          .thenComparingLong(Neighbor::id))
                  .skip(behavior == Behavior.OMITS_NEAREST ? 1 : 0)
                  .limit(query.k())
                  .toList();
          return new SearchResult.Exact(neighbors, new SearchResult.Stats(2, 1, points.size()));
        });
  }

  @Override
  public CompletableFuture<Void> write(long id, float[] vector) {
    return submitRequest(
        () -> {
          boolean isIgnored =
              (behavior == Behavior.IGNORES_DELETES && vector == null)
                  || (behavior == Behavior.UNKNOWN_OUTCOMES && id % 2 == 1);
          if (!isIgnored) {
            points.compute(id, (_, _) -> vector);
          }
          if (behavior == Behavior.UNKNOWN_OUTCOMES) {
            throw new CoppiceException(ErrorCode.OUTCOME_UNKNOWN, "injected");
          }
          return null;
        });
  }

  @Override
  public CompletableFuture<Optional<float[]>> get(long id) {
    return submitRequest(() -> Optional.ofNullable(points.get(id)));
  }

  /** Varies the delay, so that concurrent requests are reordered. */
  private synchronized <T> CompletableFuture<T> submitRequest(Supplier<T> request) {
    return CompletableFuture.supplyAsync(
        () -> {
          synchronized (this) {
            return request.get();
          }
        },
        CompletableFuture.delayedExecutor(requestCount++ % 7, TimeUnit.MILLISECONDS));
  }
}
