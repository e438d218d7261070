package dev.coppice.formats.csv;

import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.IntegerRounding;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.RowSpool;
import dev.coppice.formats.input.TextValues;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.csv.CSVException;
import org.jspecify.annotations.Nullable;

/**
 * Parses delimited text with one vector per row. The first rows determine the {@link CsvLayout}.
 */
public final class CsvParser {
  private final Columns columns;
  private final ReadOptions options;
  private final RowSpool spool;
  private final CsvRows rows;
  private final CsvNumbers numbers;

  /** A spreadsheet keeps a list as text, so its elements say nothing about the other numbers. */
  private final CsvNumbers listNumbers;

  private final EmptyColumnCheck emptyColumnCheck;
  private final EvenSpacingCheck evenSpacingCheck = new EvenSpacingCheck();
  private @Nullable PayloadLayout payloadLayout;
  private long lineNumber;
  private long rowCount;
  private boolean hasListField;
  private boolean couldLastColumnBeIds = true;

  private CsvParser(Columns columns, RowSpool spool, CsvRows rows) {
    this.columns = columns;
    options = columns.getOptions();
    this.spool = spool;
    this.rows = rows;
    numbers = new CsvNumbers(rows.getDelimiter());
    listNumbers = new CsvNumbers(rows.getDelimiter());
    emptyColumnCheck = new EmptyColumnCheck(options);
  }

