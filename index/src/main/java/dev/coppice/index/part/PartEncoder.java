package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Builds the model, codes and boxes of parts, one at a time, reusing its buffers. */
public final class PartEncoder {
  /**
   * One encoded part.
   *
   * @param rows its source rows, in the order of the codes
   * @param lookupCodes null if the part has no axes
   */
  public record EncodedPart(
      PartModel model,
      int[] rows,
      short[] boxes,
      short[] codes,
      @Nullable LookupCodes lookupCodes) {}

  /** A row is an outlier if its residual exceeds both this multiple of the mean and the minimum. */
  private static final float OUTLIER_FACTOR = 4;

  private static final float MIN_OUTLIER_RESIDUAL = 0.125f;

  private final VectorSource source;
  private final int dimension;
  private final int maxRowCount;
  private final float[] vector;
  private final float[] scratch;

  /** The vectors of the current part, then the normalized vectors, row-major. */
  private final float[] matrix;

  // Allocated on first use: a part without axes needs no projection, and one with few needs few
  // columns.
  private float[] projectedFeatures = FloatArrays.EMPTY_ARRAY;
  private final float[][] columns;

  private PartEncoder(VectorSource source, int dimension, int maxRowCount) {
    this.source = source;
    this.dimension = dimension;
    vector = new float[dimension];
    scratch = new float[dimension];
    matrix = new float[maxRowCount * dimension];
    this.maxRowCount = maxRowCount;
    columns = new float[dimension + 1][0];
  }

  /**
   * Divides the first {@code rowCount} rows of {@code source} into parts and encodes them, largest
   * first. The rows of a part that {@link PartModel#hasIdenticalRows} are in ascending order of
   * unsigned id.
   *
   * @param checkCancellation runs between the steps, and may throw to end them
   */
  public static List<EncodedPart> encodeRows(
      VectorSource source,
      IntToLongFunction getId,
      int rowCount,
      int dimension,
      Runnable checkCancellation) {
    int maxRowCount = Math.min(rowCount, Partitioner.getMaxPartRowCount(dimension));
    var encoder = new PartEncoder(source, dimension, maxRowCount);
    List<EncodedPart> parts = new ArrayList<>();
    var duplicates = DuplicateGroups.find(source, rowCount, dimension);
    duplicates.groups().forEach(group -> parts.add(encoder.encodePart(group, null)));
    int[] rows = duplicates.otherRows();
    for (int round = 0; rows.length > 0; round++) {
      var outliers = new IntArrayList();
      for (int[] group :
          Partitioner.partitionRows(source, rows, dimension, round, outliers, checkCancellation)) {
        checkCancellation.run();
        parts.add(encoder.encodePart(group, round == 0 ? outliers : null));
      }
      rows = outliers.toIntArray();
    }
    for (EncodedPart part : parts) {
      // Identical rows have identical codes, so they may be reordered after encoding.
      if (part.model().hasIdenticalRows()) {
        IntArrays.quickSort(
            part.rows(),
            (first, second) ->
                Long.compareUnsigned(getId.applyAsLong(first), getId.applyAsLong(second)));
      }
    }
    parts.sort(Comparator.comparingInt(part -> -part.rows().length));
    return parts;
  }

  /** Encodes a group, less any rows that it moves to {@code outliers}. */
  private EncodedPart encodePart(int[] rows, @Nullable IntArrayList outliers) {
    float[] centroid = new float[dimension];
    double scale = loadRows(rows, centroid);
    double radius = normalizeRows(rows.length, centroid, scale) / scale;
    CodePlanner.Plan plan = CodePlanner.createPlan(matrix, rows.length, dimension);

    int rowCount = rows.length;
    float meanResidual = 0;
    if (plan.axes().length > 0) {
      int featureCount = plan.features().length;
      projectRows(rowCount, plan.axes());
      if (outliers != null) {
        rowCount = removeOutliers(rows, featureCount, outliers);
      }
      meanResidual = computeMeanResidual(rowCount, featureCount);
      for (int row = 1; row <= rowCount; row++) {
        projectedFeatures[row * featureCount - 1] -= meanResidual;
      }
    }
    var featureMap = FeatureMap.create(centroid, scale, plan.axes(), meanResidual);
    FeatureTable table =
        FeatureTable.create(
            plan.axes().length == 0 ? matrix : projectedFeatures,
            rowCount,
            featureMap.getFeatureCount());

    var boxBuilder = new BoxBuilder(table, plan.features());
    int[] order = boxBuilder.orderRows();
    for (int feature = 0; feature < table.featureCount(); feature++) {
      columns[feature] = FloatArrays.ensureCapacity(columns[feature], maxRowCount);
    }
    table.copyColumns(order, columns);
    var quantizer = new Quantizer(table, columns, plan.stages());
    Codebook codebook = quantizer.encodeRows();
    var model =
        new PartModel(
            rowCount,
            radius,
            meanResidual * meanResidual,
            featureMap,
            codebook,
            boxBuilder.getGrid());
    int[] orderedRows = new int[rowCount];
    Arrays.setAll(orderedRows, position -> rows[order[position]]);
    return new EncodedPart(
        model,
        orderedRows,
        boxBuilder.encodeBoxes(columns),
        quantizer.getWords(),
        plan.axes().length == 0 ? null : new LookupEncoder(table, columns).encodeRows());
  }

