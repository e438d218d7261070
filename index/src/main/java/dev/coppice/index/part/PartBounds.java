package dev.coppice.index.part;

import dev.coppice.index.kernel.PartKernels;
import java.util.Arrays;
import java.util.List;

/**
 * Bounds the distance from a query to the rows of each part of one segment, from its distances to
 * the centroids alone. Each part has a ball, and a half-space for each pivot ({@link
 * SupportTable}). Immutable.
 */
public final class PartBounds {
  private final int partCount;
  private final float[] centroids;
  private final float[] radii;

  /** By pivot and part, with padded rows. Without a table it has one row that bounds nothing. */
  private final int[] supports;

  private final int pivotCount;

  /** Creates the bounds from the words of a {@link SupportTable}, which may be empty. */
  public PartBounds(List<PartModel> models, int dimension, int[] supportWords) {
    partCount = models.size();
    centroids = new float[partCount * dimension];
    radii = new float[PartKernels.padCount(partCount)];
    for (int part = 0; part < partCount; part++) {
      PartModel model = models.get(part);
      System.arraycopy(model.featureMap().centroid(), 0, centroids, part * dimension, dimension);
      radii[part] = Math.nextUp((float) model.radius());
    }
    int storedPivotCount = supportWords.length / Math.max(1, partCount);
    if (storedPivotCount > partCount || storedPivotCount * partCount != supportWords.length) {
      throw new IllegalArgumentException(
          "a support table of length=%d does not fit partCount=%d"
              .formatted(supportWords.length, partCount));
    }
    pivotCount = Math.max(1, storedPivotCount);
    supports = new int[pivotCount * radii.length];
    Arrays.fill(supports, SupportTable.NO_BOUND);
    for (int pivot = 0; pivot < storedPivotCount; pivot++) {
      System.arraycopy(supportWords, pivot * partCount, supports, pivot * radii.length, partCount);
    }
  }

  /** Returns the limit that the bound of a part does not exceed if it has a row in the ball. */
  public static float getMaxBound(double squaredRadius) {
    return (float) (Math.sqrt(squaredRadius) * (1 + 0x1p-20) + Float.MIN_NORMAL);
  }

  /**
   * Writes each part's float32 squared centroid distance and its bound, from {@code offset} on. It
   * overwrites {@link PartKernels#padCount} bounds.
   *
   * @return the lowest of those distances
   */
  public float computeBounds(float[] query, float[] centroidDistances, float[] bounds, int offset) {
    if (partCount == 0) {
      return Float.POSITIVE_INFINITY;
    }
    int pivot =
        PartKernels.estimateRowDistances(
            query, centroids, 0, pivotCount, centroidDistances, offset);
    float pivotDistance = centroidDistances[offset + pivot];
    float minDistance = pivotDistance;
    if (pivotCount < partCount) {
      int nearest =
          PartKernels.estimateRowDistances(
              query, centroids, pivotCount, partCount, centroidDistances, offset);
      minDistance = Math.min(minDistance, centroidDistances[offset + nearest]);
    }
    PartKernels.estimateBounds(
        centroidDistances,
        offset,
        query.length,
        radii,
        supports,
        pivot * radii.length,
        pivotDistance,
        bounds);
    return minDistance;
  }
}
