package dev.coppice.index.part;

import static dev.coppice.index.kernel.MatrixKernels.TILE_ROW_COUNT;

import dev.coppice.geometry.Distance;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.MatrixKernels;
import dev.coppice.index.kernel.PartKernels;
import dev.coppice.index.part.PartEncoder.EncodedPart;
import java.util.Arrays;
import java.util.List;

/**
 * Measures how far the rows of each part extend toward the centroid of each pivot. The pivots are
 * the first parts of a segment. In many dimensions that extent is a small fraction of the radius.
 *
 * <p>The word of a pivot and a part holds an offset and a slope, each as the high half of a
 * float32. If a query has the squared distances {@code P} from the pivot's centroid and {@code D}
 * from the part's, no row of the part is nearer than {@code (D - P + offset) * slope}.
 *
 * <p>No half-space separates a pivot from the outliers around it, but an empty ball does. Such a
 * word has the slope 0 and the radius of that ball as its offset, and the bound is {@code offset -
 * sqrt(P)}.
 */
public final class SupportTable {
  /** The offset is negative infinity. */
  public static final int NO_BOUND = packWord(Double.NEGATIVE_INFINITY, 1);

  /** Each pivot costs the build a dot product per row. */
  private static final int MAX_PIVOT_COUNT = 256;

  /** Limits the table to 8 bytes per row. */
  private static final int MAX_WORDS_PER_ROW = 2;

  /** With lengths between this and its inverse, no float32 product overflows. */
  private static final double MAX_LENGTH = 0x1p50;

  /**
   * The float32 maxima over the rows of one part, by pivot. All vectors are relative to the part's
   * centroid.
   *
   * @param maxDots of the product of a row and the pivot
   * @param maxProximities of that product less half the row's squared norm, which is highest for
   *     the row nearest to the pivot
   */
  private record Extents(float[] maxDots, float[] maxProximities) {}

  private SupportTable() {}

  /** Returns the length of the result of {@link #computeWords}. */
  public static int getWordCount(List<EncodedPart> parts) {
    return getPivotCount(parts) * parts.size();
  }

  private static int getPivotCount(List<EncodedPart> parts) {
    int partCount = parts.size();
    if (partCount < 2) {
      return 0;
    }
    int rowCount = parts.stream().mapToInt(part -> part.rows().length).sum();
    return Math.min(Math.min(partCount, MAX_PIVOT_COUNT), MAX_WORDS_PER_ROW * rowCount / partCount);
  }

  /** Returns the words by pivot and part. {@code source} has the rows of one part after another. */
  public static int[] computeWords(VectorSource source, List<EncodedPart> parts) {
    int partCount = parts.size();
    int pivotCount = getPivotCount(parts);
    List<float[]> pivots =
        parts.stream().limit(pivotCount).map(part -> part.model().featureMap().centroid()).toList();
    int[] words = new int[pivotCount * partCount];
    int firstRow = 0;
    for (int part = 0; part < partCount; part++) {
      Extents extents = measureExtents(source, firstRow, parts.get(part), pivots);
      firstRow += parts.get(part).rows().length;
      for (int pivot = 0; pivot < pivotCount; pivot++) {
        words[pivot * partCount + part] =
            computeWord(
                parts.get(part).model(),
                parts.get(pivot).model(),
                extents.maxDots()[pivot],
                extents.maxProximities()[pivot]);
      }
    }
    return words;
  }

  private static Extents measureExtents(
      VectorSource source, int firstRow, EncodedPart part, List<float[]> pivots) {
    float[] centroid = part.model().featureMap().centroid();
    int dimension = centroid.length;
    int stride = Matrices.padColumnCount(pivots.size());
    float[] columns = new float[dimension * stride];
    for (int pivot = 0; pivot < pivots.size(); pivot++) {
      float[] pivotCentroid = pivots.get(pivot);
      for (int index = 0; index < dimension; index++) {
        columns[index * stride + pivot] = pivotCentroid[index] - centroid[index];
      }
    }
    float[] vector = new float[dimension];
    float[] tile = new float[TILE_ROW_COUNT * dimension];
    float[] dots = new float[TILE_ROW_COUNT * stride];
    float[] maxDots = new float[dots.length];
    float[] maxProximities = new float[dots.length];
    Arrays.fill(maxProximities, Float.NEGATIVE_INFINITY);
    float[] halfSquaredNorms = new float[dots.length];
    int rowCount = part.rows().length;
    for (int first = 0; first < rowCount; first += TILE_ROW_COUNT) {
      for (int position = 0; position < TILE_ROW_COUNT; position++) {
        source.copyVector(firstRow + Math.min(first + position, rowCount - 1), vector, 0);
        for (int index = 0; index < dimension; index++) {
          vector[index] -= centroid[index];
        }
        System.arraycopy(vector, 0, tile, position * dimension, dimension);
        Arrays.fill(
            halfSquaredNorms,
            position * stride,
            (position + 1) * stride,
            Matrices.computeSquaredNorm(vector, 0, dimension) / 2);
      }
      MatrixKernels.combineTile(tile, 0, dimension, columns, stride, dots);
      for (int index = 0; index < dots.length; index++) {
        maxDots[index] = Math.max(maxDots[index], dots[index]);
        maxProximities[index] =
            Math.max(maxProximities[index], dots[index] - halfSquaredNorms[index]);
      }
    }
    for (int index = stride; index < dots.length; index++) {
      maxDots[index % stride] = Math.max(maxDots[index % stride], maxDots[index]);
      maxProximities[index % stride] =
          Math.max(maxProximities[index % stride], maxProximities[index]);
    }
    return new Extents(maxDots, maxProximities);
  }

  private static int computeWord(
      PartModel model, PartModel pivotModel, float maxDot, float maxProximity) {
    float[] pivot = pivotModel.featureMap().centroid();
    double squaredSeparation =
        Distance.computeSquaredDistance(pivot, model.featureMap().centroid());
    double separation = Math.sqrt(squaredSeparation);
    if (separation < 1 / MAX_LENGTH || separation > MAX_LENGTH || model.radius() > MAX_LENGTH) {
      return NO_BOUND;
    }
    double relativeError = FloatKernels.getRelativeError(pivot.length);
    double dotError = relativeError * model.radius() * separation + Float.MIN_NORMAL;
    double normError = relativeError * model.radius() * model.radius() + Float.MIN_NORMAL;
    double minSquaredSeparation = squaredSeparation * (1 - 0x1p-30);
    double emptyRadius =
        Math.sqrt(Math.max(0, minSquaredSeparation - 2 * (maxProximity + dotError + normError)));
    if (maxDot > squaredSeparation && emptyRadius > pivotModel.radius() / 2) {
      return roundDown(emptyRadius);
    }
    return packWord(
        minSquaredSeparation - 2 * (maxDot + dotError), (1 - 0x1p-30) / (2 * separation));
  }

  private static int packWord(double offset, double slope) {
    return roundDown(offset) | roundDown(slope) >>> Short.SIZE;
  }

  /** Returns the bits of a float32 that is at most {@code value} and whose low half is 0. */
  private static int roundDown(double value) {
    int bits = Float.floatToIntBits(Math.nextDown((float) value));
    // Dropping bits rounds toward 0, so the magnitude of a negative value is raised first.
    return (bits < 0 ? bits + ~PartKernels.HIGH_HALF_MASK : bits) & PartKernels.HIGH_HALF_MASK;
  }
}
