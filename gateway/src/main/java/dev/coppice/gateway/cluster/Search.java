package dev.coppice.gateway.cluster;

import dev.coppice.client.Query;
import dev.coppice.client.QueryOptions;
import dev.coppice.protocol.message.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One decoded search: around {@code vector}, or around the point {@code id} if that is null. */
public record Search(
    float @Nullable [] vector,
    long id,
    int k,
    boolean allowPartial,
    @Nullable Duration timeout,
    double maxDistance,
    QueryOptions options) {
  public static final int DEFAULT_K = 20;

  public int getComponentCount() {
    return vector == null ? 0 : vector.length;
  }

  Query createQuery(float[] queryVector) {
    return new Query(queryVector, k, allowPartial, timeout, maxDistance, options);
  }

  /** Throws {@code INVALID_ARGUMENT} unless the search is valid for {@code dimension}. */
  public void checkArguments(int dimension) {
    Limits.checkSearch(vector == null ? new float[dimension] : vector, k, dimension);
    Limits.checkMaxDistance(maxDistance);
    Limits.checkMaxCellCount(options.maxCellCount(), allowPartial);
    if (timeout != null) {
      Limits.checkTimeout(timeout.toMillis());
    }
  }
}
