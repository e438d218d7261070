package dev.coppice.index.part.scoring;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.PartKernels;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.SupportTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the distance from a query to the rows of each part of one segment, from its distances to
 * the centroids alone. Each part has a ball, and a half-space for each pivot ({@link
 * SupportTable}). Immutable.
 */
public final class PartBounds {
  /** For fewer centroids, encoding the query costs more than the bytes that codes save. */
  private static final int MIN_CODED_PART_COUNT = 24;

  /** Codes with more error than this fraction of the median radius would weaken the bounds. */
  private static final double MAX_RELATIVE_CODE_ERROR = 0.125;

  private final int partCount;
  private final float[] centroids;
  private final float[] radii;

  /** Null unless codes are precise enough. */
  private final @Nullable CenterCodes centroidCodes;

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
    centroidCodes = encodeCentroids(dimension);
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
   * Writes each part's approximate squared centroid distance and its bound, from {@code offset} on.
   * It overwrites {@link CenterCodes#padCount} elements of both arrays.
   *
   * @return the lowest of those distances
   */
  public float computeBounds(
      float[] query,
      CenterCodes.Scratch scratch,
      float[] centroidDistances,
      float[] bounds,
      int offset) {
    if (partCount == 0) {
      return Float.POSITIVE_INFINITY;
    }
    if (centroidCodes != null
        && centroidCodes.tryComputeLowerBounds(query, scratch, centroidDistances, offset)) {
      for (int index = offset; index < offset + partCount; index++) {
        centroidDistances[index] *= centroidDistances[index];
      }
    } else {
      PartKernels.estimateRowDistances(query, centroids, 0, partCount, centroidDistances, offset);
    }
    int pivot = findMinimum(centroidDistances, offset, offset + pivotCount) - offset;
    float pivotDistance =
        FloatKernels.estimateSquaredDistance(query, centroids, pivot * query.length);
    PartKernels.estimateBounds(
        centroidDistances,
        offset,
        query.length,
        radii,
        supports,
        pivot * radii.length,
        pivotDistance,
        bounds);
    return pivotCount == partCount
        ? centroidDistances[offset + pivot]
        : centroidDistances[findMinimum(centroidDistances, offset, offset + partCount)];
  }

  /** Returns the index of the lowest of the non-negative {@code values[from..to)}. */
  private static int findMinimum(float[] values, int from, int to) {
    return PartKernels.findNearest(values, values, from, to, Float.POSITIVE_INFINITY);
  }

  private @Nullable CenterCodes encodeCentroids(int dimension) {
    if (partCount < MIN_CODED_PART_COUNT) {
      return null;
    }
    var codes = new CenterCodes(centroids, dimension);
    float[] sortedRadii = Arrays.copyOf(radii, partCount);
    Arrays.sort(sortedRadii);
    return codes.getMaxError() < MAX_RELATIVE_CODE_ERROR * sortedRadii[sortedRadii.length / 2]
        ? codes
        : null;
  }
}
