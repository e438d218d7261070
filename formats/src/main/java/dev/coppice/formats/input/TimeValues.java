package dev.coppice.formats.input;

import java.util.regex.Pattern;

/** Converts the values of datetime fields, as other programs spell them, to RFC 3339. */
public final class TimeValues {
  /** pandas, R and databases put a space between the date and the time. */
  private static final Pattern SPACED_TIME = Pattern.compile("(\"\\d{4}-\\d\\d-\\d\\d) (?=\\d)");

  /** Arrow and Polars write an offset as +0100, and DuckDB and PostgreSQL as +01. */
  private static final Pattern SHORT_OFFSET = Pattern.compile("(:[\\d.]+[-+]\\d\\d)(\\d\\d)?\"");

  private TimeValues() {}

  /** {@code json} is a string, or an array of strings. */
  public static String convertTimes(String json) {
    return SHORT_OFFSET
        .matcher(SPACED_TIME.matcher(json).replaceAll("$1T"))
        .replaceAll(match -> match.group(2) == null ? "$1:00\"" : "$1:$2\"");
  }
}
