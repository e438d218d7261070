package dev.coppice.cli.format;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Parses delimited text with one vector per row. The first row determines the delimiter, the header
 * and the id column; where it is ambiguous, parsing stops and names the option that decides.
 */
final class CsvParser {
  /** In order of precedence: a file with tabs or semicolons may have commas within its fields. */
  private static final String DELIMITERS = "\t;|,";

  /** Includes the space, so that a spreadsheet error such as {@code #N/A} is not skipped. */
  private static final String COMMENT_PREFIX = "# ";

  private static final int NO_COLUMN = -1;
  private static final int MAX_PREAMBLE_CHARS = 1 << 22;
  private static final Pattern NUMERIC_FIELD =
      Pattern.compile("(?is)[-+\u2212]?([.,]?\\d.*|nan|inf(inity)?)|\\[.*");
  private static final Pattern ID_COLUMN_NAME = Pattern.compile("(?i)|index|(.*[_ -])?ids?");

  private final ReadOptions options;
  private final RowSpool spool;
  private final char delimiter;
  private boolean isLayoutKnown;
  private int idColumn = NO_COLUMN;
  private boolean hasDecimalPoint;
  private boolean hasDecimalComma;

  private CsvParser(ReadOptions options, RowSpool spool, char delimiter) {
    this.options = options;
    this.spool = spool;
    this.delimiter = delimiter;
  }

  static void parseRows(BufferedReader input, ReadOptions options, RowSpool spool)
      throws IOException {
    char delimiter = detectDelimiter(input);
    var rowParser = new CsvParser(options, spool, delimiter);
    CSVParser parser =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(delimiter != ' ')
            .get()
            .parse(input);
    try (parser) {
      for (CSVRecord record : parser) {
        rowParser.parseRecord(record);
      }
    } catch (IllegalArgumentException e) {
      throw TextValues.addLineNumber(parser.getCurrentLineNumber(), e);
    } catch (UncheckedIOException e) {
      throw e.getCause() instanceof CSVException cause
          ? new IllegalArgumentException("malformed CSV: " + cause.getMessage(), e)
          : e;
    }
  }

  private static char detectDelimiter(BufferedReader input) throws IOException {
    input.mark(MAX_PREAMBLE_CHARS);
    String line = input.readLine();
    while (line != null && (line.isBlank() || line.startsWith(COMMENT_PREFIX))) {
      line = input.readLine();
    }
    input.reset();
    String unquoted = line == null ? "" : line.replaceAll("\"[^\"]*\"", "_").strip();
    for (char candidate : (DELIMITERS + ' ').toCharArray()) {
      if (unquoted.indexOf(candidate) >= 0) {
        return candidate;
      }
    }
    return ',';
  }

  private void parseRecord(CSVRecord record) throws IOException {
    var fields = new ArrayList<String>(record.size());
    for (String field : record) {
      if (delimiter != ' ' || !field.isEmpty()) {
        fields.add(field.strip());
      }
    }
    while (!fields.isEmpty() && fields.getLast().isEmpty()) {
      fields.removeLast();
    }
    if (fields.isEmpty() || (fields.getFirst() + " ").startsWith(COMMENT_PREFIX)) {
      return;
    }
    if (isLayoutKnown) {
      if (fields.size() > 1 && fields.stream().noneMatch(NUMERIC_FIELD.asMatchPredicate())) {
        throw new IllegalArgumentException(
            "the row %s has no number; remove any title, and keep at most one header row"
                .formatted(TextValues.quote(String.join(String.valueOf(delimiter), fields))));
      }
      parseDataRow(fields);
    } else if (!fields.getFirst().startsWith("sep=")) {
      // Spreadsheets write "sep=;" above the first row.
      parseFirstRow(fields);
      isLayoutKnown = true;
    }
  }

