package dev.coppice.index.part;

import java.util.Arrays;

/**
 * The meaning of a part's codes. Each feature belongs to one stage. A scan adds up the stages in
 * order, and drops a block as soon as the sum excludes all of its rows. Where there are several
 * stages, all are {@link CodeLayout#isShort short}.
 *
 * @param normStep the unit of the norm codes, which for any row sum to at most 511 over all stages
 * @param maxDecodedNorm at least the norm of any row's decoded features
 */
public record Codebook(CodeStage[] stages, double normStep, double maxDecodedNorm) {
  /** The most stages of a part. */
  public static final int MAX_STAGE_COUNT = 6;

  /** Returns the number of words per row. */
  public int getWordCount() {
    return Arrays.stream(stages).mapToInt(stage -> stage.layout().getWordCount()).sum();
  }
}
