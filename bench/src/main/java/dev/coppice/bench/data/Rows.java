package dev.coppice.bench.data;

import dev.coppice.formats.npy.NpyArray;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * An immutable sequence of vectors that any thread can read in any order.
 *
 * @param reader returns the vector of a row; callers do not modify it
 */
public record Rows(int dimension, long count, LongFunction<float[]> reader) {
  /** The row count of a generated sequence without an end. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  /** Maps a floating-point .npy matrix. */
  public static Rows open(Path path) throws IOException {
    NpyArray array = NpyArray.open(path);
    if (array.getRank() != 2 || !array.getType().isFloatingPoint()) {
      throw new IOException(
          "%s: expected a floating-point array of shape [n, dimension], found dtype=%s with rank=%d"
              .formatted(path, array.getType(), array.getRank()));
    }
    return new Rows(
        array.getColumnCount(),
        array.getRowCount(),
        row -> {
          float[] vector = new float[array.getColumnCount()];
          array.readRows(row, 1, vector);
          return vector;
        });
  }

  public float[] readRow(long row) {
    return reader.apply(row);
  }

  /** Returns {@code rowCount} consecutive rows, concatenated. Reads them in parallel. */
  public float[] readRows(long firstRow, int rowCount) {
    float[] vectors = new float[Math.multiplyExact(rowCount, dimension)];
    LongStream.range(0, rowCount)
        .parallel()
        .forEach(
            index ->
                System.arraycopy(
                    readRow(firstRow + index), 0, vectors, (int) index * dimension, dimension));
    return vectors;
  }

  /** Returns a view whose row {@code i} is row {@code toSourceRow(i)} of this sequence. */
  public Rows select(long rowCount, LongUnaryOperator toSourceRow) {
    return new Rows(dimension, rowCount, row -> readRow(toSourceRow.applyAsLong(row)));
  }

  /** Returns a view of at most {@code maxRowCount} leading rows. */
  public Rows limit(long maxRowCount) {
    return new Rows(dimension, Math.min(count, maxRowCount), reader);
  }
}
