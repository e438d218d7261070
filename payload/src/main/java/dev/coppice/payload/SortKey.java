package dev.coppice.payload;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Maps each integer, float, boolean, datetime and coordinate to a {@code long} with the same order,
 * so that one kind of comparison serves all of them.
 */
public final class SortKey {
  private static final BigDecimal MIN_INTEGER = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_INTEGER = BigDecimal.valueOf(Long.MAX_VALUE);

  /** The ISO formats of java.time also accept times without seconds, and years of 9 digits. */
  private static final Pattern RFC_3339 =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)[Tt ](\\d\\d):(\\d\\d):(\\d\\d)(?:\\.(\\d{1,6})\\d*+)?"
              + "(?:[Zz]|([+-])([01]\\d|2[0-3]):([0-5]\\d))");

  private SortKey() {}

  public static long fromDouble(double value) {
    long bits = Double.doubleToLongBits(value + 0.0); // The sum turns -0.0 into 0.0.
    return bits < 0 ? -(bits & Long.MAX_VALUE) : bits;
  }

  public static double toDouble(long key) {
    return Double.longBitsToDouble(key < 0 ? -key | Long.MIN_VALUE : key);
  }

  /** Returns the microseconds since 1970, rounded down, if {@code text} is an RFC 3339 time. */
  static OptionalLong fromDatetime(String text) {
    Matcher matcher = RFC_3339.matcher(text);
    if (!matcher.matches()) {
      return OptionalLong.empty();
    }
    int[] parts = new int[6];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = Integer.parseInt(text, matcher.start(i + 1), matcher.end(i + 1), 10);
    }
    long seconds;
    try {
      int leapSecond = parts[5] == 60 ? 1 : 0; // It counts as the following second, as in POSIX.
      seconds =
          LocalDateTime.of(parts[0], parts[1], parts[2], parts[3], parts[4], parts[5] - leapSecond)
                  .toEpochSecond(ZoneOffset.UTC)
              + leapSecond;
    } catch (DateTimeException e) {
      return OptionalLong.empty();
    }
    if (matcher.group(8) != null) {
      long minutes = 60 * Long.parseLong(matcher.group(9)) + Long.parseLong(matcher.group(10));
      seconds -= matcher.group(8).equals("+") ? 60 * minutes : -60 * minutes;
    }
    String fraction = matcher.group(7);
    long micros = fraction == null ? 0 : Long.parseLong(fraction + "00000", 0, 6, 10);
    return OptionalLong.of(seconds * 1_000_000 + micros);
  }

  /** Returns {@code value} if it is an int64, such as 7, 7.0 or 7e3. */
  static OptionalLong fromInteger(BigDecimal value) {
    return value.compareTo(MIN_INTEGER) >= 0
            && value.compareTo(MAX_INTEGER) <= 0
            && value.stripTrailingZeros().scale() <= 0
        ? OptionalLong.of(value.longValue())
        : OptionalLong.empty();
  }
}
