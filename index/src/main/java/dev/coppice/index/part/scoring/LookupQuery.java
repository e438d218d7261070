package dev.coppice.index.part.scoring;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.MAX_SCORE;
import static dev.coppice.index.kernel.LookupKernels.STAGE_FEATURE_COUNT;

import dev.coppice.index.kernel.LookupKernels;
import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.PartModel;
import java.util.Arrays;

/**
 * One query in the terms of the {@link LookupCodes} of one part. Scores have only eight bits, so
 * their unit follows the radius: just the rows beyond it saturate. A score leaves out the distance
 * to the ranges of the features, which all rows have in common. Reused without allocation.
 */
public final class LookupQuery {
  /** Exceeds every squared distance between features. */
  private static final double MAX_SQUARED_RADIUS = 0x1p40;

  /** Keeps the unit of the scores finite where the rows of each block are equal. */
  private static final double MIN_SQUARED_GUESS = 0x1p-12;

  /** Covers the rounding of the entries of all tables, in units of a score. */
  private static final double SCORE_MARGIN = 1;

  /** The scores span at least this share of what they leave out, which limits cancellation. */
  private static final double MIN_GAP_SHARE = 1.0 / 64;

  /** Rounding an entry down loses about this much. */
  private static final double MEAN_ENTRY_LOSS = 0.4;

  /** The mean magnitude of a normal variable, in standard deviations. */
  private static final double MEAN_DEVIATION = 0.8;

  // By feature, as LookupKernels.estimateTables takes them.
  private final float[] offsets = new float[LookupCodes.MAX_STAGE_COUNT * STAGE_FEATURE_COUNT];
  private final float[] gaps = new float[offsets.length];

  private final byte[] nearestLevels = new byte[STAGE_FEATURE_COUNT];
  private final RadiusMap radiusMap = new RadiusMap();
  private float stepSum;
  private double squaredGap;

  /** The squared distance between features that the scores span. */
  private double squaredSpan;

  /** The root of the score of a squared distance of 1. */
  private float factor;

  /** Takes the features of a query that has been projected on {@code model}. */
  public void start(PartQuery query, PartModel model, LookupCodes codes) {
    float[] features = query.getFeatures();
    float[] origins = codes.origins();
    float[] steps = codes.steps();
    float sum = 0;
    for (int feature = 0; feature < origins.length; feature++) {
      offsets[feature] = features[feature] - origins[feature];
      sum += steps[feature];
    }
    stepSum = sum;
    System.arraycopy(query.getGaps(), 0, gaps, 0, origins.length);
    Arrays.fill(offsets, origins.length, steps.length, 0);
    Arrays.fill(gaps, origins.length, steps.length, 0);
    squaredGap = query.sumSquaredGaps(model);
    radiusMap.copyFrom(query.getRadiusMap());
  }

  /** Makes the scores of all rows within the radius unsaturated. */
  public void setRadius(double squaredRadius) {
    setSpan(getSquaredSpan(squaredRadius));
  }

  /**
   * Does the same for a guess of the distance of the nearest rows, or for the radius if that is
   * smaller. Returns whether the guess is smaller.
   *
   * @param squaredMultiple scales the squared guess
   */
  public boolean guessRadius(LookupCodes codes, double squaredRadius, double squaredMultiple) {
    double squaredGuess = squaredMultiple * (codes.blockSpread() + squaredGap + MIN_SQUARED_GUESS);
    double squaredLimit = getSquaredSpan(squaredRadius);
    setSpan(Math.min(squaredGuess, squaredLimit));
    return squaredGuess < squaredLimit;
  }

  private double getSquaredSpan(double squaredRadius) {
    double squaredFeatureRadius =
        Math.min(radiusMap.getSquaredFeatureRadius(squaredRadius), MAX_SQUARED_RADIUS);
    return Math.max(squaredFeatureRadius - squaredGap, MIN_GAP_SHARE * squaredFeatureRadius);
  }

  private void setSpan(double newSquaredSpan) {
    squaredSpan = Math.max(newSquaredSpan, MIN_GAP_SHARE * squaredGap);
    factor = (float) Math.sqrt((MAX_SCORE - 1 - SCORE_MARGIN) / squaredSpan);
  }

  void writeTables(LookupCodes codes, int stage, byte[] workspace, int slot) {
    LookupKernels.estimateTables(
        codes.steps(), offsets, gaps, stage * STAGE_FEATURE_COUNT, factor, workspace, slot);
  }

  /** Returns the level nearest to the query of each feature of the first stage. */
  byte[] findNearestLevels(LookupCodes codes) {
    for (int feature = 0; feature < STAGE_FEATURE_COUNT; feature++) {
      int level = (int) (offsets[feature] / codes.steps()[feature]);
      nearestLevels[feature] = (byte) Math.max(0, Math.min(BLOCK_SIZE - 1, level));
    }
    return nearestLevels;
  }

  /** Makes {@code bound} apply to the scores, for radii up to that of {@link #setRadius}. */
  public void describeScores(PartModel model, ScoreBound bound) {
    int featureCount = model.featureMap().getFeatureCount();
    double scale = (double) factor * factor;
    double intervalLoss = MEAN_DEVIATION * stepSum * Math.sqrt(squaredSpan / featureCount);
    bound.set(
        radiusMap,
        scale,
        SCORE_MARGIN - scale * squaredGap,
        scale * (intervalLoss + 2 * model.residualVariance()) + MEAN_ENTRY_LOSS * featureCount);
  }
}
