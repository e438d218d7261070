package dev.coppice.geometry;

/** The one definition of distance. Every faster computation only filters. */
public final class Distance {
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
}
