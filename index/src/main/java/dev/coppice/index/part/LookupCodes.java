package dev.coppice.index.part;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.STAGE_FEATURE_COUNT;

import dev.coppice.index.kernel.LookupKernels;

/**
 * Six bits for each feature of each row of a part with axes, in the layout of {@link
 * LookupKernels}. Level {@code c} of a feature stands for the interval from {@code c} to {@code c +
 * 1} steps above its origin. The first and last level also stand for all values beyond. The
 * features fill the stages in order, and copies of the last row fill the last block.
 *
 * @param origins by feature
 * @param steps by feature, and for those that pad the last stage; positive
 * @param blockSpread the mean squared distance between two rows of a block; not used in any bound
 * @param boxes empty if there are few blocks, and otherwise see {@link LookupKernels#scoreBoxes}
 */
public record LookupCodes(
    float[] origins, float[] steps, float blockSpread, byte[] boxes, int[][] stages) {
  public static final int MAX_STAGE_COUNT = getStageCount(PrincipalAxes.MAX_AXIS_COUNT + 1);

  /** With fewer blocks, boxes take more cache lines than they save. */
  private static final int MIN_BOXED_BLOCK_COUNT = 8;

  /** Returns the number of stages of a part. */
  public static int getStageCount(PartModel model) {
    return getStageCount(model.featureMap().getFeatureCount());
  }

  static int getStageCount(int featureCount) {
    return Math.ceilDiv(featureCount, STAGE_FEATURE_COUNT);
  }

  /** Returns the number of blocks that hold {@code rowCount} rows. */
  public static int getBlockCount(int rowCount) {
    return (rowCount + BLOCK_SIZE - 1) / BLOCK_SIZE;
  }

  /** Returns the length of the boxes of {@code rowCount} rows. */
  public static int getBoxBytes(int rowCount) {
    int blockCount = getBlockCount(rowCount);
    return blockCount < MIN_BOXED_BLOCK_COUNT
        ? 0
        : 2 * STAGE_FEATURE_COUNT * blockCount + BLOCK_SIZE;
  }
}
