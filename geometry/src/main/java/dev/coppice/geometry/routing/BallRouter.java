package dev.coppice.geometry.routing;

import dev.coppice.geometry.DistanceEstimator;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Routes through a {@link BallChain}. In a long chain it looks for an anchor, a ball that wholly
 * contains the query, and then evaluates only the balls near that. Without an anchor it scans the
 * chain.
 */
final class BallRouter implements Router {
  /** A shorter chain is scanned in about the time that the search for an anchor takes. */
  private static final int MIN_INDEXED_BALL_COUNT = 256;

  /** From this length on, the neighbor lists of all balls would cost a client too much. */
  private static final int MIN_GUESSED_BALL_COUNT = 8192;

  private final BallChain chain;
  private @Nullable BallSketches sketches;
  private @Nullable BallNeighbors neighbors;

  /** The estimates for each block; those in {@link #estimatedBlocks} are current. */
  private double[][] estimates = {};

  private final BitSet estimatedBlocks = new BitSet();

  private long queryNumber;
  private int anchor;
  private double anchorEstimate;

  BallRouter(int dimension, TreeEntry head) {
    chain = new BallChain(dimension, head);
  }

  @Override
  public TreeEntry findLikelyChild(Traversal traversal) {
    startQuery(traversal);
    if (chain.getBallCount() < MIN_GUESSED_BALL_COUNT) {
      return findChild(traversal);
    }
    return anchor != BallSketches.NOT_FOUND && chain.isNearCenter(anchor, anchorEstimate)
        ? chain.getChild(anchor)
        : scanChain(traversal, 0).findChild(chain, traversal.getQuery());
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    return findCandidates(traversal, 0).findChild(chain, traversal.getQuery());
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    findCandidates(traversal, radius).pushChildren(chain, traversal, radius, lowerBound);
  }

  private BallCandidates findCandidates(Traversal traversal, double radius) {
    startQuery(traversal);
    if (anchor != BallSketches.NOT_FOUND
        && estimatedBlocks.isEmpty()
        && chain.getBallCount() >= MIN_INDEXED_BALL_COUNT
        && chain.computeDistanceToExterior(anchor, anchorEstimate) > radius) {
      neighbors = neighbors == null ? new BallNeighbors(chain) : neighbors;
      if (neighbors.findCandidates(anchor, anchorEstimate, traversal, radius)) {
        return traversal.getCandidates();
      }
    }
    return scanChain(traversal, radius);
  }

  private BallCandidates scanChain(Traversal traversal, double radius) {
    BallCandidates candidates = traversal.getCandidates();
    if (DistanceEstimator.IS_VECTORIZED
        && chain.getBallCount() >= BallChain.MIN_TABLE_SIZE
        && tryScanCodes(traversal, radius)) {
      return candidates;
    }
    clearCandidates(candidates, radius);
    for (int start = 0; start < candidates.getEndBall(); start += BallChain.BLOCK_SIZE) {
      int blockSize = Math.min(BallChain.BLOCK_SIZE, chain.getBallCount() - start);
      double[] blockEstimates =
          getEstimates(traversal.getQuery(), start / BallChain.BLOCK_SIZE, blockSize);
      candidates.offerBlock(chain, start, blockEstimates, blockSize, radius);
    }
    return candidates;
  }

  private void clearCandidates(BallCandidates candidates, double radius) {
    candidates.clear(chain);
    if (anchor != BallSketches.NOT_FOUND) {
      candidates.limitIfInside(chain, anchor, anchorEstimate, radius);
    }
  }

  /** Without an anchor, a first pass finds the pivot for a second one. */
  private boolean tryScanCodes(Traversal traversal, double radius) {
    BallCandidates candidates = traversal.getCandidates();
    return tryScanCodes(traversal, radius, anchor)
        && (anchor != BallSketches.NOT_FOUND
            || BallCodes.CANDIDATE_COST * candidates.getCount() < chain.getBallCount()
            || tryScanCodes(traversal, radius, candidates.findNearestBall()));
  }

  private boolean tryScanCodes(Traversal traversal, double radius, int pivotBall) {
    BallCandidates candidates = traversal.getCandidates();
    clearCandidates(candidates, radius);
    for (int block = 0; block * BallChain.BLOCK_SIZE < candidates.getEndBall(); block++) {
      if (!chain
          .getCodes(block)
          .tryAddCandidates(chain, traversal.getQuery(), radius, pivotBall, candidates)) {
        return false;
      }
    }
    return true;
  }

  private double[] getEstimates(float[] query, int block, int blockSize) {
    if (!estimatedBlocks.get(block)) {
      if (block >= estimates.length) {
        estimates = Arrays.copyOf(estimates, block + 1);
      }
      if (estimates[block] == null || estimates[block].length < blockSize) {
        estimates[block] = new double[blockSize];
      }
      chain.estimateBlock(block, query, estimates[block]);
      estimatedBlocks.set(block);
    }
    return estimates[block];
  }

  private void startQuery(Traversal traversal) {
    boolean hasGrown = chain.extendChain();
    if (!hasGrown && queryNumber == traversal.getQueryNumber()) {
      return;
    }
    queryNumber = traversal.getQueryNumber();
    estimatedBlocks.clear();
    anchor = BallSketches.NOT_FOUND;
    int likelyBall = chain.findBallAbove(traversal.getLikelyLeaf());
    if (likelyBall >= 0) {
      anchor = likelyBall;
    } else if (chain.getBallCount() >= MIN_INDEXED_BALL_COUNT) {
      sketches = sketches == null ? new BallSketches(chain) : sketches;
      anchor = sketches.findContainingBall(traversal.getQuery());
    }
    if (anchor != BallSketches.NOT_FOUND) {
      anchorEstimate = chain.estimateSquaredDistance(anchor, traversal.getQuery());
    }
  }
}
