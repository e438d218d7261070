package dev.coppice.index;

import java.util.List;
import java.util.random.RandomGenerator;

/** An immutable view of a store, usable from any thread until it is released. */
public final class Snapshot {
  final List<Row> rows;
  private final int dimension;

  Snapshot(int dimension, List<Row> rows) {
    this.dimension = dimension;
    this.rows = rows;
  }

  /** Returns the number of rows. */
  public long getRowCount() {
    return rows.size();
  }

  /** Returns min(maxCount, row count) uniformly sampled vectors, row-major. */
  public float[] sampleVectors(int maxCount, RandomGenerator random) {
    int count = Math.min(maxCount, rows.size());
    float[] sample = new float[count * dimension];
    for (int index = 0; index < count; index++) {
      float[] vector = rows.get(random.nextInt(rows.size())).vector();
      System.arraycopy(vector, 0, sample, index * dimension, dimension);
    }
    return sample;
  }

  /** Returns a cursor positioned before the first row. */
  public RowCursor openCursor() {
    return new RowCursor(rows);
  }

  /** Describes this view. The files it names exist at least until {@link #release}. */
  public StoreManifest createManifest() {
    float[] vectors = new float[rows.size() * dimension];
    for (int index = 0; index < rows.size(); index++) {
      System.arraycopy(rows.get(index).vector(), 0, vectors, index * dimension, dimension);
    }
    return new StoreManifest(
        List.of(),
        rows.stream().mapToLong(Row::id).toArray(),
        rows.stream().mapToLong(Row::version).toArray(),
        vectors);
  }

  /** Releases one acquisition, on the owner thread. */
  public void release() {}
}
