package dev.coppice.cli.format;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the components of one CSV file. Spreadsheets delimit with semicolons or tabs where '.' or
 * ',' may be either a decimal separator or digit grouping, which only the whole file can show.
 */
final class CsvNumbers {
  private static final Predicate<String> COULD_BE_GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}").asMatchPredicate();

  private final char delimiter;
  private boolean hasPoint;
  private boolean hasComma;
  private boolean hasInteger;
  private boolean hasFraction;
  private @Nullable String ambiguousNumber;

  CsvNumbers(char delimiter) {
    this.delimiter = delimiter;
  }

  float parseComponent(String text) {
    if (delimiter != ';' && delimiter != '\t') {
      return TextValues.parseComponent(text);
    }
    if (!text.contains(".") && !text.contains(",")) {
      hasInteger = true;
    } else if (!hasFraction && COULD_BE_GROUPED.test(text)) {
      ambiguousNumber = text;
    } else {
      hasFraction = true;
    }
    hasPoint |= text.contains(".");
    hasComma |= text.contains(",") && delimiter == ';';
    if (hasPoint && hasComma) {
      throw new IllegalArgumentException(
          "%s is ambiguous, because numbers contain both '.' and ','; save the file without digit grouping"
              .formatted(TextValues.quote(text)));
    }
    return TextValues.parseComponent(hasComma ? text.replace(',', '.') : text);
  }

  /** Throws if the file, which has been parsed to its end, could consist of grouped integers. */
  void checkDigitGrouping() {
    // The locales that delimit with ';' group digits with '.'.
    boolean suggestsGrouping = hasInteger || (delimiter == ';' && hasPoint);
    if (ambiguousNumber != null && suggestsGrouping && !hasFraction) {
      throw new IllegalArgumentException(
          "%s could be a fraction or an integer with digit grouping; save the file without grouping, or with the delimiter ','"
              .formatted(TextValues.quote(ambiguousNumber)));
    }
  }
}
