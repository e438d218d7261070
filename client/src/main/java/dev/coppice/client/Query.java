package dev.coppice.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A search for the {@code k} points nearest to {@code vector}.
 *
 * @param vector not copied: leave it unchanged until the search completes
 * @param allowPartial whether an unavailable cell gives a partial result instead of an error
 * @param timeout overrides the client's timeout
 */
public record Query(float[] vector, int k, boolean allowPartial, @Nullable Duration timeout) {
  public static Query create(float[] vector, int k) {
    return new Query(vector, k, false, null);
  }

  public Query withPartialAllowed() {
    return new Query(vector, k, true, timeout);
  }

  public Query withTimeout(Duration newTimeout) {
    return new Query(vector, k, allowPartial, newTimeout);
  }
}
