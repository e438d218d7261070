package dev.coppice.index.part.scoring;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.kernel.SelectionKernels;
import dev.coppice.index.part.CodeLayout;
import dev.coppice.index.part.CodeStage;
import dev.coppice.index.part.Codebook;
import dev.coppice.index.part.PartModel;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Scores the rows of one part from their codes, for one query. Call {@link #startPart} first; the
 * other methods take the same model. Reused from part to part without allocation.
 */
public final class RowScorer {
  /** The result of {@link #scoreBlocks} if a block fails its checksum. */
  public static final int DAMAGED = -1;

  private static final int MIN_TWO_PASS_FEATURE_COUNT = 160;

  /** The score range, less the rounding of the bias. */
  private static final int USABLE_SCORE_RANGE = 65_500;

  private final PartQuery query;
  private final BlockVerifier blockVerifier;
  private final double[] realWeights;
  private final IntegerWeights[] weights = new IntegerWeights[Codebook.MAX_STAGE_COUNT];
  private final IntegerWeights fractionWeights;

  /** By stage: the bound on the sum of the scores up to it. */
  private final ScoreBound[] bounds = new ScoreBound[Codebook.MAX_STAGE_COUNT];

  /** By stage: the norm of the query's features in it. */
  private final double[] stageNorms = new double[Codebook.MAX_STAGE_COUNT];

  /** The fraction weights are scaled by 2 to this power; 0 if there is no second pass. */
  private int fractionShift;

  private HeapCodeKernel.Stage @Nullable [] heapCodes;
  private int[] positions = IntArrays.EMPTY_ARRAY;
  private short[] fractionScores = ShortArrays.EMPTY_ARRAY;

  // The score is origin + scale * (a lower bound on the squared distance, less its constant terms).
  private double scale;
  private int origin;
  private int normWeight;

  // The bound on the stages that have weights so far.
  private int preparedStageCount;
  private double scoreOffset;
  private double expectedSlack;

  /** Creates the buffers for queries of one dimension. */
  public RowScorer(int dimension, PartQuery query, BlockVerifier blockVerifier) {
    this.blockVerifier = blockVerifier;
    this.query = query;
    realWeights = new double[dimension + 1];
    Arrays.setAll(weights, _ -> new IntegerWeights(dimension + 1));
    Arrays.setAll(bounds, _ -> new ScoreBound());
    fractionWeights = new IntegerWeights(dimension + 1);
  }

  /**
   * Starts on a part to which the query has been projected.
   *
   * @param newHeapCodes by stage: the copies to score instead of the codes in the file, or null
   */
  public void startPart(PartModel model, HeapCodeKernel.Stage @Nullable [] newHeapCodes) {
    heapCodes = newHeapCodes;
    chooseScale(model.codebook(), query.getFeatures());
    scoreOffset = origin + 1;
    expectedSlack = 2 * scale * model.residualVariance();
    preparedStageCount = 0;
    fractionShift = 0;
  }

  /** Computes the weights and the bound of the next stage. Most scans never reach the last ones. */
  private void prepareStage(PartModel model) {
    int index = preparedStageCount++;
    CodeStage stage = model.codebook().stages()[index];
    double norm = stageNorms[index];
    weights[index].setRowWeights(normWeight, -getErrorWeight(stage, norm));
    computeRealWeights(stage, query.getFeatures());
    double rounding =
        weights[index].roundFeatureWeights(
                stage, realWeights, index == 0 ? origin : 0, heapCodes != null)
            * stage.maxCodeNorm();
    expectedSlack += 2 * scale * norm * stage.meanError();
    if (stage.steps().length >= MIN_TWO_PASS_FEATURE_COUNT && 3 * rounding > expectedSlack) {
      rounding = computeFractionWeights(stage, rounding);
    }
    expectedSlack += rounding;
    scoreOffset += rounding - scale * (norm * norm + stage.minSquaredNorm()) * (1 - 0x1p-30);
    bounds[index].set(query.getRadiusMap(), scale, scoreOffset, expectedSlack);
  }

  /** Chooses the largest scale at which no score leaves the 16-bit range. */
  private void chooseScale(Codebook codebook, float[] features) {
    CodeStage[] stages = codebook.stages();
    double squaredNorm = 0;
    double maxErrorTerm = 0;
    double maxRounding = 0;
    for (int index = 0; index < stages.length; index++) {
      double stageSquaredNorm = sumSquares(features, stages[index].layout().features());
      squaredNorm += stageSquaredNorm;
      stageNorms[index] = Math.sqrt(stageSquaredNorm);
      maxErrorTerm += 2 * stageNorms[index] * CodeLayout.MAX_ERROR_CODE * stages[index].errorStep();
      maxRounding += getMaxRounding(stages[index]);
    }
    double maxDot = 2 * Math.sqrt(squaredNorm) * codebook.maxDecodedNorm();
    double range = CodeLayout.MAX_NORM_CODE * codebook.normStep() + maxErrorTerm + 2 * maxDot;
    scale =
        (USABLE_SCORE_RANGE - stages.length * CodeLayout.MAX_ERROR_CODE - 2 * maxRounding) / range;
    normWeight = (int) (scale * codebook.normStep());
    if (normWeight > 0) {
      // A slightly smaller scale makes the norm weight exact.
      scale = normWeight / codebook.normStep();
    }
    // Moves the lowest possible score to the bottom of the 16-bit range.
    origin = Short.MIN_VALUE + 2 + (int) (scale * maxDot + maxRounding);
    for (int index = 0; index < stages.length; index++) {
      origin += getErrorWeight(stages[index], stageNorms[index]) * CodeLayout.MAX_ERROR_CODE;
    }
  }

  private static double sumSquares(float[] values, int[] indexes) {
    double sum = 0;
    for (int index : indexes) {
      sum += (double) values[index] * values[index];
    }
    return sum;
  }

  private int getErrorWeight(CodeStage stage, double norm) {
    return (int) (2 * scale * norm * stage.errorStep()) + 1;
  }

  private static double getMaxRounding(CodeStage stage) {
    return Math.sqrt(stage.steps().length) / 2 * stage.maxCodeNorm();
  }

  private void computeRealWeights(CodeStage stage, float[] features) {
    int[] order = stage.layout().features();
    for (int field = 0; field < order.length; field++) {
      realWeights[field] = -2 * scale * features[order[field]] * stage.steps()[field];
    }
  }

  /**
   * Sets up a second pass that recovers the fractions lost in rounding the weights, and returns the
   * new bound on their effect. With hundreds of features they cost as much as quantization.
   */
  private double computeFractionWeights(CodeStage stage, double rounding) {
    fractionShift =
        Math.clamp(
            Math.getExponent((Short.MAX_VALUE - 1 - getMaxRounding(stage)) / rounding), 0, 8);
    double factor = 1 << fractionShift;
    for (int field = 0; field < stage.steps().length; field++) {
      realWeights[field] *= factor;
    }
    double remaining =
        fractionWeights.roundFeatureWeights(stage, realWeights, 0, /* isOnHeap= */ false);
    return fractionShift == 0 ? rounding : remaining * stage.maxCodeNorm() / factor;
  }

  /** Returns the bound on the scores of the blocks that {@link #scoreBlocks} retained. */
  public ScoreBound getBound(PartModel model) {
    return bounds[model.codebook().stages().length - 1];
  }

  /**
   * Scores the rows of the ascending {@code blocks[0..blockCount)}, moves those blocks that may
   * have a row within the radius to the front, and returns their number. The scores of {@code
   * blocks[i]} are {@code scores[32 * i..32 * i + 32)}.
   *
   * @param codes by stage
   * @return that number, or {@link #DAMAGED}
   */
  public int scoreBlocks(
      PartModel model,
      CheckedChunks[] codes,
      double squaredRadius,
      int[] blocks,
      int blockCount,
      short[] scores) {
    if (blockCount == 0) {
      return 0;
    }
    if (heapCodes != null) {
      int count = scoreHeapStages(model, heapCodes, squaredRadius, blocks, blockCount, scores);
      return excludePadding(model, blocks, count, scores);
    }
    int count =
        model.codebook().stages()[0].layout().isShort()
            ? scoreShortStages(model, codes, squaredRadius, blocks, blockCount, scores)
            : scoreLongStage(model, codes[0], squaredRadius, blocks, blockCount, scores);
    return excludePadding(model, blocks, count, scores);
  }

  /**
   * Returns whether {@link #scoreAllBlocksWith} applies to this query. Where boxes or stages drop
   * blocks, each query reads other ones.
   */
  public boolean canShareBlocks(PartModel model) {
    if (heapCodes != null
        || model.boxGrid().getAxisCount() > 0
        || model.codebook().stages()[0].layout().isShort()) {
      return false;
    }
    if (preparedStageCount == 0) {
      prepareStage(model);
    }
    return fractionShift == 0;
  }

  /**
   * Scores all blocks of the part for this query and for that of {@code other}. Each must then call
   * {@link #retainBlocks}.
   *
   * @param blocks the indexes of all blocks, ascending
   * @return whether the blocks match their checksums
   */
  public boolean scoreAllBlocksWith(
      RowScorer other,
      PartModel model,
      CheckedChunks[] codes,
      int[] blocks,
      short[] scores,
      short[] otherScores) {
    return weights[0].scoreLongBlocksWith(
        other.weights[0], codes[0], blocks, model.getBlockCount(), scores, otherScores);
  }

  /** Completes {@link #scoreAllBlocksWith}, with the result of {@link #scoreBlocks}. */
  public int retainBlocks(PartModel model, double squaredRadius, int[] blocks, short[] scores) {
    int count =
        SelectionKernels.retainBlocks(
            scores, blocks, model.getBlockCount(), bounds[0].getThreshold(squaredRadius));
    return excludePadding(model, blocks, count, scores);
  }

  private static int excludePadding(PartModel model, int[] blocks, int count, short[] scores) {
    if (count > 0 && blocks[count - 1] == model.getBlockCount() - 1) {
      int paddingCount = model.getBlockCount() * BLOCK_SIZE - model.rowCount();
      int end = count * BLOCK_SIZE;
      Arrays.fill(scores, end - paddingCount, end, ScoreKernels.EXCLUDED);
    }
    return count;
  }

  private int scoreHeapStages(
      PartModel model,
      HeapCodeKernel.Stage[] codes,
      double squaredRadius,
      int[] blocks,
      int blockCount,
      short[] scores) {
    int count = blockCount;
    for (int stage = 0; stage < codes.length && count > 0; stage++) {
      if (stage == preparedStageCount) {
        prepareStage(model);
      }
      blockVerifier.loadBlocks(stage, codes[stage], blocks, count);
      int threshold = bounds[stage].getThreshold(squaredRadius);
      count =
          weights[stage].scoreHeapBlocks(codes[stage], blocks, count, stage > 0, threshold, scores);
    }
    return count;
  }

  private int scoreShortStages(
      PartModel model,
      CheckedChunks[] codes,
      double squaredRadius,
      int[] blocks,
      int blockCount,
      short[] scores) {
    positions = IntArrays.grow(positions, blockCount);
    int count = blockCount;
    for (int stage = 0; stage < codes.length && count > 0; stage++) {
      if (stage == preparedStageCount) {
        prepareStage(model);
      }
      if (!blockVerifier.verifyBlocks(stage, codes[stage], blocks, count)) {
        return DAMAGED;
      }
      int threshold = bounds[stage].getThreshold(squaredRadius);
      count =
          weights[stage].scoreShortBlocks(
              codes[stage], blocks, count, stage > 0, threshold, scores, positions);
    }
    for (int index = 0; index < count; index++) {
      System.arraycopy(
          scores, positions[index] * BLOCK_SIZE, scores, index * BLOCK_SIZE, BLOCK_SIZE);
    }
    return count;
  }

  private int scoreLongStage(
      PartModel model,
      CheckedChunks codes,
      double squaredRadius,
      int[] blocks,
      int blockCount,
      short[] scores) {
    if (preparedStageCount == 0) {
      prepareStage(model);
    }
    boolean isIntact =
        fractionShift == 0
            ? weights[0].scoreLongBlocks(codes, blocks, blockCount, scores)
            : scoreBlocksTwice(codes, blocks, blockCount, scores);
    return isIntact
        ? SelectionKernels.retainBlocks(
            scores, blocks, blockCount, bounds[0].getThreshold(squaredRadius))
        : DAMAGED;
  }

  private boolean scoreBlocksTwice(CheckedChunks codes, int[] blocks, int count, short[] scores) {
    fractionScores = ShortArrays.grow(fractionScores, scores.length);
    boolean isIntact =
        weights[0].scoreLongBlocksWith(
            fractionWeights, codes, blocks, count, scores, fractionScores);
    for (int index = 0; index < count * BLOCK_SIZE; index++) {
      scores[index] = (short) (scores[index] + (fractionScores[index] >> fractionShift));
    }
    return isIntact;
  }
}