  /** Fills the matrix and {@code centroid}, and returns the scale of the part. */
  private double loadRows(int[] rows, float[] centroid) {
    double[] sums = new double[dimension];
    float[] minima = new float[dimension];
    source.copyVector(rows[0], minima, 0);
    float[] maxima = minima.clone();
    for (int index = 0; index < rows.length; index++) {
      source.copyVector(rows[index], vector, 0);
      System.arraycopy(vector, 0, matrix, index * dimension, dimension);
      FeatureTable.extendRange(vector, minima, maxima);
      for (int column = 0; column < dimension; column++) {
        sums[column] += vector[column];
      }
    }
    double maxDeviation = Float.MIN_VALUE;
    for (int column = 0; column < dimension; column++) {
      centroid[column] = (float) (sums[column] / rows.length);
      double mean = centroid[column];
      maxDeviation = Math.max(maxDeviation, Math.max(maxima[column] - mean, mean - minima[column]));
    }
    return Math.scalb(1.0, -Math.getExponent(maxDeviation));
  }

  /** Normalizes the matrix and returns an upper bound, at least 1, on the norms of its rows. */
  private double normalizeRows(int rowCount, float[] centroid, double scale) {
    float maxSquaredNorm = 1;
    for (int offset = 0; offset < rowCount * dimension; offset += dimension) {
      System.arraycopy(matrix, offset, vector, 0, dimension);
      FeatureMap.normalize(vector, centroid, scale, vector);
      System.arraycopy(vector, 0, matrix, offset, dimension);
      maxSquaredNorm = Math.max(maxSquaredNorm, Matrices.computeSquaredNorm(vector, 0, dimension));
    }
    return Math.sqrt(maxSquaredNorm * (1 + FloatKernels.getRelativeError(dimension)));
  }

  /** Computes the features as {@link FeatureMap} defines them, with a mean residual of 0. */
  private void projectRows(int rowCount, float[] axes) {
    int axisCount = axes.length / dimension;
    int featureCount = axisCount + 1;
    projectedFeatures = FloatArrays.grow(projectedFeatures, maxRowCount * featureCount, 0);
    float[] axisColumns = Matrices.transpose(axes, axisCount, dimension);
    float[] coordinates = new float[Matrices.padColumnCount(axisCount)];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(matrix, row * dimension, vector, 0, dimension);
      FloatKernels.combineRows(
          axisColumns, dimension, coordinates.length, vector, 0, coordinates, 0);
      System.arraycopy(coordinates, 0, projectedFeatures, row * featureCount, axisCount);
      projectedFeatures[row * featureCount + axisCount] = computeResidual(axes, coordinates);
    }
  }

  /** Returns the norm of {@code vector} less its projection, given its coordinates. */
  private float computeResidual(float[] axes, float[] coordinates) {
    FloatKernels.combineRows(axes, axes.length / dimension, dimension, coordinates, 0, scratch, 0);
    for (int column = 0; column < dimension; column++) {
      scratch[column] -= vector[column];
    }
    return (float) Math.sqrt(Matrices.computeSquaredNorm(scratch, 0, dimension));
  }

  private float computeMeanResidual(int rowCount, int featureCount) {
    double sum = 0;
    for (int row = 1; row <= rowCount; row++) {
      sum += projectedFeatures[row * featureCount - 1];
    }
    return (float) (sum / rowCount);
  }

  /**
   * Moves rows far from the span of the axes to {@code outliers}, and returns the number left. The
   * range of the residual is what excludes the part for queries from other clusters.
   */
  private int removeOutliers(int[] rows, int featureCount, IntArrayList outliers) {
    float limit =
        Math.max(
            MIN_OUTLIER_RESIDUAL, OUTLIER_FACTOR * computeMeanResidual(rows.length, featureCount));
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      int offset = row * featureCount;
      if (projectedFeatures[offset + featureCount - 1] > limit) {
        outliers.add(rows[row]);
      } else {
        System.arraycopy(
            projectedFeatures, offset, projectedFeatures, count * featureCount, featureCount);
        rows[count++] = rows[row];
      }
    }
    return count;
  }
}
