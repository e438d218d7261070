package dev.coppice.cli.format;

import java.util.List;

/**
 * Detects a CSV file whose trailing delimiters may stand for a missing last component. Its first
 * component is then a column of ids: integers beside columns that have fractions.
 */
final class EmptyColumnCheck {
  private boolean couldFirstComponentBeId = true;
  private boolean hasFraction;

  /** Adds a valid row, which has {@code recordSize} fields including its trailing empty ones. */
  void addRow(CsvLayout layout, List<String> fields, int recordSize) {
    couldFirstComponentBeId =
        couldFirstComponentBeId
            && recordSize > fields.size()
            && layout.vectorColumn() == Columns.NONE
            && CsvLayout.IS_INTEGER.test(fields.get(layout.idColumn() == 0 ? 1 : 0));
    hasFraction |= couldFirstComponentBeId && !fields.stream().allMatch(CsvLayout.IS_INTEGER);
  }

  void checkRows() {
    if (couldFirstComponentBeId && hasFraction) {
      throw new IllegalArgumentException(
          "every row ends with an empty field, and its first component could be an id; fill the"
              + " last column, or remove the trailing delimiters");
    }
  }
}
