package dev.coppice.formats.csv;

import dev.coppice.formats.Json;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.TextValues;
import dev.coppice.formats.input.TimeValues;
import dev.coppice.payload.FieldType;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Converts a CSV field to the value of a payload key. CSV has no types, so a field is text, exactly
 * as written, unless its key is declared with another type: {@code 00123} and {@code NA} stay as
 * they are.
 */
public final class CsvValues {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");

  private CsvValues() {}

  /**
   * Returns JSON text, or null for an empty field. {@code normalizeNumber} gives a number a decimal
   * point.
   */
  public static @Nullable String convertField(
      String field, @Nullable FieldType type, UnaryOperator<String> normalizeNumber) {
    if (type == null || type == FieldType.KEYWORD) {
      return field.isEmpty() ? null : PayloadLayout.quoteText(field);
    }
    String text = field.strip();
    if (text.isEmpty()) {
      return null;
    }
    if (text.startsWith("[") || type == FieldType.GEO) {
      return checkJson(text);
    }
    return switch (type) {
      case DATETIME -> TimeValues.convertTimes(PayloadLayout.quoteText(text));
      case BOOLEAN -> convertBoolean(text);
      default -> convertNumber(normalizeNumber.apply(text));
    };
  }

  /** PostgreSQL writes t and f, and SQLite and MySQL write 1 and 0. */
  private static String convertBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "1" -> "true";
      case "false", "f", "0" -> "false";
      default ->
          throw new IllegalArgumentException(TextValues.quote(text) + " is neither true nor false");
    };
  }

  private static String convertNumber(String text) {
    if (!NUMBER.matcher(text).matches()) {
      throw new IllegalArgumentException(TextValues.quote(text) + " is not a number");
    }
    return new BigDecimal(text).toString();
  }

  /** The text becomes part of an object, so it must be exactly one value. */
  private static String checkJson(String text) {
    try {
      var _ = Json.MAPPER.readTree(text);
      return text;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(TextValues.quote(text) + " is not valid JSON", e);
    }
  }
}
