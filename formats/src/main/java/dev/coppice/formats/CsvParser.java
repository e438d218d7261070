package dev.coppice.formats;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.csv.CSVException;

/**
 * Parses delimited text with one vector per row. The first rows determine the {@link CsvLayout}.
 */
final class CsvParser {
  private final ReadOptions options;
  private final RowSpool spool;
  private final CsvRows rows;
  private final CsvNumbers numbers;
  private final EmptyColumnCheck emptyColumnCheck;
  private final NumericHeaderCheck numericHeaderCheck = new NumericHeaderCheck();
  private long lineNumber;
  private boolean hasListField;
  private boolean couldLastColumnBeIds = true;

  private CsvParser(ReadOptions options, RowSpool spool, CsvRows rows) {
    this.options = options;
    this.spool = spool;
    this.rows = rows;
    numbers = new CsvNumbers(rows.getDelimiter());
    emptyColumnCheck = new EmptyColumnCheck(options);
  }

  static void parseRows(BufferedReader input, ReadOptions options, RowSpool spool)
      throws IOException {
    // Beside a named vector column, the first column may hold any text.
    var parser = new CsvParser(options, spool, new CsvRows(input, options.vectorColumn() == null));
    try {
      parser.parseFile();
    } catch (IllegalArgumentException e) {
      throw TextValues.addLineNumber(parser.lineNumber, e);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException cause) {
        throw new IllegalArgumentException("malformed CSV: " + cause.getMessage(), e);
      }
      throw e.getCause();
    }
    parser.numbers.checkDigitGrouping();
  }

  private void parseFile() throws IOException {
    List<String> firstRow = rows.readRow();
    if (firstRow.isEmpty()) {
      return;
    }
    int firstRecordSize = rows.getRecordSize();
    boolean firstRowHasTrailingDelimiter = rows.hasTrailingDelimiter();
    long firstLineNumber = rows.getLineNumber();
    lineNumber = firstLineNumber;
    boolean followsEmptyRecord = rows.pollSkippedRecord();
    List<String> row = rows.readRow();
    List<String> commentedHeader =
        CsvLayout.findCommentedHeader(rows.getLeadingComment(), firstRow, options);
    CsvLayout layout;
    if (commentedHeader.isEmpty() && CsvLayout.isHeader(firstRow, row, options)) {
      layout = CsvLayout.parseHeader(firstRow, row, options);
      emptyColumnCheck.addHeader(layout, firstRowHasTrailingDelimiter);
    } else {
      if (commentedHeader.isEmpty()) {
        layout = CsvLayout.inferFromRow(firstRow, options);
      } else {
        layout = CsvLayout.parseHeader(commentedHeader, firstRow, options);
        emptyColumnCheck.addHeader(layout, rows.getLeadingComment().matches(".*[;|,]"));
      }
      checkRowIndex(layout, followsEmptyRecord);
      checkFieldCount(layout, firstRow.size());
      parseDataRow(layout, firstRow);
      emptyColumnCheck.addRow(layout, firstRow, firstRowHasTrailingDelimiter);
    }
    for (; !row.isEmpty(); row = rows.readRow()) {
      lineNumber = rows.getLineNumber();
      checkShape(layout, row);
      checkRowIndex(layout, rows.pollSkippedRecord());
      // Trailing empty fields count unless the first row has them too.
      checkFieldCount(
          layout, rows.getRecordSize() > firstRecordSize ? rows.getRecordSize() : row.size());
      parseDataRow(layout, row);
      emptyColumnCheck.addRow(layout, row, rows.hasTrailingDelimiter());
    }
    emptyColumnCheck.checkRows();
    lineNumber = firstLineNumber;
    if (options.hasHeader() == null && layout.header().isEmpty() && !hasListField) {
      numericHeaderCheck.checkFirstRow(rows.isOnlyFirstRowQuoted());
    }
    if (layout.isIdColumnInferred() && couldLastColumnBeIds) {
      throw new IllegalArgumentException(
          "the first and the last column could both hold the ids; pass --id-column 1 or --id-column %d"
              .formatted(firstRow.size()));
    }
  }

  private void checkRowIndex(CsvLayout layout, boolean followsEmptyRecord) {
    if (followsEmptyRecord && (layout.idColumn() == Columns.NONE || options.ignoresIds())) {
      throw new IllegalArgumentException(
          "an earlier row has only empty fields or is an empty line, so the row index is ambiguous;"
              + " remove or fill that row");
    }
  }

  private static void checkShape(CsvLayout layout, List<String> fields) {
    if (fields.equals(layout.header()) || (fields.size() > 1 && !CsvLayout.hasNumber(fields))) {
      throw new IllegalArgumentException(
          "the row %s looks like a header; remove any title, and keep at most one header row"
              .formatted(Columns.quoteNames(fields)));
    }
  }

  private void checkFieldCount(CsvLayout layout, int fieldCount) {
    // Spaces may be repeated, so an empty field disappears and the later ones shift.
    if (rows.getDelimiter() == ' ' && fieldCount < layout.header().size()) {
      throw new IllegalArgumentException(
          "the row has %d fields, but the header has %d; with empty fields, use another delimiter than space"
              .formatted(fieldCount, layout.header().size()));
    }
    // An unquoted delimiter or an unnamed row name shifts the later columns.
    if (!layout.header().isEmpty()
        && fieldCount > layout.header().size()
        && (layout.idColumn() > 0 || layout.vectorColumn() != Columns.NONE)) {
      throw new IllegalArgumentException(
          "the row has %d fields, but the header has %d; name every column, and quote fields that contain the delimiter"
              .formatted(fieldCount, layout.header().size()));
    }
  }

  private void parseDataRow(CsvLayout layout, List<String> fields) throws IOException {
    OptionalLong id = OptionalLong.empty();
    var vector = new FloatArrayList(options.dimension());
    for (int column = 0; column < fields.size(); column++) {
      try {
        if (column != layout.idColumn()) {
          String[] components = layout.splitComponents(column, fields.get(column));
          boolean isList = components.length > 1;
          hasListField |= isList;
          for (String text : components) {
            vector.add(numbers.parseComponent(text, isList));
          }
        } else if (!options.ignoresIds()) {
          id = OptionalLong.of(TextValues.parseId(fields.get(column)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "column %d: %s".formatted(column + 1, e.getMessage()), e);
      }
    }
    if (layout.idColumn() >= fields.size()) {
      throw new IllegalArgumentException(
          "the id in column %d is missing".formatted(layout.idColumn() + 1));
    }
    spool.addRow(id, vector);
    numericHeaderCheck.addRow(vector);
    float lastValue = vector.getFloat(vector.size() - 1);
    couldLastColumnBeIds &= lastValue >= 0 && lastValue == Math.rint(lastValue);
  }
}
