package dev.coppice.bench.data;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Vectors with distinct ids.
 *
 * @param ids maps a row to its id
 */
public record Points(Rows vectors, LongUnaryOperator ids) {
  /** Returns the points whose ids are their row indexes. */
  public static Points createWithRowIds(Rows vectors) {
    return new Points(vectors, LongUnaryOperator.identity());
  }

  public long getCount() {
    return vectors.count();
  }

  public long getId(long row) {
    return ids.applyAsLong(row);
  }

  public long[] readIds(long firstRow, int rowCount) {
    return LongStream.range(firstRow, firstRow + rowCount).map(ids).toArray();
  }
}