  public static void parseRows(BufferedReader input, Columns columns, RowSpool spool)
      throws IOException {
    // An ignored column may hold any text, also at the start of a line.
    ReadOptions options = columns.getOptions();
    boolean allowsComments =
        options.vectorColumn() == null
            && options.ignoredColumns().isEmpty()
            && !options.payloads().selectsColumns();
    var parser =
        new CsvParser(
            columns,
            spool,
            new CsvRows(input, allowsComments, options.payloads().selectsColumns()));
    try {
      parser.parseFile();
    } catch (IllegalArgumentException e) {
      throw TextValues.addLineNumber(parser.lineNumber, e);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException cause) {
        throw new IllegalArgumentException(
            "malformed CSV: %s; a quotation mark within a quoted field must be doubled, as Spark does with option('escape', '\"')"
                .formatted(cause.getMessage()),
            e);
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
    List<String> firstRecord = rows.getRecord();
    List<String> row = rows.readRow();
    List<String> commentedHeader =
        CsvLayout.findCommentedHeader(rows.getLeadingComment(), firstRow, options);
    CsvLayout layout;
    if (commentedHeader.isEmpty() && CsvLayout.isHeader(firstRow, row, options)) {
      layout = CsvLayout.parseHeader(firstRow, row, columns);
      if (columns.hasDeclaredIds()) {
        // Such a header alone is the export of an empty table.
        spool.allowEmpty();
      }
      emptyColumnCheck.addHeader(layout, firstRowHasTrailingDelimiter);
    } else {
      if (commentedHeader.isEmpty()) {
        layout = CsvLayout.inferFromRow(firstRow, firstRecordSize, columns);
      } else {
        layout = CsvLayout.parseHeader(commentedHeader, firstRow, columns);
        emptyColumnCheck.addHeader(layout, rows.getLeadingComment().matches(".*[;|,]"));
      }
      checkRowIndex(layout, followsEmptyRecord);
      checkFieldCount(layout, firstRow.size());
      checkNoMissingField(layout, firstRecordSize);
      parseDataRow(layout, firstRow, firstRecord);
      emptyColumnCheck.addRow(layout, firstRow, firstRowHasTrailingDelimiter);
    }
    for (; !row.isEmpty(); row = rows.readRow()) {
      lineNumber = rows.getLineNumber();
      checkShape(layout, row);
      checkRowIndex(layout, rows.pollSkippedRecord());
      // Trailing empty fields count unless the first row has them too.
      checkFieldCount(
          layout, rows.getRecordSize() > firstRecordSize ? rows.getRecordSize() : row.size());
      checkNoMissingField(layout, rows.getRecordSize());
      parseDataRow(layout, row, rows.getRecord());
      emptyColumnCheck.addRow(layout, row, rows.hasTrailingDelimiter());
    }
    emptyColumnCheck.checkRows();
    lineNumber = firstLineNumber;
    if (layout.hasIgnoredColumn() && rows.hasRemovedComment()) {
      throw new IllegalArgumentException(
          "a line that starts with '# ' could be a comment or a row; remove it, or pass"
              + " --ignore-columns '' to read it as a row");
    }
    if (options.hasHeader() == null && layout.header().isEmpty()) {
      if (!hasListField) {
        checkFirstRowIsNoHeader(layout);
      }
      columns.markHeaderMissing();
    }
    if (layout.isIdColumnInferred() && couldLastColumnBeIds) {
      throw new IllegalArgumentException(
          "the first and the last column could both hold the ids; pass --id-column 1 or --id-column %d"
              .formatted(firstRow.size()));
    }
  }

  private void checkFirstRowIsNoHeader(CsvLayout layout) {
    // R quotes column names, but no numbers.
    boolean hasQuotedNames =
        rows.isOnlyFirstRowQuoted() && rowCount > 1 && !layout.hasIgnoredColumn();
    if (hasQuotedNames || evenSpacingCheck.couldFirstRowBeHeader()) {
      throw new IllegalArgumentException(
          "only this row is %s, so it could be a header or a point; pass --header or --no-header"
              .formatted(hasQuotedNames ? "quoted" : "evenly spaced"));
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
    if ((!layout.vectorColumns().isEmpty() || (!layout.header().isEmpty() && layout.idColumn() > 0))
        && fieldCount > layout.columnCount()) {
      throw new IllegalArgumentException(
          "the row has %d fields, but the %s has %d; name every column, and quote fields that contain the delimiter"
              .formatted(
                  fieldCount,
                  layout.header().isEmpty() ? "first row" : "header",
                  layout.columnCount()));
    }
  }

  private PayloadLayout getPayloadLayout(CsvLayout layout) {
    if (payloadLayout == null) {
      payloadLayout = layout.createPayloadLayout(columns);
    }
    return payloadLayout;
  }

  /**
   * A missing field shifts the later ones, and a short last row may be cut. Only a list shows by
   * its form that it, and the ids before or directly after it, are in their columns.
   */
  private void checkNoMissingField(CsvLayout layout, int recordSize) {
    if (recordSize >= layout.columnCount()) {
      return;
    }
    boolean couldShift =
        layout.isListColumn()
            ? layout.idColumn() > layout.vectorColumns().getFirst() + 1
            : layout.hasIgnoredColumn();
    if (couldShift || getPayloadLayout(layout).streamColumns().findAny().isPresent()) {
      throw new IllegalArgumentException(
          "the row has %d of %d fields".formatted(recordSize, layout.columnCount()));
    }
  }

  /** {@code record} has the same fields with their surrounding spaces. */
  private void parseDataRow(CsvLayout layout, List<String> fields, List<String> record)
      throws IOException {
    if (layout.idColumn() >= fields.size()) {
      throw new IllegalArgumentException(
          "the id in column %d is missing".formatted(layout.idColumn() + 1));
    }
    OptionalLong id = OptionalLong.empty();
    var vector = new FloatArrayList(options.dimension());
    List<Integer> vectorColumns = layout.vectorColumns();
    int column = layout.idColumn();
    try {
      if (column != Columns.NONE && !options.ignoresIds()) {
        id = OptionalLong.of(TextValues.parseId(fields.get(column)));
      }
      int count = vectorColumns.isEmpty() ? fields.size() : vectorColumns.size();
      for (int index = 0; index < count; index++) {
        column = vectorColumns.isEmpty() ? index : vectorColumns.get(index);
        if (column != layout.idColumn()) {
          addComponents(
              layout.splitComponents(column < fields.size() ? fields.get(column) : ""), vector);
        }
      }
    } catch (IllegalArgumentException e) {
      boolean couldBeText =
          column != layout.idColumn()
              && !layout.isListColumn()
              && column < fields.size()
              && !CsvLayout.hasNumber(List.of(fields.get(column)));
      throw new IllegalArgumentException(
          "column %d: %s%s"
              .formatted(
                  column + 1,
                  e.getMessage(),
                  couldBeText
                      ? "; if the column holds no component, pass --vector-column NAME,"
                          + " --payload-columns NAME,... or --ignore-columns NAME,..."
                      : ""),
          e);
    }
    spool.addRow(
        id,
        vector,
        getPayloadLayout(layout)
            .createPayload(
                (index, type) ->
                    CsvValues.convertField(
                        record.get(index), type, text -> numbers.normalizeNumber(text, false))));
    evenSpacingCheck.addRow(vector);
    rowCount++;
    float lastValue = vector.getFloat(vector.size() - 1);
    couldLastColumnBeIds &= lastValue >= 0 && lastValue == Math.rint(lastValue);
  }

  private void addComponents(String[] components, FloatArrayList vector) {
    boolean isList = components.length > 1;
    hasListField |= isList;
    for (String text : components) {
      String number = (isList ? listNumbers : numbers).normalizeNumber(text, isList);
      vector.add(IntegerRounding.checkComponent(TextValues.parseComponent(number), text, options));
    }
  }
}
