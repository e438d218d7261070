package dev.coppice.index;

/**
 * Everything that decides which rows of a snapshot one scan returns.
 *
 * @param vector has finite components, and is not copied
 * @param k the most neighbors to return
 * @param squaredRadius rows beyond this closed ball are not returned; may be infinite
 */
public record ScanQuery(float[] vector, int k, double squaredRadius) {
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

  /** Creates a query with an infinite radius. */
  public ScanQuery(float[] vector, int k) {
    this(vector, k, Double.POSITIVE_INFINITY);
  }
}
