package dev.coppice.bench.oracle;

import dev.coppice.bench.data.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.LongStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the rows within the radius of each answer by comparing every row with every query, on all
 * cores. A block of rows is transposed once and stays in the L1 cache while all queries pass over
 * it. Float32 sums only filter; float64 decides.
 */
final class BallScanner {
  /** Receives matches from many threads. */
  interface Visitor {
    /** Returns false if the answer needs no more matches. */
    boolean visitMatch(int answerIndex, long row, double squaredDistance);
  }

  private static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();
  private static final int BLOCK_ROW_COUNT = 4 * LANE_COUNT;
  private static final int DIMENSIONS_PER_CUTOFF_TEST = 16;

  private final Rows rows;
  private final Visitor visitor;
  private final float[][] queries;
  private final double[] squaredRadii;
  private final float[] cutoffs;
  private final AtomicIntegerArray finishedFlags;

  private BallScanner(Rows rows, List<Answer> answers, Visitor visitor) {
    this.rows = rows;
    this.visitor = visitor;
    queries = answers.stream().map(Answer::query).toArray(float[][]::new);
    squaredRadii = answers.stream().mapToDouble(Answer::getSquaredRadius).toArray();
    finishedFlags = new AtomicIntegerArray(queries.length);
    cutoffs = new float[queries.length];
    // A term passes through at most dimension + 3 roundings of relative size 2^-24; the factor
    // allows twice that. MIN_NORMAL exceeds every underflow error. A sum overflows only if it
    // exceeds every finite cutoff, and an infinite cutoff rejects nothing.
    double factor = 1 + (rows.dimension() + 3) * 0x1p-23;
    for (int index = 0; index < cutoffs.length; index++) {
      cutoffs[index] = Math.nextUp((float) (squaredRadii[index] * factor + Float.MIN_NORMAL));
    }
  }

  static void scanRows(Rows rows, List<Answer> answers, Visitor visitor) {
    if (!answers.isEmpty()) {
      LongStream.range(0, Math.ceilDiv(rows.count(), BLOCK_ROW_COUNT))
          .parallel()
          .forEach(new BallScanner(rows, answers, visitor)::scanBlock);
    }
  }

  /** Returns the squared L2 distance, summed in float64 in dimension order. */
  static double computeSquaredDistance(float[] query, float[] vector) {
    double sum = 0;
    for (int index = 0; index < query.length; index++) {
      double difference = (double) query[index] - (double) vector[index];
      sum += difference * difference;
    }
    return sum;
  }

  private void scanBlock(long blockIndex) {
    long firstRow = blockIndex * BLOCK_ROW_COUNT;
    float[][] vectors = new float[(int) Math.min(BLOCK_ROW_COUNT, rows.count() - firstRow)][];
    Arrays.setAll(vectors, index -> rows.readRow(firstRow + index));
    float[] columns = new float[BLOCK_ROW_COUNT * rows.dimension()];
    for (int index = 0; index < vectors.length; index++) {
      for (int column = 0; column < rows.dimension(); column++) {
        columns[column * BLOCK_ROW_COUNT + index] = vectors[index][column];
      }
    }
    float[] sums = new float[BLOCK_ROW_COUNT];
    for (int answerIndex = 0; answerIndex < queries.length; answerIndex++) {
      if (finishedFlags.getOpaque(answerIndex) == 0
          && filterBlock(columns, queries[answerIndex], cutoffs[answerIndex], sums)) {
        confirmMatches(answerIndex, firstRow, vectors, sums);
      }
    }
  }

  private void confirmMatches(int answerIndex, long firstRow, float[][] vectors, float[] sums) {
    for (int index = 0; index < vectors.length; index++) {
      if (sums[index] <= cutoffs[answerIndex]) {
        double squaredDistance = computeSquaredDistance(queries[answerIndex], vectors[index]);
        if (squaredDistance <= squaredRadii[answerIndex]
            && !visitor.visitMatch(answerIndex, firstRow + index, squaredDistance)) {
          finishedFlags.set(answerIndex, 1);
          return;
        }
      }
    }
  }

  /**
   * Returns whether any row may be within {@code cutoff}; if so, {@code sums} has the distances.
   */
  private static boolean filterBlock(float[] columns, float[] query, float cutoff, float[] sums) {
    FloatVector sum0 = FloatVector.zero(SPECIES);
    FloatVector sum1 = sum0;
    FloatVector sum2 = sum0;
    FloatVector sum3 = sum0;
    for (int first = 0; first < query.length; first += DIMENSIONS_PER_CUTOFF_TEST) {
      int end = Math.min(query.length, first + DIMENSIONS_PER_CUTOFF_TEST);
      for (int column = first; column < end; column++) {
        FloatVector component = FloatVector.broadcast(SPECIES, query[column]);
        int offset = column * BLOCK_ROW_COUNT;
        FloatVector difference0 = component.sub(FloatVector.fromArray(SPECIES, columns, offset));
        FloatVector difference1 =
            component.sub(FloatVector.fromArray(SPECIES, columns, offset + LANE_COUNT));
        FloatVector difference2 =
            component.sub(FloatVector.fromArray(SPECIES, columns, offset + 2 * LANE_COUNT));
        FloatVector difference3 =
            component.sub(FloatVector.fromArray(SPECIES, columns, offset + 3 * LANE_COUNT));
        sum0 = difference0.fma(difference0, sum0);
        sum1 = difference1.fma(difference1, sum1);
        sum2 = difference2.fma(difference2, sum2);
        sum3 = difference3.fma(difference3, sum3);
      }
      if (!sum0.compare(VectorOperators.LE, cutoff)
          .or(sum1.compare(VectorOperators.LE, cutoff))
          .or(sum2.compare(VectorOperators.LE, cutoff))
          .or(sum3.compare(VectorOperators.LE, cutoff))
          .anyTrue()) {
        return false;
      }
    }
    sum0.intoArray(sums, 0);
    sum1.intoArray(sums, LANE_COUNT);
    sum2.intoArray(sums, 2 * LANE_COUNT);
    sum3.intoArray(sums, 3 * LANE_COUNT);
    return true;
  }
}
