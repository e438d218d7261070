package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One byte per component for {@link #ROW_COUNT} rows. The codes need no training, so they filter
 * rows that are in no segment yet, at a quarter of the memory traffic. See journal/scan-proof.md.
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

  private final float[] center;

  /** The word of the components from {@code 4 * index} on is at {@code index * ROW_COUNT + row}. */
  private final int[] words;

  /** Code units per unit of a component, or 0 if the rows are too large to encode. */
  private final float scale;

  /** Encodes the row-major {@code rows}. */
  public ByteCodes(float[] rows, int dimension) {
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

  /** Returns the length of the scratch array of {@link #findCandidates}. */
  public static int getPaddedDimension(int dimension) {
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

  /**
   * Returns a bit for each row, which is set if the row may lie within the radius.
   *
   * @param scratch {@link #getPaddedDimension} elements, of which the padding is zero
   */
  public long findCandidates(float[] query, double squaredRadius, float[] scratch) {
    if (scale == 0) {
      return -1;
    }
    for (int index = 0; index < center.length; index++) {
      scratch[index] = (query[index] - center[index]) * scale;
    }
    double radius =
        Math.sqrt(squaredRadius) * scale * (1 + 0x1p-20)
            + Math.sqrt(center.length) * MAX_COMPONENT_ERROR;
    return estimateRows(
        scratch, words, FloatKernels.getMaxEstimate(radius * radius, scratch.length));
  }

  /** Returns the rows whose float32 squared distance in code units is within the limit. */
  static long estimateRows(float[] scaledQuery, int[] words, float maxEstimate) {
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
      mask |= sums0.compare(LE, maxEstimate).toLong() << row;
      mask |= sums1.compare(LE, maxEstimate).toLong() << (row + LANES);
      mask |= sums2.compare(LE, maxEstimate).toLong() << (row + 2 * LANES);
      mask |= sums3.compare(LE, maxEstimate).toLong() << (row + 3 * LANES);
    }
    return mask;
  }
}
