package dev.coppice.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Routes through a {@link BallChain}. In a long chain it looks for an anchor, a ball that wholly
 * contains the query, and then evaluates only the earlier balls near that. Without an anchor it
 * scans the chain. Estimates only filter; {@link Distance} decides.
 */
final class BallRouter implements Router {
  /** A shorter chain is scanned in about the time that the search for an anchor takes. */
  private static final int MIN_INDEXED_BALL_COUNT = 256;

  private final BallChain chain;
  private final BallSketches sketches;
  private final BallNeighbors neighbors;
  private final IntArrayList earlierBalls = new IntArrayList();

  /** The estimates for each block; those before {@link #estimatedBlockCount} are current. */
  private double[][] estimates = {};

  private int estimatedBlockCount;
  private long queryNumber;
  private int anchor;
  private double anchorDistance;

  BallRouter(int dimension, TreeEntry head) {
    chain = new BallChain(dimension, head);
    sketches = new BallSketches(chain);
    neighbors = new BallNeighbors(chain);
  }

  @Override
  public TreeEntry findLikelyChild(Traversal traversal) {
    startQuery(traversal);
    return anchor == BallSketches.NOT_FOUND ? findChild(traversal) : chain.getChild(anchor);
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    startQuery(traversal);
    float[] query = traversal.getQuery();
    if (anchor != BallSketches.NOT_FOUND) {
      neighbors.findEarlierBalls(anchor, anchorDistance, query, 0, earlierBalls);
      for (int index = 0; index < earlierBalls.size(); index++) {
        if (chain.contains(earlierBalls.getInt(index), query)) {
          return chain.getChild(earlierBalls.getInt(index));
        }
      }
      return chain.getChild(anchor);
    }
    for (int ball = scan(query, 0, 0); ball >= 0; ball = scan(query, 0, ball + 1)) {
      if (chain.contains(ball, query)) {
        return chain.getChild(ball);
      }
    }
    return chain.getRemainder();
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    startQuery(traversal);
    float[] query = traversal.getQuery();
    double exteriorBound = lowerBound;
    if (anchor != BallSketches.NOT_FOUND
        && Bounds.computeDistanceToExterior(anchorDistance, chain.getRadius(anchor)) > radius) {
      neighbors.findEarlierBalls(anchor, anchorDistance, query, radius, earlierBalls);
      earlierBalls.add(anchor);
      for (int index = 0; index < earlierBalls.size() && exteriorBound <= radius; index++) {
        exteriorBound = pushBall(traversal, earlierBalls.getInt(index), radius, exteriorBound);
      }
      return;
    }
    for (int ball = scan(query, radius, 0); ball >= 0; ball = scan(query, radius, ball + 1)) {
      exteriorBound = pushBall(traversal, ball, radius, exteriorBound);
      if (exteriorBound > radius) {
        return;
      }
    }
    traversal.push(chain.getRemainder(), exteriorBound);
  }

  /**
   * Pushes one ball if the query reaches it.
   *
   * @param exteriorBound a lower bound on the distance to the vectors outside all earlier balls
   * @return the same bound with this ball included
   */
  private double pushBall(Traversal traversal, int ball, double radius, double exteriorBound) {
    double distance = Math.sqrt(chain.computeSquaredDistance(ball, traversal.getQuery()));
    double ballRadius = chain.getRadius(ball);
    double bound = Math.max(exteriorBound, Bounds.computeDistanceToBall(distance, ballRadius));
    if (bound <= radius) {
      traversal.push(chain.getChild(ball), bound);
    }
    return Math.max(exteriorBound, Bounds.computeDistanceToExterior(distance, ballRadius));
  }

  /** Returns the first ball from {@code firstBall} on that may be within the radius, or -1. */
  private int scan(float[] query, double radius, int firstBall) {
    int ballCount = chain.getBallCount();
    for (int ball = firstBall; ball < ballCount; ) {
      int block = ball / BallChain.BLOCK_SIZE;
      int start = block * BallChain.BLOCK_SIZE;
      int end = Math.min(start + BallChain.BLOCK_SIZE, ballCount);
      double[] blockEstimates = getEstimates(query, block, end - start);
      for (; ball < end; ball++) {
        if (chain.canReach(ball, blockEstimates[ball - start], radius)) {
          return ball;
        }
      }
    }
    return -1;
  }

  private double[] getEstimates(float[] query, int block, int blockSize) {
    if (block == estimatedBlockCount) {
      if (block == estimates.length) {
        estimates = Arrays.copyOf(estimates, block + 1);
        estimates[block] = new double[blockSize];
      } else if (estimates[block].length < blockSize) {
        estimates[block] = new double[blockSize];
      }
      chain.estimateBlock(block, query, estimates[block]);
      estimatedBlockCount++;
    }
    return estimates[block];
  }

  private void startQuery(Traversal traversal) {
    boolean hasGrown = chain.extend();
    if (!hasGrown && queryNumber == traversal.getQueryNumber()) {
      return;
    }
    queryNumber = traversal.getQueryNumber();
    estimatedBlockCount = 0;
    anchor =
        chain.getBallCount() < MIN_INDEXED_BALL_COUNT
            ? BallSketches.NOT_FOUND
            : sketches.findContainingBall(traversal.getQuery());
    if (anchor != BallSketches.NOT_FOUND) {
      anchorDistance = Math.sqrt(chain.computeSquaredDistance(anchor, traversal.getQuery()));
    }
  }
}
