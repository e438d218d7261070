package dev.coppice.formats.csv;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.lang3.StringUtils;

/**
 * Splits delimited text into rows of fields. Comments are removed before the CSV parser sees them,
 * because it would take a quote in a comment for the start of a field.
 */
final class CsvRows {
  /** In order of precedence: a file with tabs or semicolons may have commas within its fields. */
  private static final String DELIMITERS = "\t;|, ";

  /** Includes the space, so that a spreadsheet error such as {@code #N/A} is not skipped. */
  private static final String COMMENT_PREFIX = "# ";

  private final char delimiter;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final LongSet commentLineNumbers = new LongOpenHashSet();
  private boolean hasRemovedComment;
  private boolean hasLeadingBlankLine;
  private String leadingComment = "";
  private boolean hasSkippedRecord;
  private int lastFieldCount;
  private List<String> lastRecord = List.of();
  private boolean hasTrailingDelimiter;
  private boolean isOnlyFirstRowQuoted;

  /**
   * Reads up to the first row, which determines the delimiter.
   *
   * @param keepsText whether {@link #getRecord} must have the spaces and line ends of the file
   */
  CsvRows(BufferedReader input, boolean hasCommentsBetweenRows, boolean keepsText)
      throws IOException {
    int leadingLineCount = 0;
    var blankLines = new ArrayList<String>();
    String line = input.readLine();
    // Spreadsheets write "sep=;" above the first row.
    while (line != null && (line.isBlank() || isComment(line) || line.startsWith("sep="))) {
      if (isComment(line)) {
        leadingComment = line.strip().substring(1).strip();
      } else if (line.isBlank()) {
        blankLines.add(line);
      }
      leadingLineCount++;
      line = input.readLine();
    }
    String firstLine = line == null ? "" : line;
    String unquoted = firstLine.replaceAll("\"[^\"]*\"", "_");
    delimiter =
        (char)
            DELIMITERS
                .chars()
                .filter(value -> unquoted.strip().indexOf(value) >= 0)
                .findFirst()
                // A data frame's header starts with the delimiter if its index has no name.
                .orElse(firstLine.matches("\t(0|\"?\\p{L}.*)") ? '\t' : ',');
    // A line of spaces is a record only if it has as many delimiters as the first row.
    hasSkippedRecord =
        delimiter == ' '
            ? blankLines.contains(" ".repeat(StringUtils.countMatches(unquoted, ' ')))
            : blankLines.stream().anyMatch(blank -> blank.indexOf(delimiter) >= 0);
    hasLeadingBlankLine = !blankLines.isEmpty();
    isOnlyFirstRowQuoted = firstLine.contains("\"");
    // If a space follows every delimiter of the first row, it is no part of the values.
    boolean isPadded =
        unquoted.indexOf(delimiter) >= 0
            && StringUtils.countMatches(unquoted, delimiter + " ")
                == StringUtils.countMatches(unquoted, delimiter);
    parser =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(delimiter != ' ' && (isPadded || !keepsText))
            .setIgnoreEmptyLines(false)
            .get()
            .parse(
                new LineFilter(
                    leadingLineCount, firstLine, input, hasCommentsBetweenRows, keepsText));
    records = parser.iterator();
  }

  char getDelimiter() {
    return delimiter;
  }

  /** Returns the line on which the latest row ends. */
  long getLineNumber() {
    return parser.getCurrentLineNumber();
  }

  /** Returns the text of the last comment above the first row, or an empty string. */
  String getLeadingComment() {
    return leadingComment;
  }

  /**
   * Returns whether a record of only empty fields, such as {@code ,,}, has been skipped since the
   * last call. Data frames write a missing vector that way.
   */
  boolean pollSkippedRecord() {
    boolean result = hasSkippedRecord;
    hasSkippedRecord = false;
    return result;
  }

  /** Returns whether a line below the first row has counted as a comment. */
  boolean hasRemovedComment() {
    return hasRemovedComment;
  }

