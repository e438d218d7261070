package dev.coppice.client.ingest;

import java.util.SplittableRandom;

/**
 * Draws a uniform sample without replacement in one pass over a known number of rows (Knuth's
 * selection sampling).
 */
public final class RowSampler {
  private final int dimension;
  private final float[] sample;
  private final SplittableRandom random;
  private long remainingRowCount;
  private int missingRowCount;

  public RowSampler(long rowCount, int sampleSize, int dimension) {
    this.dimension = dimension;
    sample = new float[Math.multiplyExact(sampleSize, dimension)];
    random = new SplittableRandom(rowCount);
    remainingRowCount = rowCount;
    missingRowCount = sampleSize;
  }

  public void addRows(float[] vectors) {
    for (int offset = 0; offset < vectors.length && missingRowCount > 0; offset += dimension) {
      if (random.nextLong(remainingRowCount--) < missingRowCount) {
        System.arraycopy(vectors, offset, sample, --missingRowCount * dimension, dimension);
      }
    }
  }

  /** Returns the sampled rows, once all rows have been added. */
  public float[] getSample() {
    return sample;
  }
}
