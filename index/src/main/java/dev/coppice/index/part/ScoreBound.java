package dev.coppice.index.part;

import dev.coppice.index.kernel.ScoreKernels;

/**
 * Converts a search radius into a threshold on the 16-bit scores of one query in one part: every
 * item within the radius has a score of at most the threshold. Mutable, so that it can be reused.
 */
public final class ScoreBound {
  /** Covers every float64 rounding error that is relative to the radius. */
  private static final double RADIUS_FACTOR = 1 + 0x1p-30;

  private double featureScale;
  private double featureError;
  private double scoreScale;
  private double scoreOffset;
  private double expectedSlack;

  /** Returns at least the squared distance between computed features of rows within the radius. */
  static double getSquaredFeatureRadius(
      double squaredRadius, double featureScale, double featureError) {
    double radius = (Math.sqrt(squaredRadius) * featureScale + featureError) * RADIUS_FACTOR;
    return radius * radius;
  }

  /** Declares that a score is at most {@code scoreScale * squaredFeatureDistance + scoreOffset}. */
  void set(
      double featureScale,
      double featureError,
      double scoreScale,
      double scoreOffset,
      double expectedSlack) {
    this.featureScale = featureScale;
    this.featureError = featureError;
    this.scoreScale = scoreScale;
    this.scoreOffset = scoreOffset;
    this.expectedSlack = expectedSlack;
  }

  /** Makes this bound equal to {@code other}. */
  public void copyFrom(ScoreBound other) {
    set(
        other.featureScale,
        other.featureError,
        other.scoreScale,
        other.scoreOffset,
        other.expectedSlack);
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
    double squaredFeatureRadius =
        getSquaredFeatureRadius(squaredRadius, featureScale, featureError);
    double threshold = Math.floor(scoreScale * squaredFeatureRadius + scoreOffset - slack);
    return Math.clamp((long) threshold, Short.MIN_VALUE, ScoreKernels.MAX_THRESHOLD);
  }
}
