package dev.coppice.formats;

/** Vectors in a file, with random access. */
record Matrix(long rowCount, int columnCount, RowReader reader) {
  /** Copies rows to the start of {@code target}, row-major and rounded to float32. */
  @FunctionalInterface
  interface RowReader {
    void readRows(long firstRow, int count, float[] target);
  }
}