  private void parseFirstRow(List<String> fields) throws IOException {
    if (isHeader(fields)) {
      idColumn = findIdColumn(fields);
      return;
    }
    int valueCount = fields.stream().mapToInt(field -> splitField(field).length).sum();
    if (valueCount == options.dimension() + 1 && fields.getFirst().matches("-?\\d+")) {
      idColumn = 0;
    }
    parseDataRow(fields);
  }

  private boolean isHeader(List<String> fields) {
    if (options.idColumn() != null) {
      return true;
    }
    if (options.hasHeader() != null) {
      return options.hasHeader();
    }
    if (fields.stream().noneMatch(NUMERIC_FIELD.asMatchPredicate())) {
      return true;
    }
    // Data frames name their columns 0, 1, 2, ... by default.
    if (fields.size() > 1 && ID_COLUMN_NAME.matcher(fields.getFirst()).matches()) {
      return isCountFromZero(fields.subList(1, fields.size()));
    }
    if (fields.size() > 1 && fields.size() == options.dimension() && isCountFromZero(fields)) {
      throw new IllegalArgumentException(
          "the row 0, 1, ... could be a header or a vector; pass --header or --no-header");
    }
    return false;
  }

  private static boolean isCountFromZero(List<String> fields) {
    return IntStream.range(0, fields.size())
        .allMatch(index -> fields.get(index).equals(Integer.toString(index)));
  }

  private int findIdColumn(List<String> names) {
    String requiredName = options.idColumn();
    int[] columns =
        IntStream.range(0, names.size())
            .filter(
                column ->
                    requiredName == null
                        ? ID_COLUMN_NAME.matcher(names.get(column)).matches()
                        : names.get(column).equalsIgnoreCase(requiredName))
            .toArray();
    if (requiredName != null && columns.length != 1) {
      throw new IllegalArgumentException(
          "the header has %d columns named --id-column=%s".formatted(columns.length, requiredName));
    }
    // A vector occupies either one column per component, or one column with a list.
    int vectorColumnCount = names.size() - Math.min(1, columns.length);
    if (columns.length > 1
        || (vectorColumnCount != options.dimension() && vectorColumnCount != 1)) {
      throw new IllegalArgumentException(
          ("the header %s has %d columns, of which %d look like ids, but the cluster has"
                  + " dimension=%d; remove other rows and columns, or pass --id-column")
              .formatted(
                  TextValues.quote(String.join(String.valueOf(delimiter), names)),
                  names.size(),
                  columns.length,
                  options.dimension()));
    }
    return columns.length == 0 ? NO_COLUMN : columns[0];
  }

  private void parseDataRow(List<String> fields) throws IOException {
    OptionalLong id = OptionalLong.empty();
    var vector = new FloatArrayList(options.dimension());
    for (int column = 0; column < fields.size(); column++) {
      try {
        if (column == idColumn) {
          id = OptionalLong.of(TextValues.parseId(fields.get(column)));
          continue;
        }
        for (String text : splitField(fields.get(column))) {
          vector.add(TextValues.parseComponent(normalizeDecimalSeparator(text)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "column %d: %s".formatted(column + 1, e.getMessage()), e);
      }
    }
    if (idColumn != NO_COLUMN && id.isEmpty()) {
      throw new IllegalArgumentException("the id in column %d is missing".formatted(idColumn + 1));
    }
    spool.addRow(id, vector);
  }

  private static String[] splitField(String field) {
    return field.startsWith("[") ? TextValues.splitList(field) : new String[] {field};
  }

  /** Spreadsheets separate fields with semicolons where the decimal separator is a comma. */
  private String normalizeDecimalSeparator(String text) {
    if (delimiter != ';') {
      return text;
    }
    hasDecimalPoint |= text.contains(".");
    hasDecimalComma |= text.contains(",");
    if (hasDecimalPoint && hasDecimalComma) {
      throw new IllegalArgumentException(
          "%s is ambiguous, because numbers contain both '.' and ','; save the file without digit grouping"
              .formatted(TextValues.quote(text)));
    }
    return text.replace(',', '.');
  }
}
