package dev.coppice.cli.estimate;

import dev.coppice.geometry.Distance;
import it.unimi.dsi.fastutil.doubles.DoubleComparators;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.Arrays;

/**
 * What one query would meet in the full data.
 *
 * @param radius the distance of its k-th neighbor
 * @param scannedCount the vectors that the index cannot exclude without scoring them
 */
record QueryBall(float[] query, Range radius, Range scannedCount) {
  /** The fewest sampled neighbors from which the local dimension is estimated. */
  private static final int MIN_NEIGHBOR_COUNT = 10;

  /** The local dimension at the scale of the full data may differ from that in the sample. */
  private static final double DIMENSION_ERROR = 1.15;

  /** The index scores about as many vectors as lie within this multiple of the radius. */
  private static final Range SCANNED_RADIUS_FACTOR = new Range(1.75, 2.25, 2.5);

  /** Extrapolates from the query's distances to all points of {@code sample}. */
  static QueryBall predict(Sample sample, float[] query, long pointCount) {
    double[] distances =
        sample.points().stream()
            .mapToDouble(point -> Math.sqrt(Distance.computeSquaredDistance(query, point)))
            .toArray();
    double growth = (double) pointCount / distances.length;
    Range radius = predictRadius(distances, sample.k() / growth);
    Range scannedCount =
        radius
            .combine(SCANNED_RADIUS_FACTOR, (length, factor) -> length * factor)
            .map(limit -> growth * Arrays.stream(distances).filter(each -> each <= limit).count())
            .map(count -> Math.max(count, sample.k()));
    return new QueryBall(query, radius, scannedCount);
  }

  /**
   * Returns the radius that holds {@code rank} sampled points, which may be far less than one. Near
   * a query that number grows with a power of the radius, the local dimension, whose inverse is the
   * mean logarithm of the ratios of the nearest distances (Hill's estimator).
   */
  private static Range predictRadius(double[] distances, double rank) {
    int neighborCount = Math.max(MIN_NEIGHBOR_COUNT, (int) Math.ceil(rank));
    var nearest = new DoubleHeapPriorityQueue(DoubleComparators.OPPOSITE_COMPARATOR);
    for (double distance : distances) {
      if (nearest.size() < neighborCount) {
        nearest.enqueue(distance);
      } else if (distance < nearest.firstDouble()) {
        nearest.dequeueDouble();
        nearest.enqueue(distance);
      }
    }
    double farthest = nearest.dequeueDouble();
    double logSum = 0;
    int termCount = 0;
    // A point that equals the query says nothing about the dimension.
    while (!nearest.isEmpty() && nearest.firstDouble() > 0) {
      logSum += Math.log(farthest / nearest.dequeueDouble());
      termCount++;
    }
    double inverseDimension = termCount == 0 ? 0 : logSum / termCount;
    return new Range(1, 1, 1)
        .widen(DIMENSION_ERROR)
        .map(factor -> farthest * Math.pow(rank / neighborCount, inverseDimension / factor));
  }
}