  /** Returns the field count of the last row, including its trailing empty fields. */
  int getRecordSize() {
    return lastRecord.size();
  }

  /** Returns the fields of the last row, with their spaces and the trailing empty ones. */
  List<String> getRecord() {
    return lastRecord;
  }

  /** Returns whether the last row ends with an empty field, also if the delimiter is a space. */
  boolean hasTrailingDelimiter() {
    return hasTrailingDelimiter;
  }

  /** Returns whether the first row has quotes, and no later line that was read has any. */
  boolean isOnlyFirstRowQuoted() {
    return isOnlyFirstRowQuoted;
  }

  /** Returns the next row without its trailing empty fields, or an empty list at the end. */
  List<String> readRow() {
    var fields = new ArrayList<String>();
    while (fields.isEmpty() && records.hasNext()) {
      CSVRecord record = records.next();
      checkQuotes(record);
      lastRecord = new ArrayList<>(record.size());
      for (String field : record) {
        if (delimiter != ' ' || !field.isEmpty()) {
          lastRecord.add(field);
          fields.add(field.strip());
        }
      }
      hasTrailingDelimiter = record.get(record.size() - 1).isBlank();
      while (!fields.isEmpty() && fields.getLast().isEmpty()) {
        fields.removeLast();
      }
      // In a file with several columns, one empty field is a blank line.
      hasSkippedRecord |=
          fields.isEmpty()
              && !commentLineNumbers.remove(getLineNumber())
              && (record.size() > 1 || lastFieldCount == 1);
    }
    hasSkippedRecord |= hasLeadingBlankLine && fields.size() == 1;
    hasLeadingBlankLine = false;
    lastFieldCount = fields.size();
    return fields;
  }

  /**
   * Many programs write tab-separated text without quoting. A field that starts with a quote then
   * includes all rows up to the next quote. Commas and spaces are too common in text for this test.
   */
  private void checkQuotes(CSVRecord record) {
    if (delimiter == ','
        || delimiter == ' '
        || record.stream().noneMatch(field -> field.contains("\n"))) {
      return;
    }
    if (String.join(String.valueOf(delimiter), record)
        .lines()
        .allMatch(
            line ->
                line.isBlank() || StringUtils.countMatches(line, delimiter) == record.size() - 1)) {
      throw new IllegalArgumentException(
          ("the quoted field that ends on line %d spans lines that each look like a row; quote the"
                  + " fields that start with a quotation mark, and double the marks inside them")
              .formatted(getLineNumber()));
    }
  }

  private static boolean isComment(String line) {
    String text = line.strip();
    return text.startsWith(COMMENT_PREFIX) || text.equals("#");
  }

  /** Yields the lines of the file, with a blank line in place of each comment. */
  private final class LineFilter extends Reader {
    private final BufferedReader input;
    private final boolean removesComments;
    private final boolean keepsLineEnds;
    private String text;
    private int position;
    private long lineNumber;

    LineFilter(
        int leadingLineCount,
        String firstLine,
        BufferedReader input,
        boolean removesComments,
        boolean keepsLineEnds) {
      this.keepsLineEnds = keepsLineEnds;
      text = "\n".repeat(leadingLineCount) + firstLine + "\n";
      lineNumber = leadingLineCount + 1L;
      this.input = input;
      this.removesComments = removesComments;
    }

    @Override
    public int read(char[] target, int offset, int length) throws IOException {
      if (position == text.length()) {
        if (keepsLineEnds) {
          isOnlyFirstRowQuoted = false;
          return input.read(target, offset, length);
        }
        String line = input.readLine();
        if (line == null) {
          return -1;
        }
        lineNumber++;
        if (removesComments && isComment(line)) {
          commentLineNumbers.add(lineNumber);
          hasRemovedComment = true;
          line = "";
        }
        isOnlyFirstRowQuoted = isOnlyFirstRowQuoted && !line.contains("\"");
        text = line + "\n";
        position = 0;
      }
      int count = Math.min(length, text.length() - position);
      text.getChars(position, position + count, target, offset);
      position += count;
      return count;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
