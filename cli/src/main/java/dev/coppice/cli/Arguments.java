package dev.coppice.cli;

/** Checks on the values of options. */
final class Arguments {
  private Arguments() {}

  /** Returns {@code value}, or throws an error that names {@code option}. */
  static int checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s=%d is outside the range %d to %d".formatted(option, value, min, max));
    }
    return value;
  }
}
