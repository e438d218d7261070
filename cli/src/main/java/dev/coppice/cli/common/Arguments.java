package dev.coppice.cli.common;

import dev.coppice.bench.workload.Ranges;

/** Checks on the values of options. */
public final class Arguments {
  private Arguments() {}

  /** Returns {@code value}, or throws an error that names {@code option}. */
  public static int checkRange(String option, int value, int min, int max) {
    Ranges.checkRange(option, value, min, max);
    return value;
  }
}
