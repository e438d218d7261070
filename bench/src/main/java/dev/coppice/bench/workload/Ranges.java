package dev.coppice.bench.workload;

import java.math.BigDecimal;

/** Validates numeric parameters. */
public final class Ranges {
  /** The highest accepted rate of queries or writes, per second. */
  public static final double MAX_RATE = 100_000_000;

  static final double MIN_DURATION_SECONDS = 0.001;
  static final double MAX_DURATION_SECONDS = 7 * 86_400;

  private Ranges() {}

  /** Throws an {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "%s=%s is outside the range %s to %s"
              .formatted(name, formatNumber(value), formatNumber(min), formatNumber(max)));
    }
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
