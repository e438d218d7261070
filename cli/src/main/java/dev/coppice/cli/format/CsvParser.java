package dev.coppice.cli.format;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Parses delimited text with one vector per row. The first row determines the delimiter and the
 * {@link CsvLayout}.
 */
final class CsvParser {
  /** In order of precedence: a file with tabs or semicolons may have commas within its fields. */
  private static final String DELIMITERS = "\t;|,";

  /** Includes the space, so that a spreadsheet error such as {@code #N/A} is not skipped. */
  private static final String COMMENT_PREFIX = "# ";

  private static final int MAX_PREAMBLE_CHARS = 1 << 22;

  private final ReadOptions options;
  private final RowSpool spool;
  private final char delimiter;
  private @Nullable CsvLayout layout;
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
    if (fields.isEmpty() || isComment(fields)) {
      return;
    }
    if (layout != null) {
      if (fields.size() > 1 && !CsvLayout.hasNumber(fields)) {
        throw new IllegalArgumentException(
            "the row %s has no number; remove any title, and keep at most one header row"
                .formatted(TextValues.quote(String.join(String.valueOf(delimiter), fields))));
      }
      parseDataRow(layout, fields);
    } else if (!fields.getFirst().startsWith("sep=")) {
      // Spreadsheets write "sep=;" above the first row.
      layout = CsvLayout.detectLayout(fields, delimiter, options);
      if (!layout.hasHeader()) {
        parseDataRow(layout, fields);
      }
    }
  }

  /** Beside a named vector column, the first column may hold any text. */
  private boolean isComment(List<String> fields) {
    return (layout == null || options.vectorColumn() == null)
        && (fields.getFirst() + " ").startsWith(COMMENT_PREFIX);
  }

  private void parseDataRow(CsvLayout columns, List<String> fields) throws IOException {
    OptionalLong id = OptionalLong.empty();
    var vector = new FloatArrayList(options.dimension());
    for (int column = 0; column < fields.size(); column++) {
      try {
        if (column == columns.idColumn()) {
          id = OptionalLong.of(TextValues.parseId(fields.get(column)));
          continue;
        }
        for (String text : columns.splitComponents(column, fields.get(column))) {
          vector.add(TextValues.parseComponent(normalizeDecimalSeparator(text)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "column %d: %s".formatted(column + 1, e.getMessage()), e);
      }
    }
    if (columns.idColumn() != CsvLayout.NO_COLUMN && id.isEmpty()) {
      throw new IllegalArgumentException(
          "the id in column %d is missing".formatted(columns.idColumn() + 1));
    }
    spool.addRow(id, vector);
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
