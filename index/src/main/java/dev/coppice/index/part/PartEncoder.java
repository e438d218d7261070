package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.Arrays;

/** Builds the model, codes and boxes of parts, one at a time, reusing its buffers. */
public final class PartEncoder {
  /** One encoded part. {@code rows} lists its source rows in the order of the codes. */
  public record EncodedPart(PartModel model, int[] rows, short[] boxes, short[] codes) {}

  private final VectorSource source;
  private final int dimension;
  private final float[] vector;
  private final float[] scratch;

  /** The vectors of the current part, then the normalized vectors, row-major. */
  private final float[] matrix;

  private final float[] projectedFeatures;

  /** Creates an encoder for parts of at most {@code maxRowCount} rows of {@code source}. */
  public PartEncoder(VectorSource source, int dimension, int maxRowCount) {
    this.source = source;
    this.dimension = dimension;
    vector = new float[dimension];
    scratch = new float[dimension];
    matrix = new float[maxRowCount * dimension];
    projectedFeatures =
        new float[maxRowCount * (Math.min(dimension, PrincipalAxes.MAX_AXIS_COUNT) + 1)];
  }

  /** Encodes the given rows, of which there must be at least one. */
  public EncodedPart encodePart(int[] rows) {
    int rowCount = rows.length;
    float[] centroid = new float[dimension];
    double scale = loadRows(rows, centroid);
    double radius = normalizeRows(rowCount, centroid, scale) / scale;
    CodePlanner.Plan plan = CodePlanner.createPlan(matrix, rowCount, dimension);

    float meanResidual = plan.axes().length == 0 ? 0 : projectRows(rowCount, plan.axes());
    var featureMap = new FeatureMap(centroid, scale, plan.axes(), meanResidual);
    FeatureTable table =
        FeatureTable.create(
            plan.axes().length == 0 ? matrix : projectedFeatures,
            rowCount,
            featureMap.getFeatureCount());

    var boxBuilder = new BoxBuilder(table, plan.layout());
    int[] order = boxBuilder.orderRows();
    var quantizer = new Quantizer(table, plan.layout());
    Codebook codebook = quantizer.encodeRows(order);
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
    return new EncodedPart(model, orderedRows, boxBuilder.encodeBoxes(order), quantizer.getWords());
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

  /** Computes the features as {@link FeatureMap} defines them, and returns the mean residual. */
  private float projectRows(int rowCount, float[] axes) {
    int axisCount = axes.length / dimension;
    int featureCount = axisCount + 1;
    float[] columns = Matrices.transpose(axes, axisCount, dimension);
    float[] coordinates = new float[Matrices.padColumnCount(axisCount)];
    double residualSum = 0;
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(matrix, row * dimension, vector, 0, dimension);
      FloatKernels.combineRows(columns, dimension, coordinates.length, vector, 0, coordinates, 0);
      System.arraycopy(coordinates, 0, projectedFeatures, row * featureCount, axisCount);
      float residual = FeatureMap.computeResidual(axes, vector, dimension, coordinates, scratch);
      projectedFeatures[row * featureCount + axisCount] = residual;
      residualSum += residual;
    }
    float meanResidual = (float) (residualSum / rowCount);
    for (int row = 0; row < rowCount; row++) {
      projectedFeatures[row * featureCount + axisCount] -= meanResidual;
    }
    return meanResidual;
  }
}
