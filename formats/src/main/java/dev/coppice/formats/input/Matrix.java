package dev.coppice.formats.input;

/** Vectors in a file, with random access. */
public record Matrix(long rowCount, int columnCount, RowReader reader) {
  /** Copies rows to the start of {@code target}, row-major and rounded to float32. */
  @FunctionalInterface
  public interface RowReader {
    void readRows(long firstRow, int count, float[] target);
  }
}
