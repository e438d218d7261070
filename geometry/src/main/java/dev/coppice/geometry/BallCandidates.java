package dev.coppice.geometry;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The balls of a {@link BallChain} that the current query may reach, in ascending order, with the
 * estimates of their squared distances. One instance serves all routers of a tree.
 */
final class BallCandidates {
  /** A ball is bounded by its bisectors with this many of the nearer centers of its group. */
  private static final int BISECTOR_COUNT = 4;

  /** One estimate by row costs about as much as this many in a block. */
  static final int ROW_COST = 3;

  private int[] balls = new int[16];
  private double[] estimates = new double[16];
  private double[] lowerBounds = new double[16];
  private double[][] separationsByBlock = {};
  private final float[] pivotCenter;
  private int count;

  // The first known group with a ball that wholly contains the query, and the limit for that group.
  private int firstLimitedBall;
  private int endBall;
  private double maxEstimate;

  BallCandidates(int dimension) {
    pivotCenter = new float[dimension];
  }

  /** Starts a new list, to which the balls of {@code chain} are offered in ascending order. */
  void clear(BallChain chain) {
    count = 0;
    firstLimitedBall = chain.getBallCount();
    endBall = chain.getBallCount();
    maxEstimate = Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the end of the first group with a ball that wholly contains the query, or of the chain.
   */
  int getEndBall() {
    return endBall;
  }

  /** Returns a squared distance beyond which this list accepts no ball of {@code block}. */
  double computeMaxSquaredDistance(BallChain chain, int block, double radius) {
    double reach = chain.getMaxRadius(block) + radius;
    double limit = chain.computeUpperBound(reach * reach);
    return block * BallChain.BLOCK_SIZE < firstLimitedBall ? limit : Math.min(limit, maxEstimate);
  }

  /** Offers {@code blockSize} balls from {@code start} on. */
  void offerBlock(
      BallChain chain, int start, double[] blockEstimates, int blockSize, double radius) {
    for (int index = 0; index < blockSize; index++) {
      if (blockEstimates[index] <= maxEstimate || start + index < firstLimitedBall) {
        offer(chain, start + index, blockEstimates[index], radius);
      }
    }
  }

  /** Returns false if the ball is known to have no vector within {@code radius} of the query. */
  boolean accepts(BallChain chain, int ball, double estimate, double radius) {
    return (ball < firstLimitedBall || (estimate <= maxEstimate && ball < endBall))
        && chain.canReach(ball, estimate, radius);
  }

  /** Adds the ball if this list {@link #accepts} it. */
  void offer(BallChain chain, int ball, double estimate, double radius) {
    if (accepts(chain, ball, estimate, radius)) {
      add(ball, estimate);
      limitIfInside(chain, ball, estimate, radius);
    }
  }

  /** Excludes later groups and far siblings if the query lies wholly inside {@code ball}. */
  void limitIfInside(BallChain chain, int ball, double estimate, double radius) {
    double margin = chain.getRadius(ball) - radius;
    if (estimate < margin * margin && chain.computeDistanceToExterior(ball, estimate) > radius) {
      // By the triangle inequality, a farther sibling is beyond its bisector with this ball.
      double limit = Bounds.roundUp(Math.sqrt(chain.computeUpperBound(estimate)) + 2 * radius);
      double siblingLimit = chain.computeUpperBound(chain.computeUpperBound(limit * limit));
      maxEstimate = ball < firstLimitedBall ? siblingLimit : Math.min(maxEstimate, siblingLimit);
      firstLimitedBall = chain.getGroupStart(ball);
      endBall = chain.getGroupEnd(ball);
    }
  }

  private void add(int ball, double estimate) {
    if (count == balls.length) {
      balls = Arrays.copyOf(balls, 2 * count);
      estimates = Arrays.copyOf(estimates, 2 * count);
      lowerBounds = new double[2 * count];
    }
    balls[count] = ball;
    estimates[count++] = estimate;
  }

  /** Returns the child that contains {@code query}. Estimates filter; {@link Distance} decides. */
  TreeEntry findChild(BallChain chain, float[] query) {
    for (int start = 0, end; start < count; start = end) {
      end = findGroupEnd(chain, start);
      int ball = findNearestContainingBall(chain, query, start, end);
      if (ball >= 0) {
        return chain.getChild(ball);
      }
    }
    return chain.getRemainder();
  }

  /** Pushes each child that can have a vector within {@code radius} of the query. */
  void pushChildren(BallChain chain, Traversal traversal, double radius, double lowerBound) {
    // A lower bound on the distance to the vectors outside all earlier groups.
    double exteriorBound = lowerBound;
    for (int start = 0, end; start < count && exteriorBound <= radius; start = end) {
      end = findGroupEnd(chain, start);
      Arrays.fill(lowerBounds, start, end, exteriorBound);
      for (int index = start; index < end; index++) {
        double margin = chain.getRadius(balls[index]) - exteriorBound;
        if (margin > 0 && estimates[index] < margin * margin) {
          exteriorBound =
              Math.max(
                  exteriorBound, chain.computeDistanceToExterior(balls[index], estimates[index]));
        }
      }
      int keptEnd = selectByBisectors(chain, start, end, radius);
      for (int index = start; index < keptEnd; index++) {
        double distance = Math.sqrt(chain.computeLowerBound(estimates[index]));
        double bound =
            Math.max(
                lowerBounds[index],
                Bounds.computeDistanceToBall(distance, chain.getRadius(balls[index])));
        if (bound <= radius) {
          traversal.push(chain.getChild(balls[index]), bound);
        }
      }
    }
    if (exteriorBound <= radius) {
      traversal.push(chain.getRemainder(), exteriorBound);
    }
  }

  private int findGroupEnd(BallChain chain, int start) {
    int groupEnd = chain.getGroupEnd(balls[start]);
    if (balls[count - 1] < groupEnd) {
      return count;
    }
    int end = start + 1;
    while (balls[end] < groupEnd) {
      end++;
    }
    return end;
  }

  private int findNearestContainingBall(BallChain chain, float[] query, int start, int end) {
    int likely = -1;
    double limit = Double.POSITIVE_INFINITY;
    for (int index = start; index < end; index++) {
      if (estimates[index] < limit && chain.isSurelyInside(balls[index], estimates[index])) {
        likely = index;
        limit = estimates[index];
      }
    }
    limit = chain.computeUpperBound(limit);
    int rivalCount = 0;
    for (int index = start; index < end; index++) {
      rivalCount += chain.computeLowerBound(estimates[index]) <= limit ? 1 : 0;
    }
    if (likely >= 0 && rivalCount == 1) {
      return balls[likely];
    }
    int nearest = -1;
    double minimum = Double.POSITIVE_INFINITY;
    for (int index = start; index < end; index++) {
      if (chain.computeLowerBound(estimates[index]) <= limit) {
        double squaredDistance = chain.computeSquaredDistance(balls[index], query);
        double radius = chain.getRadius(balls[index]);
        if (squaredDistance < minimum && squaredDistance <= radius * radius) {
          minimum = squaredDistance;
          nearest = balls[index];
        }
      }
    }
    return nearest;
  }

  /** Compacts the candidates of one group that the bisectors leave, and returns their new end. */
  private int selectByBisectors(BallChain chain, int start, int end, double radius) {
    int keptEnd = end;
    for (int pivot = start; pivot < start + BISECTOR_COUNT && pivot + 1 < keptEnd; pivot++) {
      moveNearestToFront(pivot, keptEnd);
      keptEnd = selectByBisector(chain, pivot, keptEnd, radius);
    }
    return keptEnd;
  }

  /**
   * A vector of another ball that is nearer to the pivot's center is outside the pivot's ball. That
   * is impossible unless the other ball is larger, and then it is beyond the hyperplane in which
   * the two spheres meet.
   */
  private int selectByBisector(BallChain chain, int pivot, int candidateEnd, double radius) {
    double pivotRadius = chain.getRadius(balls[pivot]);
    double pivotDistance = chain.computeUpperBound(estimates[pivot]);
    double exteriorDistance = chain.computeDistanceToExterior(balls[pivot], estimates[pivot]);
    int end = selectByTriangleInequality(chain, pivot, candidateEnd, radius);
    chain.copyCenter(balls[pivot], pivotCenter);
    boolean usesBlocks = estimateSeparationBlocks(chain, balls[pivot], end - pivot);
    int keptEnd = pivot + 1;
    for (int index = pivot + 1; index < end; index++) {
      int ball = balls[index];
      double distance = chain.computeLowerBound(estimates[index]);
      double estimate =
          usesBlocks
              ? separationsByBlock[ball / BallChain.BLOCK_SIZE][ball % BallChain.BLOCK_SIZE]
              : chain.estimateSquaredDistance(ball, pivotCenter);
      double separation = Math.sqrt(chain.computeUpperBound(estimate));
      double bound = Bounds.computeDistanceToHalfSpace(distance, pivotDistance, separation);
      if (bound > exteriorDistance && chain.getRadius(ball) > pivotRadius) {
        double offset = Bounds.computeRadicalOffset(chain.getRadius(ball), pivotRadius);
        bound =
            Math.max(
                exteriorDistance,
                Bounds.computeDistanceToHalfSpace(distance - offset, pivotDistance, separation));
      }
      if (bound <= radius) {
        moveCandidate(index, keptEnd);
        lowerBounds[keptEnd] = Math.max(lowerBounds[keptEnd], bound);
        keptEnd++;
      }
    }
    return keptEnd;
  }

  /** Removes the candidates that are beyond their bisector with the pivot at any separation. */
  private int selectByTriangleInequality(BallChain chain, int pivot, int end, double radius) {
    double limit =
        Bounds.roundUp(Math.sqrt(chain.computeUpperBound(estimates[pivot])) + 2 * radius);
    double maxBoundedRadius =
        chain.computeDistanceToExterior(balls[pivot], estimates[pivot]) > radius
            ? Double.POSITIVE_INFINITY
            : chain.getRadius(balls[pivot]);
    int keptEnd = pivot + 1;
    for (int index = pivot + 1; index < end; index++) {
      if (chain.computeLowerBound(estimates[index]) <= limit * limit
          || chain.getRadius(balls[index]) > maxBoundedRadius) {
        moveCandidate(index, keptEnd++);
      }
    }
    return keptEnd;
  }

  private void moveCandidate(int source, int target) {
    balls[target] = balls[source];
    estimates[target] = estimates[source];
    lowerBounds[target] = lowerBounds[source];
  }

  /**
   * Estimates the squared distances from {@link #pivotCenter} to all balls up to the end of its
   * group, or returns false if those to {@code candidateCount} rows are cheaper.
   */
  private boolean estimateSeparationBlocks(BallChain chain, int pivotBall, int candidateCount) {
    int ballCount = chain.getGroupEnd(pivotBall);
    if (ballCount < BallChain.MIN_TABLE_SIZE || ROW_COST * candidateCount < ballCount) {
      return false;
    }
    int blockCount = Math.ceilDiv(ballCount, BallChain.BLOCK_SIZE);
    if (separationsByBlock.length < blockCount) {
      separationsByBlock = new double[blockCount][BallChain.BLOCK_SIZE];
    }
    for (int block = 0; block < blockCount; block++) {
      chain.estimateBlock(block, pivotCenter, separationsByBlock[block]);
    }
    return true;
  }

  private void moveNearestToFront(int start, int end) {
    int nearest = start;
    for (int index = start + 1; index < end; index++) {
      if (estimates[index] < estimates[nearest]) {
        nearest = index;
      }
    }
    IntArrays.swap(balls, start, nearest);
    DoubleArrays.swap(estimates, start, nearest);
    DoubleArrays.swap(lowerBounds, start, nearest);
  }
}
