package dev.coppice.geometry.routing;

/**
 * The balls of one group whose centers are nearest to the query. Every other ball of the group is
 * bounded by its bisectors with them.
 */
final class BallPivots {
  private static final int MAX_COUNT = 4;

  // By pivot, nearest first.
  private final int[] balls = new int[MAX_COUNT];
  private final double[] estimates = new double[MAX_COUNT];

  private final double[] exteriorDistances = new double[MAX_COUNT];
  private final int dimension;

  /** Allocated on first use, since the tree of an empty collection has no balls. */
  private final float[][] centers = new float[MAX_COUNT][0];

  private int count;

  /** The pivots whose centers and distances are set. Most balls need only the first. */
  private int preparedCount;

  BallPivots(int dimension) {
    this.dimension = dimension;
  }

  /** Selects the pivots among the candidates from {@code start} to {@code end}. */
  void select(int[] candidateBalls, double[] candidateEstimates, int start, int end) {
    count = 0;
    preparedCount = 0;
    for (int index = start; index < end; index++) {
      double estimate = candidateEstimates[index];
      if (count < MAX_COUNT || estimate < estimates[MAX_COUNT - 1]) {
        count = Math.min(count + 1, MAX_COUNT);
        int position = count - 1;
        for (; position > 0 && estimate < estimates[position - 1]; position--) {
          balls[position] = balls[position - 1];
          estimates[position] = estimates[position - 1];
        }
        balls[position] = candidateBalls[index];
        estimates[position] = estimate;
      }
    }
  }

  /** Replaces the approximate estimates that {@link #select} has used. */
  void refineEstimates(BallChain chain, float[] query) {
    for (int pivot = 0; pivot < count; pivot++) {
      estimates[pivot] = chain.estimateSquaredDistance(balls[pivot], query);
    }
  }

  /**
   * Bounds the distance from the query to the vectors of {@code ball}. It stops tightening the
   * bound once that exceeds {@code limit}.
   */
  double computeLowerBound(BallChain chain, int ball, double estimate, double limit) {
    double squaredDistance = chain.computeLowerBound(estimate);
    double radius = chain.getRadius(ball);
    double bound = Bounds.computeDistanceToBall(Math.sqrt(squaredDistance), radius);
    for (int pivot = 0; pivot < count && bound <= limit; pivot++) {
      if (pivot == preparedCount) {
        preparePivot(chain, preparedCount++);
      }
      if (estimates[pivot] < estimate) {
        double separation =
            Math.sqrt(chain.computeUpperBound(chain.estimateSquaredDistance(ball, centers[pivot])));
        double bisectorBound =
            computeBisectorBound(chain, pivot, squaredDistance, radius, separation);
        bound = bisectorBound > bound ? bisectorBound : bound;
      }
    }
    return bound;
  }

  private void preparePivot(BallChain chain, int pivot) {
    if (centers[pivot].length == 0) {
      centers[pivot] = new float[dimension];
    }
    chain.copyCenter(balls[pivot], centers[pivot]);

    exteriorDistances[pivot] = chain.computeDistanceToExterior(balls[pivot], estimates[pivot]);
  }

  /**
   * A vector of another ball that is nearer to the pivot's center is outside the pivot's ball. That
   * is impossible unless the other ball is larger, and then it is beyond the hyperplane in which
   * the two spheres meet.
   */
  private double computeBisectorBound(
      BallChain chain, int pivot, double squaredDistance, double radius, double separation) {
    double pivotRadius = chain.getRadius(balls[pivot]);
    double pivotDistance = chain.computeUpperBound(estimates[pivot]);
    double bound = Bounds.computeDistanceToHalfSpace(squaredDistance, pivotDistance, separation);
    if (bound <= exteriorDistances[pivot] || radius <= pivotRadius) {
      return bound;
    }
    double offset = Bounds.computeRadicalOffset(radius, pivotRadius);
    return Math.max(
        exteriorDistances[pivot],
        Bounds.computeDistanceToHalfSpace(squaredDistance - offset, pivotDistance, separation));
  }
}
