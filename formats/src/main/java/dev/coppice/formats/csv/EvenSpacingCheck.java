package dev.coppice.formats.csv;

import it.unimi.dsi.fastutil.floats.FloatList;
import java.util.stream.IntStream;

/**
 * Detects a first row that alone is evenly spaced, as column names such as wavelengths or quantiles
 * are. Such a row is also a valid point, so the user must say which it is.
 */
final class EvenSpacingCheck {
  /** Short examples often start with a row such as 0.1,0.2,0.3. */
  private static final int MIN_LATER_ROW_COUNT = 16;

  private long rowCount;
  private boolean isOnlyFirstRowEvenlySpaced;

  void addRow(FloatList vector) {
    isOnlyFirstRowEvenlySpaced =
        rowCount == 0
            ? isEvenlySpaced(vector)
            : isOnlyFirstRowEvenlySpaced && !isEvenlySpaced(vector);
    rowCount++;
  }

  /** Call it after the last row. */
  boolean couldFirstRowBeHeader() {
    return isOnlyFirstRowEvenlySpaced && rowCount > MIN_LATER_ROW_COUNT;
  }

  private static boolean isEvenlySpaced(FloatList vector) {
    if (vector.size() < 3) {
      return false;
    }
    float first = vector.getFloat(0);
    float last = vector.getFloat(vector.size() - 1);
    double step = ((double) last - first) / (vector.size() - 1);
    // Each value has been rounded to float32.
    double tolerance = 2.0 * Math.ulp(Math.max(Math.abs(first), Math.abs(last)));
    return Math.abs(step) > tolerance
        && IntStream.range(1, vector.size() - 1)
            .allMatch(
                index -> Math.abs(first + index * step - vector.getFloat(index)) <= tolerance);
  }
}
