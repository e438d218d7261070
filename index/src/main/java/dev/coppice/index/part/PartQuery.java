package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;

import dev.coppice.index.kernel.ScoreKernels;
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

  private final float[] normalized;
  private final float[] scratch;
  private final float[] features;
  private final int[] terms;
  private final short[] boxEdges = new short[2 * BoxGrid.MAX_AXIS_COUNT];
  private double featureError;
  private double squaredFeatureNorm;

  /** The squared distance to the part's range on the features that boxes cover. */
  private double squaredBoxedGap;

  /** The same on all other features. */
  private double squaredUnboxedGap;

  private short bias;

  /** Creates the buffers for queries of one dimension. */
  public PartQuery(int dimension) {
    normalized = new float[dimension];
    scratch = new float[dimension];
    features = new float[dimension + 1];
    terms = new int[(dimension / 2 + 3) * TERM_STRIDE];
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
    terms[0] = ScoreKernels.packMultiplier(normWeight);
    terms[1] = ScoreKernels.packMultiplier(-errorWeight - (normWeight << CodeLayout.NORM_BITS));

    terms[4] = CodeLayout.NORM_BITS << 4;

    // Moves the lowest possible score to the bottom of the 16-bit range.
    int origin =
        Short.MIN_VALUE
            + 2
            + errorWeight * CodeLayout.MAX_ERROR_CODE
            + (int) (scale * maxDot + maxRounding);
    double rounding = computeFeatureTerms(codebook, scale, origin) * codebook.maxCodeNorm();
    double constant = squaredFeatureNorm + codebook.minSquaredNorm();
    double expectedSlack =
        scale * (2 * norm * codebook.meanError() + 2 * model.residualVariance()) + rounding;
    bound.set(
        model.featureMap().scale(),
        featureError,
        scale,
        origin + rounding + 1 - scale * constant * (1 - 0x1p-30),
        expectedSlack);
  }

  /** Sets the bias and the terms of words 1 and up; returns the norm of the rounding errors. */
  private double computeFeatureTerms(Codebook codebook, double scale, int origin) {
    CodeLayout layout = codebook.layout();
    int[] order = layout.features();
    double squaredRounding = 0;
    int biasSum = origin;
    int field = 0;
    for (int word = 1; word < layout.getWordCount(); word++) {
      int[] fieldBits = layout.getFieldBits(word);
      int term = word * TERM_STRIDE;
      int shift = 0;
      int shifts = 0;
      // A shifted word still holds its higher fields, so each multiplier cancels the one before.
      int carried = 0;
      for (int index = 0; index < 4; index++) {
        int multiplier = 0;
        shifts |= (shift & 15) << (4 * index);
        if (index < fieldBits.length && field < order.length) {
          int feature = order[field++];
          double exact = -2 * scale * features[feature] * codebook.steps()[feature];
          double rounded = Math.rint(exact);
          squaredRounding += (exact - rounded) * (exact - rounded);
          int weight = (int) (long) rounded;
          biasSum -= weight * codebook.zeroCodes()[feature];
          multiplier = weight - carried;
          carried = weight << fieldBits[index];
          shift += fieldBits[index];
        }
        terms[term + index] = ScoreKernels.packMultiplier(multiplier);
      }
      terms[term + 4] = shifts;
    }
    terms[layout.getWordCount() * TERM_STRIDE - 1] |= ScoreKernels.LAST_WORD_FLAG;
    bias = (short) biasSum;
    return Math.sqrt(squaredRounding);
  }

  /** Scores the rows of {@code blocks[from..to)} into {@code scores[32 * from..32 * to)}. */
  public void scoreBlocks(
      PartModel model, MemorySegment codes, int[] blocks, int from, int to, short[] scores) {
    int wordCount = model.codebook().layout().getWordCount();
    ScoreKernels.scoreBlocks(codes, wordCount, terms, bias, blocks, from, to, scores);
    int lastBlock = model.getBlockCount() - 1;
    if (to > from && blocks[to - 1] == lastBlock) {
      int paddingCount = (lastBlock + 1) * BLOCK_SIZE - model.rowCount();
      Arrays.fill(scores, to * BLOCK_SIZE - paddingCount, to * BLOCK_SIZE, ScoreKernels.EXCLUDED);
    }
  }
}
