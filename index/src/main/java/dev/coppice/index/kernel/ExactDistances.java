package dev.coppice.index.kernel;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.F2D;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Computes {@link dev.coppice.geometry.Distance} for a group of rows, bit for bit. Only the sum has
 * an order, so the squares come from vector instructions, and the additions of the rows overlap.
 */
public final class ExactDistances {
  /** The number of rows in a group. */
  public static final int GROUP_SIZE = 4;

  private static final VectorSpecies<Double> DOUBLES = ScoreKernels.INTS.withLanes(double.class);
  private static final VectorSpecies<Float> FLOATS =
      VectorSpecies.of(float.class, VectorShape.forBitSize(DOUBLES.vectorBitSize() / 2));

  /** By row of the group and then by component. */
  private final double[][] squares;

  private final double[] sums = new double[GROUP_SIZE];

  /** Creates the buffers for one dimension. */
  public ExactDistances(int dimension) {
    squares = new double[GROUP_SIZE][dimension];
  }

  /** Makes a verified row of a file the row {@code index} of the group. */
  public void setRow(int index, float[] query, CheckedRows rows, int row) {
    computeSquares(query, rows.vectors, (long) row * query.length * Float.BYTES, squares[index]);
  }

  /** Makes {@code vector} the row {@code index} of the group. */
  public void setRow(int index, float[] query, float[] vector) {
    double[] target = squares[index];
    for (int component = 0; component < query.length; component++) {
      double difference = (double) query[component] - vector[component];
      target[component] = difference * difference;
    }
  }

  private static void computeSquares(
      float[] query, MemorySegment vectors, long offset, double[] target) {
    int vectorEnd = FLOATS.loopBound(query.length);
    int component = 0;
    // Not a counted loop: C2 would split that in three, which costs more than it saves here.
    for (; (component ^ vectorEnd) != 0; component += FLOATS.length()) {
      FloatVector stored =
          FloatVector.fromMemorySegment(
              FLOATS, vectors, offset + (long) component * Float.BYTES, LITTLE_ENDIAN);
      var differences =
          ((DoubleVector)
                  FloatVector.fromArray(FLOATS, query, component).convertShape(F2D, DOUBLES, 0))
              .sub(stored.convertShape(F2D, DOUBLES, 0));
      differences.mul(differences).intoArray(target, component);
    }
    for (; component < query.length; component++) {
      int bits = vectors.get(CheckedChunks.INT, offset + (long) component * Float.BYTES);
      double difference = (double) query[component] - Float.intBitsToFloat(bits);
      target[component] = difference * difference;
    }
  }

  /**
   * Returns the squared distance of each row of the group, in an array that the next call reuses.
   */
  public double[] computeSquaredDistances() {
    double[] squares0 = squares[0];
    double[] squares1 = squares[1];
    double[] squares2 = squares[2];
    double[] squares3 = squares[3];
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int component = 0; component < squares0.length; component++) {
      sum0 += squares0[component];
      sum1 += squares1[component];
      sum2 += squares2[component];
      sum3 += squares3[component];
    }
    sums[0] = sum0;
    sums[1] = sum1;
    sums[2] = sum2;
    sums[3] = sum3;
    return sums;
  }
}
