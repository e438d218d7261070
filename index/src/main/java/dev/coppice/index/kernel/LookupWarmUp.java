package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.BLOCK_WORD_COUNT;
import static dev.coppice.index.kernel.LookupKernels.SCORES_OFFSET;
import static dev.coppice.index.kernel.LookupKernels.SLOT_COUNT;
import static dev.coppice.index.kernel.LookupKernels.STAGE_FEATURE_COUNT;

import java.util.List;
import java.util.SplittableRandom;

/** The calls with which {@link KernelWarmUp} gets the {@link LookupKernels} compiled. */
final class LookupWarmUp {
  private static final int MAX_BLOCK_COUNT = 6;
  private static final int MAX_BOX_COUNT = 3 * BLOCK_SIZE;

  private final SplittableRandom random = new SplittableRandom(0);
  private final float[] values = new float[STAGE_FEATURE_COUNT];
  private final byte[] workspace =
      new byte[SCORES_OFFSET + MAX_BLOCK_COUNT * SLOT_COUNT * BLOCK_SIZE];
  private final byte[] boxes = new byte[2 * STAGE_FEATURE_COUNT * MAX_BOX_COUNT];
  private final byte[] boxScores = new byte[MAX_BOX_COUNT];
  private final int[] codes = new int[BLOCK_WORD_COUNT];
  private final long[] blocks = new long[MAX_BLOCK_COUNT];
  private final long[] masks = new long[MAX_BLOCK_COUNT];

  /** Returns one call of each kernel, or none if the processor does not use them. */
  List<Runnable> listCalls() {
    if (!LookupKernels.IS_SUPPORTED) {
      return List.of();
    }
    return List.of(
        () -> LookupKernels.estimateTables(values, values, values, 0, 1, workspace, 0),
        () ->
            LookupKernels.scoreBoxes(
                boxes, random.nextInt(1, MAX_BOX_COUNT), boxes, workspace, 0, boxScores),
        () -> LookupKernels.findNearScores(workspace, 0, drawCount(), drawCount(), masks),
        () -> LookupKernels.findNearThreshold(workspace, 0, drawCount(), BLOCK_SIZE),
        () -> LookupKernels.combineSlots(codes, 0, random.nextLong(), 0),
        () -> LookupKernels.loadBlocks(codes, blocks, 0, drawCount()),
        this::scoreBlocks);
  }

  /** C2 allocates registers by the profile, so a block has several slots, as where it matters. */
  private void scoreBlocks() {
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = 1 | random.nextLong(1L << random.nextInt(1, SLOT_COUNT + 1));
    }
    int previousOffset = random.nextBoolean() ? -1 : SCORES_OFFSET;
    LookupKernels.scoreBlocks(
        codes, blocks, 0, drawCount(), workspace, previousOffset, SCORES_OFFSET);
  }

  private int drawCount() {
    return random.nextInt(MAX_BLOCK_COUNT + 1);
  }
}
