package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One byte per component for {@link #ROW_COUNT} rows. The codes need no training, so they filter
 * buffered rows, outliers and centroids, at a quarter of the memory traffic.
 *
 * <p>A word holds four components of one row. The code of its component {@code j} is the integer
 * {@code word << 8 * j}, of which the lower bytes are a known fraction.
 */
public final class ByteCodes {
  public static final int ROW_COUNT = Long.SIZE;

  private static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_PREFERRED.length() > ROW_COUNT / 4
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
  private static final int LANES = FLOATS.length();

  /** Distant rows are excluded after a part of their words, which saves reading the rest. */
  private static final int WORDS_PER_TEST = 4;

  /** The value of one unit in the top byte of a code. */
  private static final int STEP = 1 << 24;

  /** Leaves room in the top byte for the fraction. */
  private static final double MAX_CODE = 126.0 * STEP;

  /** Half a step, and the float32 rounding of the code and of the scaled query. */
  private static final double MAX_COMPONENT_ERROR = STEP / 2.0 + 0x1p11;

  /** Within this magnitude and its inverse, neither the scale nor a difference overflows. */
  private static final float MAX_MAGNITUDE = 0x1p60f;

  /** The buffers of one thread for queries of one dimension. */
  public static final class Scratch {
    /** The padding stays zero. */
    final float[] scaledQuery;

    final float[] estimates = new float[ROW_COUNT];

    /** Creates the buffers. */
    public Scratch(int dimension) {
      scaledQuery = new float[getPaddedDimension(dimension)];
    }
  }

  private final float[] center;

  /** The word of the components from {@code 4 * index} on is at {@code index * ROW_COUNT + row}. */
  private final int[] words;

  /** Code units per unit of a component, or 0 if the rows are too large to encode. */
  private final float scale;

  /** Encodes up to {@link #ROW_COUNT} row-major vectors. Copies of the last one fill the group. */
  public ByteCodes(float[] vectors, int dimension) {
    float[] rows = Arrays.copyOf(vectors, ROW_COUNT * dimension);
    for (int offset = vectors.length; offset < rows.length; offset += dimension) {
      System.arraycopy(vectors, vectors.length - dimension, rows, offset, dimension);
    }
    center = new float[dimension];
    float[] minima = new float[dimension];
    float[] maxima = new float[dimension];
    System.arraycopy(rows, 0, minima, 0, dimension);
    System.arraycopy(rows, 0, maxima, 0, dimension);
    float[] vector = new float[dimension];
    for (int row = 1; row < ROW_COUNT; row++) {
      System.arraycopy(rows, row * dimension, vector, 0, dimension);
      for (int index = 0; index < dimension; index++) {
        minima[index] = Math.min(minima[index], vector[index]);
        maxima[index] = Math.max(maxima[index], vector[index]);
      }
    }
    double maxDeviation = 1 / MAX_MAGNITUDE;
    float magnitude = 0;
    for (int index = 0; index < dimension; index++) {
      center[index] = minima[index] / 2 + maxima[index] / 2;
      double middle = center[index];
      maxDeviation =
          Math.max(maxDeviation, Math.max(maxima[index] - middle, middle - minima[index]));
      magnitude = Math.max(magnitude, Math.max(maxima[index], -minima[index]));
    }
    scale = magnitude > MAX_MAGNITUDE ? 0 : (float) (MAX_CODE / maxDeviation);
    words = new int[getPaddedDimension(dimension) / Integer.BYTES * ROW_COUNT];
    for (int index = dimension - 1; index >= 0; index--) {
      encodeComponent(rows, index);
    }
  }

  static int getPaddedDimension(int dimension) {
    return Math.ceilDiv(dimension, Integer.BYTES) * Integer.BYTES;
  }

  /** Requires that the later components of the same words are encoded. */
  private void encodeComponent(float[] rows, int index) {
    int shift = Byte.SIZE * (index % Integer.BYTES);
    int firstWord = index / Integer.BYTES * ROW_COUNT;
    double middle = center[index];
    for (int row = 0; row < ROW_COUNT; row++) {
      int word = words[firstWord + row];
      int code = (int) ((rows[row * center.length + index] - middle) * scale);
      int topByte = (code - (word << shift) + STEP / 2) & -STEP;
      words[firstWord + row] = word | topByte >>> shift;
    }
  }

  /** Returns a bit for each row, which is set if the row may lie within the radius. */
  public long findCandidates(float[] query, double squaredRadius, Scratch scratch) {
    if (scale == 0) {
      return -1;
    }
    scaleQuery(query, scratch.scaledQuery);
    double radius = Math.sqrt(squaredRadius) * scale * (1 + 0x1p-20) + getMaxCodeError();
    return estimateRows(
        scratch, words, FloatKernels.getMaxEstimate(radius * radius, scratch.scaledQuery.length));
  }

  /** Returns the most that the codes can add to the distance of a row. It may be infinite. */
  public double getMaxError() {
    return getMaxCodeError() / scale;
  }

  /**
   * Writes a lower bound on the squared distance of each of the first {@code count} rows to {@code
   * target}, from {@code offset} on. {@link #getMaxError} must be finite.
   */
  public void computeLowerBounds(
      float[] query, Scratch scratch, float[] target, int offset, int count) {
    scaleQuery(query, scratch.scaledQuery);
    estimateRows(scratch, words, Float.POSITIVE_INFINITY);
    double relativeError = FloatKernels.getRelativeError(scratch.scaledQuery.length);
    estimateLowerBounds(
        scratch.estimates,
        (float) (1 - relativeError - 0x1p-20),
        (float) (getMaxCodeError() * (1 + 0x1p-20)),
        (float) ((1 - 0x1p-19) / scale));
    System.arraycopy(scratch.estimates, 0, target, offset, count);
  }

  /** Converts squared distances in code units to lower bounds in real units, in place. */
  static void estimateLowerBounds(float[] estimates, float factor, float codeError, float unit) {
    for (int row = 0; row < ROW_COUNT; row += LANES) {
      FloatVector distances =
          FloatVector.fromArray(FLOATS, estimates, row)
              .min(Float.MAX_VALUE)
              .mul(factor)
              .sqrt()
              .sub(codeError)
              .max(0)
              .mul(unit);
      distances.mul(distances).intoArray(estimates, row);
    }
  }

  private double getMaxCodeError() {
    return Math.sqrt(center.length) * MAX_COMPONENT_ERROR;
  }

  private void scaleQuery(float[] query, float[] scaledQuery) {
    for (int index = 0; index < center.length; index++) {
      scaledQuery[index] = (query[index] - center[index]) * scale;
    }
  }

  /**
   * Returns the rows whose float32 squared distance in code units is within the limit, and leaves
   * their distances in {@code scratch}.
   */
  static long estimateRows(Scratch scratch, int[] words, float maxEstimate) {
    float[] scaledQuery = scratch.scaledQuery;
    long mask = 0;
    for (int row = 0; row < ROW_COUNT; row += 4 * LANES) {
      FloatVector sums0 = FloatVector.zero(FLOATS);
      FloatVector sums1 = sums0;
      FloatVector sums2 = sums0;
      FloatVector sums3 = sums0;
      for (int group = 0; group < scaledQuery.length / Integer.BYTES; group++) {
        int offset = group * ROW_COUNT + row;
        IntVector words0 = IntVector.fromArray(INTS, words, offset);
        IntVector words1 = IntVector.fromArray(INTS, words, offset + LANES);
        IntVector words2 = IntVector.fromArray(INTS, words, offset + 2 * LANES);
        IntVector words3 = IntVector.fromArray(INTS, words, offset + 3 * LANES);
        for (int index = 0; index < Integer.BYTES; index++) {
          FloatVector component =
              FloatVector.broadcast(FLOATS, scaledQuery[group * Integer.BYTES + index]);
          FloatVector difference = component.sub(words0.convert(I2F, 0));
          sums0 = difference.mul(difference).add(sums0);
          difference = component.sub(words1.convert(I2F, 0));
          sums1 = difference.mul(difference).add(sums1);
          difference = component.sub(words2.convert(I2F, 0));
          sums2 = difference.mul(difference).add(sums2);
          difference = component.sub(words3.convert(I2F, 0));
          sums3 = difference.mul(difference).add(sums3);
          words0 = words0.lanewise(LSHL, Byte.SIZE);
          words1 = words1.lanewise(LSHL, Byte.SIZE);
          words2 = words2.lanewise(LSHL, Byte.SIZE);
          words3 = words3.lanewise(LSHL, Byte.SIZE);
        }
        if (group % WORDS_PER_TEST == WORDS_PER_TEST - 1
            && !sums0.min(sums1).min(sums2.min(sums3)).compare(LE, maxEstimate).anyTrue()) {
          break;
        }
      }
      sums0.intoArray(scratch.estimates, row);
      sums1.intoArray(scratch.estimates, row + LANES);
      sums2.intoArray(scratch.estimates, row + 2 * LANES);
      sums3.intoArray(scratch.estimates, row + 3 * LANES);
      mask |= sums0.compare(LE, maxEstimate).toLong() << row;
      mask |= sums1.compare(LE, maxEstimate).toLong() << (row + LANES);
      mask |= sums2.compare(LE, maxEstimate).toLong() << (row + 2 * LANES);
      mask |= sums3.compare(LE, maxEstimate).toLong() << (row + 3 * LANES);
    }
    return mask;
  }
}
