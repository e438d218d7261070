package dev.coppice.formats;

/** Formats quantities for messages. */
public final class Counts {
  private Counts() {}

  /** Returns {@code count} with digit grouping, and {@code noun}, whose plural must end in "s". */
  public static String formatCount(long count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }
}
