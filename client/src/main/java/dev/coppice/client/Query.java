package dev.coppice.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A search for the {@code k} points nearest to {@code vector}.
 *
 * @param vector not copied: leave it unchanged until the search completes
 * @param allowPartial whether an unavailable cell gives a partial result instead of an error
 * @param timeout overrides the client's timeout
 * @param maxDistance the greatest Euclidean distance of a neighbor, or infinity
 */
public record Query(
    float[] vector, int k, boolean allowPartial, @Nullable Duration timeout, double maxDistance) {
  public Query(float[] vector, int k, boolean allowPartial, @Nullable Duration timeout) {
    this(vector, k, allowPartial, timeout, Double.POSITIVE_INFINITY);
  }

  public static Query create(float[] vector, int k) {
    return new Query(vector, k, false, null);
  }

  public Query withPartialAllowed() {
    return new Query(vector, k, true, timeout, maxDistance);
  }

  public Query withTimeout(Duration newTimeout) {
    return new Query(vector, k, allowPartial, newTimeout, maxDistance);
  }

  /** Returns a search that has fewer than {@code k} neighbors if fewer lie within the distance. */
  public Query withMaxDistance(double newMaxDistance) {
    return new Query(vector, k, allowPartial, timeout, newMaxDistance);
  }
}
