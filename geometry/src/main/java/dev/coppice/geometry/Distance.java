package dev.coppice.geometry;

/** The one definition of distance. Every faster computation only filters. */
public final class Distance {
  /** The number of rows of {@link #computeSquaredDistances}. */
  public static final int GROUP_SIZE = 4;

  private Distance() {}

  /** Returns the squared L2 distance, summed in float64 in dimension order. */
  public static double computeSquaredDistance(float[] first, float[] second) {
    return computeSquaredDistance(first, second, 0);
  }

  /**
   * Returns the squared distance from {@code vector} to the row at {@code offset} of {@code rows}.
   */
  public static double computeSquaredDistance(float[] vector, float[] rows, int offset) {
    double sum = 0;
    for (int index = 0; index < vector.length; index++) {
      double difference = (double) vector[index] - rows[offset + index];
      sum += difference * difference;
    }
    return sum;
  }

  /**
   * Writes the squared distances from {@code vector} to the first {@link #GROUP_SIZE} row-major
   * {@code rows} to {@code target}. Each sum has the defined order, and their additions overlap.
   */
  public static void computeSquaredDistances(float[] vector, float[] rows, double[] target) {
    int dimension = vector.length;
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int index = 0; index < dimension; index++) {
      double component = vector[index];
      double difference0 = component - rows[index];
      double difference1 = component - rows[dimension + index];
      double difference2 = component - rows[2 * dimension + index];
      double difference3 = component - rows[3 * dimension + index];
      sum0 += difference0 * difference0;
      sum1 += difference1 * difference1;
      sum2 += difference2 * difference2;
      sum3 += difference3 * difference3;
    }
    target[0] = sum0;
    target[1] = sum1;
    target[2] = sum2;
    target[3] = sum3;
  }
}
