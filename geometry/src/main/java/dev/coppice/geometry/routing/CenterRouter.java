package dev.coppice.geometry.routing;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;

/**
 * Routes through a {@link Division.NearestCenter} node and prunes by bisectors. Bounds come from
 * estimates, widened by their error; {@link Distance} decides which center is nearest.
 */
final class CenterRouter implements Router {
  /** A child is bounded by its bisectors with this many of the centers nearest to the query. */
  private static final int BISECTOR_COUNT = 4;

  /** One estimate by row costs about as much as this many in a scan of the table. */
  private static final int ROW_COST = 12;

  private final float[] centers;
  private final DistanceEstimator estimator;
  private final TreeEntry[] children;
  private final double[] estimates;
  private final double[] squaredSeparations;
  private final double[] lowerBounds;
  private final int[] candidates;
  private final float[] pivotCenter;
  private long queryNumber;
  private int nearestIndex;

  CenterRouter(int dimension, Division.NearestCenter division, TreeEntry[] children) {
    this.children = children;
    centers = division.centers();
    estimator = new CenterTable(dimension, centers).createEstimator();
    estimates = new double[children.length];
    squaredSeparations = new double[children.length];
    lowerBounds = new double[children.length];
    candidates = new int[children.length];
    pivotCenter = new float[dimension];
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    if (queryNumber != traversal.getQueryNumber()) {
      queryNumber = traversal.getQueryNumber();
      estimator.estimateSquaredDistances(traversal.getQuery(), estimates);
      nearestIndex = CenterTable.findMinimumIndex(estimates);
      if (estimator.getRelativeError() > 0) {
        resolveNearTies(traversal.getQuery());
      }
    }
    return children[nearestIndex];
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    TreeEntry nearestChild = findChild(traversal);
    int candidateCount = selectByTriangleInequality(radius, lowerBound);
    int pivot = nearestIndex;
    for (int round = 0; round < BISECTOR_COUNT && candidateCount > 0; round++) {
      candidateCount = selectByBisector(pivot, candidateCount, radius);
      // Only a center that is nearer to the query can bound a child.
      pivot = findNextNearestCandidate(pivot, candidateCount);
      if (pivot < 0 || candidateCount == 1) {
        break;
      }
    }
    for (int index = 0; index < candidateCount; index++) {
      traversal.push(children[candidates[index]], lowerBounds[candidates[index]]);
    }
    traversal.push(nearestChild, lowerBound);
  }

  /** Evaluates the predicate among the centers whose estimates could hide the nearest one. */
  private void resolveNearTies(float[] query) {
    double limit = estimates[nearestIndex] * (1 + 3 * estimator.getRelativeError());
    double minimum = Double.POSITIVE_INFINITY;
    for (int child = 0; child < estimates.length; child++) {
      if (estimates[child] <= limit) {
        double squaredDistance =
            Distance.computeSquaredDistance(query, centers, child * query.length);
        if (squaredDistance < minimum) {
          minimum = squaredDistance;
          nearestIndex = child;
        }
      }
    }
  }

  private int selectByTriangleInequality(double radius, double lowerBound) {
    double limit = Bounds.roundUp(Math.sqrt(estimates[nearestIndex]) + 2 * radius);
    double squaredLimit = limit * limit * (1 + 3 * estimator.getRelativeError());
    int candidateCount = 0;
    for (int child = 0; child < children.length; child++) {
      if (estimates[child] <= squaredLimit && child != nearestIndex) {
        candidates[candidateCount++] = child;
        lowerBounds[child] = lowerBound;
      }
    }
    return candidateCount;
  }

  private int selectByBisector(int pivot, int candidateCount, double radius) {
    estimateSeparations(pivot, candidateCount);
    double error = estimator.getRelativeError();
    double separationFactor = 1 + DistanceEstimator.computeRelativeError(pivotCenter.length);
    int keptCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int child = candidates[index];
      double bound =
          Bounds.computeDistanceToHalfSpace(
              estimates[child] * (1 - error),
              estimates[pivot] * (1 + error),
              Math.sqrt(squaredSeparations[child] * separationFactor));
      if (bound <= radius) {
        lowerBounds[child] = Math.max(lowerBounds[child], bound);
        candidates[keptCount++] = child;
      }
    }
    return keptCount;
  }

  /** Estimates the squared distances from center {@code pivot} to the candidates. */
  private void estimateSeparations(int pivot, int candidateCount) {
    int dimension = pivotCenter.length;
    System.arraycopy(centers, pivot * dimension, pivotCenter, 0, dimension);
    if (estimator.getRelativeError() > 0 && ROW_COST * candidateCount > children.length) {
      estimator.estimateSquaredDistances(pivotCenter, squaredSeparations);
      return;
    }
    for (int index = 0; index < candidateCount; index++) {
      int child = candidates[index];
      squaredSeparations[child] =
          DistanceEstimator.estimateSquaredDistance(pivotCenter, centers, child * dimension);
    }
  }

  /** Returns the nearest candidate that is farther from the query than {@code pivot}, or -1. */
  private int findNextNearestCandidate(int pivot, int candidateCount) {
    int next = -1;
    for (int index = 0; index < candidateCount; index++) {
      int child = candidates[index];
      if (estimates[child] > estimates[pivot] && (next < 0 || estimates[child] < estimates[next])) {
        next = child;
      }
    }
    return next;
  }
}
