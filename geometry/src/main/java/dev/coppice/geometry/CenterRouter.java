package dev.coppice.geometry;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Routes through a {@link Division.NearestCenter} node and prunes by bisectors. */
final class CenterRouter implements Router {
  /** A child is bounded by its bisectors with this many of the centers nearest to the query. */
  private static final int BISECTOR_COUNT = 4;

  /** Limits the cache of distances between centers to 8 MiB per node. */
  private static final int MAX_CACHED_SEPARATION_COUNT = 1 << 20;

  private final float[] centers;
  private final CenterTable table;
  private final TreeEntry[] children;
  private final double[] squaredDistances;
  private final double[] lowerBounds;
  private final int[] candidates;
  private final double[] @Nullable [] cachedSeparations;
  private long queryNumber;
  private int nearestIndex;

  CenterRouter(int dimension, Division.NearestCenter division, TreeEntry[] children) {
    this.children = children;
    centers = division.centers();
    table = new CenterTable(dimension, centers);
    squaredDistances = new double[children.length];
    lowerBounds = new double[children.length];
    candidates = new int[children.length];
    cachedSeparations =
        new double[Math.min(children.length, MAX_CACHED_SEPARATION_COUNT / children.length)][];
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    if (queryNumber != traversal.getQueryNumber()) {
      queryNumber = traversal.getQueryNumber();
      table.computeSquaredDistances(traversal.getQuery(), squaredDistances);
      nearestIndex = CenterTable.findMinimumIndex(squaredDistances);
    }
    return children[nearestIndex];
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    TreeEntry nearestChild = findChild(traversal);
    int candidateCount = selectByTriangleInequality(radius, lowerBound);
    int pivot = nearestIndex;
    for (int round = 0; round < BISECTOR_COUNT && candidateCount > 0; round++) {
      candidateCount = selectByBisector(pivot, candidateCount, radius, traversal.getQuery().length);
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

  private int selectByTriangleInequality(double radius, double lowerBound) {
    double limit = Bounds.roundUp(Math.sqrt(squaredDistances[nearestIndex]) + 2 * radius);
    double squaredLimit = limit * limit;
    int candidateCount = 0;
    for (int child = 0; child < children.length; child++) {
      if (squaredDistances[child] <= squaredLimit && child != nearestIndex) {
        candidates[candidateCount++] = child;
        lowerBounds[child] = lowerBound;
      }
    }
    return candidateCount;
  }

  private int selectByBisector(int pivot, int candidateCount, double radius, int dimension) {
    double[] separations = getSeparations(pivot, dimension);
    int keptCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int child = candidates[index];
      double bound =
          Bounds.computeDistanceToHalfSpace(
              squaredDistances[child], squaredDistances[pivot], separations[child]);
      if (bound <= radius) {
        lowerBounds[child] = Math.max(lowerBounds[child], bound);
        candidates[keptCount++] = child;
      }
    }
    return keptCount;
  }

  /** Returns the nearest candidate that is farther from the query than {@code pivot}, or -1. */
  private int findNextNearestCandidate(int pivot, int candidateCount) {
    int next = -1;
    for (int index = 0; index < candidateCount; index++) {
      int child = candidates[index];
      if (squaredDistances[child] > squaredDistances[pivot]
          && (next < 0 || squaredDistances[child] < squaredDistances[next])) {
        next = child;
      }
    }
    return next;
  }

  /** Returns the distances from center {@code pivot} to all centers. */
  private double[] getSeparations(int pivot, int dimension) {
    boolean isCacheable = pivot < cachedSeparations.length;
    double[] separations = isCacheable ? cachedSeparations[pivot] : null;
    if (separations == null) {
      separations = new double[children.length];
      table.computeSquaredDistances(
          Arrays.copyOfRange(centers, pivot * dimension, (pivot + 1) * dimension), separations);
      for (int child = 0; child < separations.length; child++) {
        separations[child] = Math.sqrt(separations[child]);
      }
      if (isCacheable) {
        cachedSeparations[pivot] = separations;
      }
    }
    return separations;
  }
}
