package dev.coppice.geometry.routing;

import dev.coppice.geometry.Distance;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The balls of a {@link BallChain} that the current query may reach, in ascending order, with the
 * estimates of their squared distances. One instance serves all routers of a tree.
 */
final class BallCandidates {

  private int[] balls = new int[16];
  private double[] estimates = new double[16];
  private double[] lowerBounds = new double[16];

  /** The estimates are lower bounds from {@link BallCodes}, which has also set the other bounds. */
  private boolean isApproximate;

  private final BallPivots pivots;
  private BallCodes.@Nullable Scratch codeScratch;
  private int count;

  /** Keeps the compiler from removing the loads that stand in for prefetches. */
  @SuppressWarnings("UnusedVariable")
  private int loadedBits;

  // The first known group with a ball that wholly contains the query, and the limit for that group.
  private int firstLimitedBall;
  private int endBall;
  private double maxEstimate;

  BallCandidates(int dimension) {
    pivots = new BallPivots(dimension);
  }

  /** Starts a new list, to which the balls of {@code chain} are offered in ascending order. */
  void clear(BallChain chain) {
    count = 0;
    isApproximate = false;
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
      add(ball, estimate, 0);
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

  /** Adds a ball with lower bounds on its center's squared distance and its vectors' distance. */
  void addFiltered(int ball, double minSquaredDistance, double lowerBound) {
    isApproximate = true;
    add(ball, minSquaredDistance, lowerBound);
  }

  BallCodes.Scratch getCodeScratch(int dimension) {
    if (codeScratch == null) {
      codeScratch = new BallCodes.Scratch(dimension);
    }
    return codeScratch;
  }

  int getCount() {
    return count;
  }

  /** Returns the ball whose center is about the nearest. The list must not be empty. */
  int findNearestBall() {
    int nearest = 0;
    for (int index = 1; index < count; index++) {
      nearest = estimates[index] < estimates[nearest] ? index : nearest;
    }
    return balls[nearest];
  }

  private double getEstimate(BallChain chain, int index, float[] query) {
    return isApproximate ? chain.estimateSquaredDistance(balls[index], query) : estimates[index];
  }

  private void add(int ball, double estimate, double lowerBound) {
    if (count == balls.length) {
      balls = Arrays.copyOf(balls, 2 * count);
      estimates = Arrays.copyOf(estimates, 2 * count);
      lowerBounds = Arrays.copyOf(lowerBounds, 2 * count);
    }
    balls[count] = ball;
    lowerBounds[count] = lowerBound;
    estimates[count++] = estimate;
  }

  /** Returns the child that contains {@code query}. Estimates filter; {@link Distance} decides. */
  TreeEntry findChild(BallChain chain, float[] query) {
    for (int index = 0; index < count; index++) {
      estimates[index] = getEstimate(chain, index, query);
    }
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
    float[] query = traversal.getQuery();
    loadedBits = isApproximate ? chain.prefetchBalls(balls, count) : 0;
    for (int start = 0, end; start < count && exteriorBound <= radius; start = end) {
      end = findGroupEnd(chain, start);
      pivots.select(balls, estimates, start, end);
      if (isApproximate) {
        pivots.refineEstimates(chain, query);
      }
      double groupBound = exteriorBound;
      for (int index = start; index < end; index++) {
        int ball = balls[index];
        double margin = chain.getRadius(ball) - exteriorBound;
        if (margin > 0 && estimates[index] < margin * margin) {
          exteriorBound =
              Math.max(
                  exteriorBound,
                  chain.computeDistanceToExterior(ball, getEstimate(chain, index, query)));
        }
        TreeEntry child = chain.getChild(ball);
        double limit = traversal.getBoundLimit(child, radius);
        double bound = Math.max(groupBound, lowerBounds[index]);
        if (bound <= limit) {
          bound =
              Math.max(
                  bound,
                  pivots.computeLowerBound(chain, ball, getEstimate(chain, index, query), limit));
          if (bound <= limit) {
            traversal.push(child, bound);
          }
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
}
