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
  private static final int ROW_COST = 3;

  private int[] balls = new int[16];
  private double[] estimates = new double[16];
  private double[] lowerBounds = new double[16];
  private double[][] separationsByBlock = {};
  private final float[] pivotCenter;
  private int count;
  private int endBall;
  private double maxEstimate;

  BallCandidates(int dimension) {
    pivotCenter = new float[dimension];
  }

  /** Starts a new list, to which the balls of {@code chain} are offered in ascending order. */
  void clear(BallChain chain) {
    count = 0;
    endBall = chain.getBallCount();
    maxEstimate = Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the end of the first group with a ball that wholly contains the query, or of the chain.
   */
  int getEndBall() {
    return endBall;
  }

  /** Adds the ball unless it is known to have no vector within {@code radius} of the query. */
  void offer(BallChain chain, int ball, double estimate, double radius) {
    if (estimate <= maxEstimate && ball < endBall && chain.canReach(ball, estimate, radius)) {
      add(ball, estimate);
      if (chain.computeDistanceToExterior(ball, estimate) > radius) {
        endBall = chain.getGroupEnd(ball);
        // By the triangle inequality, a farther sibling is beyond its bisector with this ball.
        double limit = Bounds.roundUp(Math.sqrt(chain.computeUpperBound(estimate)) + 2 * radius);
        maxEstimate =
            Math.min(maxEstimate, chain.computeUpperBound(chain.computeUpperBound(limit * limit)));
      }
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
   * A vector of another ball that is nearer to the pivot's center is outside the pivot's ball,
   * which is impossible unless that other ball is larger.
   */
  private int selectByBisector(BallChain chain, int pivot, int end, double radius) {
    double pivotRadius = chain.getRadius(balls[pivot]);
    double pivotDistance = chain.computeUpperBound(estimates[pivot]);
    double exteriorDistance = chain.computeDistanceToExterior(balls[pivot], estimates[pivot]);
    double limit = Bounds.roundUp(Math.sqrt(pivotDistance) + 2 * radius);
    chain.copyCenter(balls[pivot], pivotCenter);
    boolean usesBlocks = estimateSeparationBlocks(chain, balls[pivot], end - pivot);
    int keptEnd = pivot + 1;
    for (int index = pivot + 1; index < end; index++) {
      int ball = balls[index];
      double bound = lowerBounds[index];
      double maxBound =
          chain.getRadius(ball) <= pivotRadius ? Double.POSITIVE_INFINITY : exteriorDistance;
      double distance = chain.computeLowerBound(estimates[index]);
      if (maxBound > radius && distance > limit * limit) {
        continue;
      }
      if (maxBound > bound) {
        double estimate =
            usesBlocks
                ? separationsByBlock[ball / BallChain.BLOCK_SIZE][ball % BallChain.BLOCK_SIZE]
                : chain.estimateSquaredDistance(ball, pivotCenter);
        double separation = Math.sqrt(chain.computeUpperBound(estimate));
        double halfSpaceBound =
            Bounds.computeDistanceToHalfSpace(distance, pivotDistance, separation);
        bound = Math.max(bound, Math.min(maxBound, halfSpaceBound));
      }
      if (bound <= radius) {
        balls[keptEnd] = ball;
        estimates[keptEnd] = estimates[index];
        lowerBounds[keptEnd++] = bound;
      }
    }
    return keptEnd;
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
