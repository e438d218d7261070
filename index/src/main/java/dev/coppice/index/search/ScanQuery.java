package dev.coppice.index.search;

import dev.coppice.geometry.NeighborPosition;
import dev.coppice.payload.Condition;
import dev.coppice.payload.PayloadSelection;
import org.jspecify.annotations.Nullable;

/**
 * Everything that decides which rows of a snapshot one scan returns.
 *
 * @param vector has finite components, and is not copied
 * @param k the most neighbors to return
 * @param squaredRadius rows beyond this closed ball are not returned; may be infinite
 * @param filter null for all rows
 * @param after only the rows that follow this position are returned
 * @param payloadSelection null for a result without payloads
 */
public record ScanQuery(
    float[] vector,
    int k,
    double squaredRadius,
    @Nullable Condition filter,
    NeighborPosition after,
    @Nullable PayloadSelection payloadSelection) {
  /** Validates {@code k} and {@code squaredRadius}. */
  public ScanQuery {
    if (k < 1) {
      throw new IllegalArgumentException("k=%d must be positive".formatted(k));
    }
    if (!(squaredRadius >= 0)) {
      throw new IllegalArgumentException(
          "squaredRadius=%s must not be negative or NaN".formatted(squaredRadius));
    }
  }

  /** Creates a query for all rows, without payloads. */
  public ScanQuery(float[] vector, int k, double squaredRadius) {
    this(vector, k, squaredRadius, null, NeighborPosition.START, null);
  }

  /** Creates a query with an infinite radius. */
  public ScanQuery(float[] vector, int k) {
    this(vector, k, Double.POSITIVE_INFINITY);
  }
}
