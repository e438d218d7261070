package dev.coppice.payload;

import java.util.Arrays;
import java.util.Locale;

/** The type of a declared field. A field may also be absent, null or an array of its type. */
public enum FieldType {
  INTEGER("an integer from -2^63 to 2^63-1"),
  FLOAT("a number in the range of float64"),
  BOOLEAN("true or false"),
  KEYWORD("a string"),
  DATETIME("an RFC 3339 time with an offset, such as \"2026-03-01T09:30:00Z\""),
  GEO("{\"lat\": -90 to 90, \"lon\": -180 to 180}");

  private final String description;

  FieldType(String description) {
    this.description = description;
  }

  /** Returns the type whose {@link #toString} is {@code name}. */
  public static FieldType parse(String name) {
    for (FieldType type : values()) {
      if (type.toString().equals(name)) {
        return type;
      }
    }
    throw new IllegalArgumentException(
        "type=%s: expected one of %s".formatted(Json.quote(name), Arrays.toString(values())));
  }

  /** Returns whether a value is one {@link SortKey}. */
  boolean hasSingleKey() {
    return this != KEYWORD && this != GEO;
  }

  String describeValue() {
    return description;
  }

  /** Returns the name that users write, such as {@code geo}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
