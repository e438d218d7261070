package dev.coppice.index.part;

import dev.coppice.index.kernel.ScoreKernels;

/**
 * Everything that a query needs to interpret the codes and boxes of a part.
 *
 * @param radius at least the distance from the centroid to any row
 * @param residualVariance the mean squared norm that the axes leave out; not used in any bound
 */
public record PartModel(
    int rowCount,
    double radius,
    double residualVariance,
    FeatureMap featureMap,
    Codebook codebook,
    BoxGrid boxGrid) {
  /** Returns the number of blocks of rows. */
  public int getBlockCount() {
    return ScoreKernels.getBlockCount(rowCount);
  }

  /** Returns whether every row equals the centroid. */
  public boolean hasIdenticalRows() {
    // The scale brings any other part's largest component to 1 or more, so it cannot round to 0.
    boolean isEveryFeatureZero = featureMap.axisCount() == 0;
    for (int feature = 0; feature < boxGrid.minima().length; feature++) {
      isEveryFeatureZero &= boxGrid.minima()[feature] == 0 && boxGrid.maxima()[feature] == 0;
    }
    return isEveryFeatureZero;
  }

  /** Returns the size of the codes of all stages. */
  public long getCodeBytes() {
    return (long) getBlockCount() * codebook.getWordCount() * ScoreKernels.WORD_BYTES;
  }

  /** Returns the size of the boxes. */
  public long getBoxBytes() {
    return (long) ScoreKernels.getBlockCount(getBlockCount())
        * boxGrid.getAxisCount()
        * ScoreKernels.WORD_BYTES;
  }
}
