package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.ScoreKernels;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * One query translated into the feature space of one part. Call {@link #project} first; the other
 * methods take the same model. Reused from part to part without allocation.
 */
public final class PartQuery {
  /** Beyond this normalized norm, codes cannot tell rows apart and float32 may overflow. */
  private static final float MAX_SQUARED_NORM = 0x1p30f;

  /** The score range, less the rounding of the bias and of the error weight. */
  private static final int USABLE_SCORE_RANGE = 65_500 - CodeLayout.MAX_ERROR_CODE;

  private static final int MIN_TWO_PASS_FEATURE_COUNT = 160;

  private final float[] normalized;
  private final float[] scratch;
  private final float[] features;
  private final double[] realWeights;
  private final IntegerWeights weights;
  private final IntegerWeights fractionWeights;
  private final short[] boxEdges = new short[2 * BoxGrid.MAX_AXIS_COUNT];
  private double featureError;
  private double squaredFeatureNorm;

  /** The squared distance to the part's range on the features that boxes cover. */
  private double squaredBoxedGap;

  /** The same on all other features. */
  private double squaredUnboxedGap;

  /** The fraction weights are scaled by 2 to this power; 0 if there is no second pass. */
  private int fractionShift;

  private short[] fractionScores = ShortArrays.EMPTY_ARRAY;

  /** Creates the buffers for queries of one dimension. */
  public PartQuery(int dimension) {
    normalized = new float[dimension];
    scratch = new float[dimension];
    features = new float[dimension + 1];
    realWeights = new double[features.length];
    weights = new IntegerWeights(features.length);
    fractionWeights = new IntegerWeights(features.length);
  }

  /** Computes the query's features; returns false if it is too distant for any filter to work. */
  public boolean project(PartModel model, float[] query) {
    FeatureMap map = model.featureMap();
    FeatureMap.normalize(query, map.centroid(), map.scale(), normalized);
    float squaredNorm = Matrices.computeSquaredNorm(normalized, 0, query.length);
    if (squaredNorm > MAX_SQUARED_NORM) {
      return false;
    }
    map.computeFeatures(normalized, features, scratch);
    featureError = map.getRelativeError() * (Math.sqrt(squaredNorm) + model.radius() * map.scale());

    BoxGrid grid = model.boxGrid();
    int[] order = model.codebook().layout().features();
    double squareSum = 0;
    double boxedSum = 0;
    double unboxedSum = 0;
    for (int field = 0; field < order.length; field++) {
      int feature = order[field];
      double value = features[feature];
      squareSum += value * value;
      double gap = Math.max(grid.minima()[feature] - value, value - grid.maxima()[feature]);
      if (gap > 0) {
        if (field < grid.axisCount()) {
          boxedSum += gap * gap;
        } else {
          unboxedSum += gap * gap;
        }
      }
    }
    squaredFeatureNorm = squareSum;
    squaredBoxedGap = boxedSum;
    squaredUnboxedGap = unboxedSum;
    return true;
  }

  /** Returns whether the ranges of the features prove that no row is within the radius. */
  public boolean isPartExcluded(PartModel model, double squaredRadius) {
    return squaredBoxedGap + squaredUnboxedGap
        > ScoreBound.getSquaredFeatureRadius(
            squaredRadius, model.featureMap().scale(), featureError);
  }

  /** Scores the box of each block into {@code scores}, and sets {@code bound} to match. */
  public void scoreBoxes(PartModel model, MemorySegment boxes, short[] scores, ScoreBound bound) {
    BoxGrid grid = model.boxGrid();
    int[] order = model.codebook().layout().features();
    for (int axis = 0; axis < grid.axisCount(); axis++) {
      double coordinate = grid.getCoordinate(order[axis], features[order[axis]]);
      // Moving a distant query toward the grid only shortens its gaps.
      int lowerEdge = Math.clamp((long) Math.floor(coordinate), -1024, 1024);
      boxEdges[2 * axis] = (short) lowerEdge;
      boxEdges[2 * axis + 1] = (short) (lowerEdge + 1);
    }
    int boxBlockCount = ScoreKernels.getBlockCount(model.getBlockCount());
    ScoreKernels.scoreBoxes(boxes, grid.axisCount(), boxEdges, boxBlockCount, scores);
    Arrays.fill(scores, model.getBlockCount(), boxBlockCount * BLOCK_SIZE, ScoreKernels.EXCLUDED);
    double scoreScale = 1 / (grid.step() * grid.step());
    bound.set(
        model.featureMap().scale(),
        featureError,
        scoreScale,
        1 - scoreScale * squaredUnboxedGap,
        0);
  }

  /** Computes the integer weights for {@link #scoreBlocks}, and sets {@code bound} to match. */
  public void computeWeights(PartModel model, ScoreBound bound) {
    Codebook codebook = model.codebook();
    double norm = Math.sqrt(squaredFeatureNorm);
    double maxRounding = Math.sqrt(codebook.steps().length) / 2 * codebook.maxCodeNorm();
    double maxDot = 2 * norm * codebook.maxDecodedNorm();
    double range =
        CodeLayout.MAX_NORM_CODE * codebook.normStep()
            + 2 * norm * CodeLayout.MAX_ERROR_CODE * codebook.errorStep()
            + 2 * maxDot;
    double scale = (USABLE_SCORE_RANGE - 2 * maxRounding) / range;
    int normWeight = (int) (scale * codebook.normStep());
    if (normWeight > 0) {
      // A slightly smaller scale makes the norm weight exact.
      scale = normWeight / codebook.normStep();
    }
    int errorWeight = (int) (2 * scale * norm * codebook.errorStep()) + 1;
    weights.setRowWeights(normWeight, -errorWeight);

    // Moves the lowest possible score to the bottom of the 16-bit range.
    int origin =
        Short.MIN_VALUE
            + 2
            + errorWeight * CodeLayout.MAX_ERROR_CODE
            + (int) (scale * maxDot + maxRounding);
    float[] steps = codebook.steps();
    for (int feature = 0; feature < steps.length; feature++) {
      realWeights[feature] = -2 * scale * features[feature] * steps[feature];
    }
    double rounding =
        weights.roundFeatureWeights(codebook, realWeights, origin) * codebook.maxCodeNorm();
    double quantizationSlack =
        scale * (2 * norm * codebook.meanError() + 2 * model.residualVariance());
    fractionShift = 0;
    if (steps.length >= MIN_TWO_PASS_FEATURE_COUNT && 3 * rounding > quantizationSlack) {
      rounding = computeFractionWeights(codebook, rounding, maxRounding);
    }
    double constant = squaredFeatureNorm + codebook.minSquaredNorm();

    bound.set(
        model.featureMap().scale(),
        featureError,
        scale,
        origin + rounding + 1 - scale * constant * (1 - 0x1p-30),
        quantizationSlack + rounding);
  }

  /**
   * Sets up a second pass that recovers the fractions lost in rounding the weights, and returns the
   * new bound on their effect. With hundreds of features they cost as much as quantization.
   */
  private double computeFractionWeights(Codebook codebook, double rounding, double maxRounding) {
    fractionShift =
        Math.clamp(Math.getExponent((Short.MAX_VALUE - 1 - maxRounding) / rounding), 0, 8);
    double factor = 1 << fractionShift;
    for (int feature = 0; feature < codebook.steps().length; feature++) {
      realWeights[feature] *= factor;
    }
    double remaining = fractionWeights.roundFeatureWeights(codebook, realWeights, 0);
    return fractionShift == 0 ? rounding : remaining * codebook.maxCodeNorm() / factor;
  }

  /** Scores the rows of {@code blocks[from..to)} into {@code scores[32 * from..32 * to)}. */
  public void scoreBlocks(
      PartModel model, MemorySegment codes, int[] blocks, int from, int to, short[] scores) {
    if (fractionShift == 0) {
      weights.scoreBlocks(codes, blocks, from, to, scores);
    } else {
      scoreBlocksTwice(codes, blocks, from, to, scores);
    }
    int lastBlock = model.getBlockCount() - 1;
    if (to > from && blocks[to - 1] == lastBlock) {
      int paddingCount = (lastBlock + 1) * BLOCK_SIZE - model.rowCount();
      Arrays.fill(scores, to * BLOCK_SIZE - paddingCount, to * BLOCK_SIZE, ScoreKernels.EXCLUDED);
    }
  }

  private void scoreBlocksTwice(
      MemorySegment codes, int[] blocks, int from, int to, short[] scores) {
    fractionScores = ShortArrays.grow(fractionScores, scores.length);
    // A few blocks at a time, so that the second pass finds them in the cache.
    for (int start = from; start < to; start += ScoreKernels.GROUP_SIZE) {
      int end = Math.min(to, start + ScoreKernels.GROUP_SIZE);
      weights.scoreBlocks(codes, blocks, start, end, scores);
      fractionWeights.scoreBlocks(codes, blocks, start, end, fractionScores);
    }
    for (int index = from * BLOCK_SIZE; index < to * BLOCK_SIZE; index++) {
      scores[index] = (short) (scores[index] + (fractionScores[index] >> fractionShift));
    }
  }
}
