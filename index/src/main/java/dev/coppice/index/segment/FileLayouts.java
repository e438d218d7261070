package dev.coppice.index.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.ValueLayout;

/** How a segment file stores values, and the checks that its readers share. */
final class FileLayouts {
  static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  /** Sections start and end at multiples of a cache line. */
  static final int LINE_BYTES = 64;

  private FileLayouts() {}

  /** Rounds up to a multiple of {@link #LINE_BYTES}. */
  static long alignToLine(long byteCount) {
    return (byteCount + LINE_BYTES - 1) & -LINE_BYTES;
  }

  /** Throws an {@link IllegalArgumentException} unless a field has its expected value. */
  static void checkField(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalArgumentException("%s=%d, expected %d".formatted(name, actual, expected));
    }
  }
}
