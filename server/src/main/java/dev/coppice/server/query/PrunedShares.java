package dev.coppice.server.query;

import dev.coppice.protocol.runtime.MovingAverage;

/**
 * The shares of the further cells of recent queries that their nodes have pruned. On clustered data
 * those are most cells, and spreading them over many nodes would only add messages.
 */
final class PrunedShares {
  private static final double SMOOTHING_CELL_COUNT = 512;

  /** The first round after the home scan has the nearest cells, which are pruned less often. */
  private final MovingAverage firstRoundShare = new MovingAverage(0, SMOOTHING_CELL_COUNT);

  private final MovingAverage laterRoundShare = new MovingAverage(0, SMOOTHING_CELL_COUNT);

  /** Returns the average for a round that has a radius, to which the caller adds its replies. */
  MovingAverage getShare(boolean isFirstRound) {
    return isFirstRound ? firstRoundShare : laterRoundShare;
  }
}
