package dev.coppice.index.part.scoring;

import dev.coppice.index.kernel.ScoreKernels;

/**
 * Converts a search radius into a threshold on the 16-bit scores of one query in one part: every
 * item within the radius has a score of at most the threshold. Mutable, so that it can be reused.
 */
public final class ScoreBound {
  private final RadiusMap radiusMap = new RadiusMap();
  private double scoreScale;
  private double scoreOffset;
  private double expectedSlack;

  /** Declares that a score is at most {@code scoreScale * squaredFeatureDistance + scoreOffset}. */
  void set(RadiusMap newRadiusMap, double scoreScale, double scoreOffset, double expectedSlack) {
    radiusMap.copyFrom(newRadiusMap);
    this.scoreScale = scoreScale;
    this.scoreOffset = scoreOffset;
    this.expectedSlack = expectedSlack;
  }

  /** Makes this bound equal to {@code other}. */
  public void copyFrom(ScoreBound other) {
    set(other.radiusMap, other.scoreScale, other.scoreOffset, other.expectedSlack);
  }

  /** Returns the threshold that selects every item within the radius. */
  public int getThreshold(double squaredRadius) {
    return computeThreshold(squaredRadius, 0);
  }

  /** Returns the lower threshold that selects the items more likely than not to be within it. */
  public int getLikelyThreshold(double squaredRadius) {
    return computeThreshold(squaredRadius, expectedSlack);
  }

  private int computeThreshold(double squaredRadius, double slack) {
    double squaredFeatureRadius = radiusMap.getSquaredFeatureRadius(squaredRadius);
    double threshold = Math.floor(scoreScale * squaredFeatureRadius + scoreOffset - slack);
    return Math.clamp((long) threshold, Short.MIN_VALUE, ScoreKernels.MAX_THRESHOLD);
  }
}
