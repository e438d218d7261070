package dev.coppice.index;

import java.util.List;

/** Iterates over the rows of a snapshot, until that snapshot is released. */
public final class RowCursor {
  private final List<Row> rows;
  private int index = -1;

  RowCursor(List<Row> rows) {
    this.rows = rows;
  }

  /** Advances to the next row; returns false at the end. */
  public boolean next() {
    return ++index < rows.size();
  }

  /** Returns the id of the current row. */
  public long getId() {
    return rows.get(index).id();
  }

  /** Returns the version of the current row. */
  public long getVersion() {
    return rows.get(index).version();
  }

  /** Copies the vector of the current row to {@code target} at {@code offset}. */
  public void copyVector(float[] target, int offset) {
    float[] vector = rows.get(index).vector();
    System.arraycopy(vector, 0, target, offset, vector.length);
  }
}
