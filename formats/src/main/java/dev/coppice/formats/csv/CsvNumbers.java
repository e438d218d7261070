package dev.coppice.formats.csv;

import dev.coppice.formats.input.TextValues;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers of one CSV file. Spreadsheets delimit with semicolons or tabs where '.' or ','
 * may be either a decimal separator or digit grouping, which only the whole file can show.
 */
final class CsvNumbers {
  private static final Predicate<String> COULD_BE_GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}").asMatchPredicate();

  private final char delimiter;
  private boolean hasPoint;
  private boolean hasComma;
  private boolean hasFraction;
  private @Nullable String ambiguousNumber;

  CsvNumbers(char delimiter) {
    this.delimiter = delimiter;
  }

  /**
   * Returns {@code text} with a decimal point. A spreadsheet groups no digits in a field that holds
   * a list.
   */
  String normalizeNumber(String text, boolean isListElement) {
    if (delimiter != ';' && delimiter != '\t') {
      return text;
    }
    if (!hasFraction && (text.contains(".") || text.contains(","))) {
      if (!COULD_BE_GROUPED.test(text)) {
        hasFraction = true;
      } else if (!isListElement) {
        ambiguousNumber = text;
      }
    }
    hasPoint |= text.contains(".");
    hasComma |= text.contains(",") && delimiter == ';';
    if (hasPoint && hasComma) {
      throw new IllegalArgumentException(
          "%s is ambiguous, because numbers contain both '.' and ','; save the file without digit grouping"
              .formatted(TextValues.quote(text)));
    }
    return hasComma ? text.replace(',', '.') : text;
  }

  /** Throws if the file, which has been parsed to its end, could consist of grouped integers. */
  void checkDigitGrouping() {
    if (ambiguousNumber != null && !hasFraction) {
      throw new IllegalArgumentException(
          "%s could be a fraction or an integer with digit grouping; save the file without grouping, or, for fractions, append a 0 to that value"
              .formatted(TextValues.quote(ambiguousNumber)));
    }
  }
}
