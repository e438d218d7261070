package dev.coppice.cli.format;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The meaning of the columns of a CSV file.
 *
 * @param vectorColumn the column that holds each vector as a list, or {@link #NO_COLUMN} if every
 *     column but the id holds components
 */
record CsvLayout(boolean hasHeader, int idColumn, int vectorColumn) {
  static final int NO_COLUMN = -1;

  private static final Predicate<String> IS_NUMERIC =
      Pattern.compile("(?is)[-+\u2212]?([.,]?\\d.*|nan|inf(inity)?)|\\[.*").asMatchPredicate();
  private static final Predicate<String> IS_ID_NAME =
      Pattern.compile("(?i)|index|(.*[_ -])?ids?").asMatchPredicate();

  /** Infers the layout from the first row. If that is ambiguous, the error names an option. */
  static CsvLayout detectLayout(List<String> fields, char delimiter, ReadOptions options) {
    if (isHeader(fields, options)) {
      return parseHeader(fields, delimiter, options);
    }
    int valueCount = fields.stream().mapToInt(field -> splitField(field).length).sum();
    boolean hasIds = valueCount == options.dimension() + 1 && fields.getFirst().matches("-?\\d+");
    return new CsvLayout(false, hasIds ? 0 : NO_COLUMN, NO_COLUMN);
  }

  static boolean hasNumber(List<String> fields) {
    return fields.stream().anyMatch(IS_NUMERIC);
  }

  /** Returns the vector components in {@code field}, which is not the id. */
  String[] splitComponents(int column, String field) {
    if (vectorColumn == NO_COLUMN) {
      return splitField(field);
    }
    return column == vectorColumn ? TextValues.splitList(field) : new String[0];
  }

  private static String[] splitField(String field) {
    return field.startsWith("[") ? TextValues.splitList(field) : new String[] {field};
  }

  private static boolean isHeader(List<String> fields, ReadOptions options) {
    if (options.hasColumnNames()) {
      return true;
    }
    if (options.hasHeader() != null) {
      return options.hasHeader();
    }
    if (!hasNumber(fields)) {
      return true;
    }
    // Data frames name their columns 0, 1, 2, ... by default.
    if (fields.size() > 1 && IS_ID_NAME.test(fields.getFirst())) {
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

  private static CsvLayout parseHeader(List<String> names, char delimiter, ReadOptions options) {
    // Among arbitrary other columns, a name such as owner_id need not identify the row.
    Predicate<String> isIdName =
        options.vectorColumn() == null ? IS_ID_NAME : "id"::equalsIgnoreCase;
    int[] idColumns =
        options.idColumn() == null
            ? findColumns(names, isIdName)
            : new int[] {findNamedColumn(names, "--id-column", options.idColumn())};
    int vectorColumn =
        options.vectorColumn() == null
            ? NO_COLUMN
            : findNamedColumn(names, "--vector-column", options.vectorColumn());
    // A vector occupies either one column per component, or one column with a list.
    int otherCount = names.size() - idColumns.length;
    boolean hasVector =
        vectorColumn != NO_COLUMN || otherCount == options.dimension() || otherCount == 1;
    if (idColumns.length > 1 || !hasVector) {
      throw new IllegalArgumentException(
          ("the header %s has %d columns, of which %d look like ids, but the cluster has"
                  + " dimension=%d; remove other rows and columns, or pass --id-column or"
                  + " --vector-column")
              .formatted(
                  TextValues.quote(String.join(String.valueOf(delimiter), names)),
                  names.size(),
                  idColumns.length,
                  options.dimension()));
    }
    return new CsvLayout(true, idColumns.length == 0 ? NO_COLUMN : idColumns[0], vectorColumn);
  }

  private static int findNamedColumn(List<String> names, String option, String name) {
    int[] columns = findColumns(names, name::equalsIgnoreCase);
    if (columns.length != 1) {
      throw new IllegalArgumentException(
          "the header has %d columns named %s=%s".formatted(columns.length, option, name));
    }
    return columns[0];
  }

  private static int[] findColumns(List<String> names, Predicate<String> matchesName) {
    return IntStream.range(0, names.size())
        .filter(column -> matchesName.test(names.get(column)))
        .toArray();
  }
}
