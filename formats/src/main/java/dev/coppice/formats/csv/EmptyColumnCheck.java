package dev.coppice.formats.csv;

import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.ReadOptions;
import java.util.List;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * Detects a CSV file whose trailing delimiters may stand for a missing last component. Its first or
 * last component is then a column of ids.
 */
final class EmptyColumnCheck {
  private final ReadOptions options;
  private boolean couldLackComponent = true;
  private boolean couldFirstComponentBeId = true;
  private boolean couldLastComponentBeId = true;
  private boolean hasFraction;
  private boolean hasImplicitIds;

  EmptyColumnCheck(ReadOptions options) {
    this.options = options;
  }

  /** A header that names the id column, and has a trailing delimiter too, leaves no ambiguity. */
  void addHeader(CsvLayout layout, boolean hasTrailingDelimiter) {
    boolean namesIdColumn =
        layout.idColumn() != Columns.NONE && !layout.header().get(layout.idColumn()).isEmpty();
    couldLackComponent = !(namesIdColumn && hasTrailingDelimiter);
  }

  /** Adds a valid row. {@code fields} excludes its trailing empty fields. */
  void addRow(CsvLayout layout, List<String> fields, boolean hasTrailingDelimiter) {
    boolean hasIdColumnNumber = options.idColumn() != null && layout.header().isEmpty();
    couldLackComponent &=
        hasTrailingDelimiter
            && !layout.isListColumn()
            && !layout.hasIgnoredColumn()
            && !hasIdColumnNumber;
    if (!couldLackComponent) {
      return;
    }
    boolean hasIdColumn = layout.idColumn() != Columns.NONE;
    couldFirstComponentBeId =
        couldFirstComponentBeId && hasIntegerValue(fields.get(layout.idColumn() == 0 ? 1 : 0));
    couldLastComponentBeId =
        couldLastComponentBeId && !hasIdColumn && hasIntegerValue(fields.getLast());
    hasFraction = hasFraction || !fields.stream().allMatch(CsvLayout.IS_INTEGER);
    hasImplicitIds = !hasIdColumn && !options.ignoresIds() && options.idsFile() == null;
  }

  void checkRows() {
    if (couldLackComponent
        && (couldFirstComponentBeId || couldLastComponentBeId)
        && (hasFraction || hasImplicitIds)) {
      throw new IllegalArgumentException(
          ("every row ends with an empty field, and its %s component could be an id; fill the"
                  + " last column, or remove the trailing delimiters%s")
              .formatted(
                  couldFirstComponentBeId ? "first" : "last",
                  hasFraction ? "" : ", or pass --row-ids if the file has no ids"));
    }
  }

  private static boolean hasIntegerValue(String field) {
    double value = NumberUtils.toDouble(field.replace(',', '.'), Double.NaN);
    return value == Math.rint(value);
  }
}
