package dev.coppice.formats.csv;

import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.ComponentOrder;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.TextValues;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * The meaning of the columns of a CSV file.
 *
 * @param header the column names, or an empty list
 * @param columnCount the fields of a row, if {@code vectorColumns} is not empty
 * @param vectorColumns the columns in the order of the components, or an empty list if every field
 *     but the id holds components, in the order of the row
 * @param isListColumn whether the only vector column holds lists, which may lack brackets
 * @param isIdColumnInferred whether only the row length suggests that the first column holds ids
 */
record CsvLayout(
    List<String> header,
    int columnCount,
    int idColumn,
    List<Integer> vectorColumns,
    boolean isListColumn,
    boolean isIdColumnInferred) {
  private static final Predicate<String> IS_NUMERIC =
      Pattern.compile("(?is)[-+\u2212]?([.,]?\\d.*|nan|inf(inity)?)|\\[.*").asMatchPredicate();
  static final Predicate<String> IS_INTEGER = Pattern.compile("-?\\d+").asMatchPredicate();
  private static final Predicate<String> IS_COLUMN_NUMBER =
      Pattern.compile("\\d{1,9}").asMatchPredicate();
  private static final Predicate<String> IS_MISSING_VALUE =
      Pattern.compile("(?i)na|<na>|#?n/a|null|none|nil|missing|\\\\N|#.+[!?]|[-.?]")
          .asMatchPredicate();

  /** One in 20,160 random rows of this length is monotonic. */
  private static final int MIN_AXIS_VALUE_COUNT = 8;

  /**
   * Returns whether {@code firstRow} has names. If that is ambiguous, the error names an option.
   */
  static boolean isHeader(List<String> firstRow, List<String> secondRow, ReadOptions options) {
    if (options.hasHeader() != null) {
      return options.hasHeader();
    }
    if (!hasNumber(firstRow)) {
      if (firstRow.stream().allMatch(IS_MISSING_VALUE)
          || (firstRow.size() > 1 && firstRow.stream().distinct().count() == 1)) {
        throw new IllegalArgumentException(
            "the row %s could be a header or a missing vector; pass --header, or remove or fill it"
                .formatted(Columns.quoteNames(firstRow)));
      }
      return true;
    }
    // Data frames name their columns 0, 1, 2, ... by default.
    List<String> numbers = firstRow.stream().filter(Columns.IS_ID_NAME.negate()).toList();
    List<String> selectedNames = listSelectedNames(options);
    boolean selectsByNumber =
        !selectedNames.isEmpty()
            && selectedNames.stream().allMatch(name -> name.matches("[1-9]\\d*"));
    if (!selectedNames.isEmpty() && !selectsByNumber && !firstRow.stream().allMatch(IS_NUMERIC)) {
      return true;
    }
    if (!couldBeColumnNumbers(numbers, secondRow) && !couldBeAxisValues(numbers, secondRow)) {
      return false;
    }
    // An empty field is an unnamed index or a missing value.
    if (numbers.size() == firstRow.size() || selectsByNumber || firstRow.lastIndexOf("") > 0) {
      throw new IllegalArgumentException(
          "the row %s could be a header or a point; pass --header or --no-header"
              .formatted(Columns.quoteNames(firstRow)));
    }
    return true;
  }

  /**
   * Returns the column names in the comment above the first row, where numpy.savetxt writes them,
   * or an empty list.
   */
  static List<String> findCommentedHeader(
      String comment, List<String> firstRow, ReadOptions options) {
    if (Boolean.FALSE.equals(options.hasHeader()) || !hasNumber(firstRow) || firstRow.size() < 2) {
      return List.of();
    }
    List<String> names = List.of(comment.split("\\s*[\t;|,]\\s*", 0));
    if (names.size() == firstRow.size()
        && (options.hasColumnNames() || names.stream().noneMatch(name -> name.contains(" ")))) {
      return names;
    }
    // Words between spaces may just as well be a sentence, unless they sort as components do.
    List<String> words = names.size() == firstRow.size() ? names : List.of(comment.split(" +", 0));
    if (words.size() != firstRow.size()
        || options.hasColumnNames()
        || ComponentOrder.isOutOfOrder(words)) {
      return words.size() == firstRow.size() ? words : List.of();
    }
    int firstComponent = firstRow.size() > options.dimension() ? 1 : 0;
    if (options.hasHeader() != null
        || words.stream().skip(firstComponent).anyMatch(Columns.IS_ID_NAME)) {
      throw new IllegalArgumentException(
          "the comment %s could be a header; remove it or its '#', or pass --id-column NAME or --no-header"
              .formatted(TextValues.quote(comment)));
    }
    return List.of();
  }

  /** {@code row} is the first row of data, or empty. */
  static CsvLayout parseHeader(List<String> names, List<String> row, Columns columns) {
    String vectorName = columns.getOptions().vectorColumn();
    int vectorColumn =
        vectorName == null
            ? findListColumn(names, row, columns)
            : Columns.findNamed(names, "--vector-column", vectorName);
    if (vectorColumn != Columns.NONE) {
      int idColumn = columns.selectIdBesideList(names, vectorColumn);
      return new CsvLayout(names, names.size(), idColumn, List.of(vectorColumn), true, false);
    }
    Columns.Components components = columns.selectComponents(names);
    boolean usesAllInOrder =
        components
            .vectorColumns()
            .equals(
                IntStream.range(0, names.size())
                    .filter(column -> column != components.idColumn())
                    .boxed()
                    .toList());
    return new CsvLayout(
        names,
        names.size(),
        components.idColumn(),
        usesAllInOrder ? List.of() : components.vectorColumns(),
        false,
        false);
  }

  /** Returns the layout of a file without names, where the options give column numbers. */
  static CsvLayout inferFromRow(List<String> firstRow, int recordSize, Columns columns) {
    ReadOptions options = columns.getOptions();
    if (!listSelectedNames(options).isEmpty()) {
      // An empty last field is a column only if the options ignore it.
      int columnCount =
          options.isIgnored(Integer.toString(recordSize))
                  || (options.ignoresOtherColumns() && options.vectorColumn() != null)
              ? recordSize
              : firstRow.size();
      CsvLayout layout = parseHeader(listNumbers(columnCount), List.of(), columns);
      return new CsvLayout(
          List.of(),
          columnCount,
          layout.idColumn,
          layout.vectorColumns,
          layout.isListColumn,
          false);
    }
    int valueCount = firstRow.stream().mapToInt(field -> splitField(field).length).sum();
    if (valueCount != options.dimension() + 1 || TextValues.startsList(firstRow.getFirst())) {
      return new CsvLayout(List.of(), 0, Columns.NONE, List.of(), false, false);
    }
    if (!IS_INTEGER.test(firstRow.getFirst())) {
      throw new IllegalArgumentException(
          "the row has %d values, but the collection has dimension=%d; pass --id-column NUMBER or --ignore-columns NUMBER"
              .formatted(valueCount, options.dimension()));
    }
    columns.selectId("1", IdColumn.Origin.POSITION);
    return new CsvLayout(
        List.of(), 0, 0, List.of(), false, !TextValues.startsList(firstRow.getLast()));
  }

  static boolean hasNumber(List<String> fields) {
    return fields.stream().anyMatch(IS_NUMERIC);
  }

  /** Returns whether some column holds neither the id nor components. */
  boolean hasIgnoredColumn() {
    return !vectorColumns.isEmpty()
        && vectorColumns.size() + (idColumn == Columns.NONE ? 0 : 1) < columnCount;
  }

  /** Assigns the payload columns. Without a header, their names are their numbers. */
  PayloadLayout createPayloadLayout(Columns columns) {
    List<String> names = header.isEmpty() ? listNumbers(columnCount) : header;
    return new PayloadLayout(
        names,
        columns,
        name -> names.indexOf(name) != idColumn && !vectorColumns.contains(names.indexOf(name)),
        /* allowsAbsentNames= */ false);
  }

  /**
   * Returns the only column whose name says that it holds the vectors, if {@code row} has any list,
   * or {@link Columns#NONE}. Values cannot choose it, since they differ between files.
   */
  private static int findListColumn(List<String> names, List<String> row, Columns columns) {
    int[] candidates =
        IntStream.range(0, names.size())
            .filter(column -> columns.couldHoldComponents(names.get(column)))
            .toArray();
    int[] named =
        IntStream.of(candidates)
            .filter(column -> names.get(column).matches("(?i)vector|embedding"))
            .toArray();
    boolean hasOtherColumns =
        candidates.length > 1 || columns.getOptions().payloads().storesOtherColumns();
    boolean hasLists = row.isEmpty() || row.stream().anyMatch(TextValues::startsList);
    return hasOtherColumns && hasLists && named.length == 1 ? named[0] : Columns.NONE;
  }

  private static List<String> listNumbers(int columnCount) {
    return IntStream.rangeClosed(1, columnCount).mapToObj(Integer::toString).toList();
  }

  /** Returns the vector components in {@code field}. */
  String[] splitComponents(String field) {
    return isListColumn ? TextValues.splitList(field) : splitField(field);
  }

  private static List<String> listSelectedNames(ReadOptions options) {
    return Stream.concat(
            Stream.of(options.idColumn(), options.vectorColumn()).filter(Objects::nonNull),
            Stream.concat(options.ignoredColumns().stream(), options.payloads().streamNames()))
        .toList();
  }

  private static String[] splitField(String field) {
    return TextValues.startsList(field) ? TextValues.splitList(field) : new String[] {field};
  }

  /** Names such as wavelengths are monotonic. So are the rows of some data sets, but then all. */
  private static boolean couldBeAxisValues(List<String> fields, List<String> nextRow) {
    return fields.size() >= MIN_AXIS_VALUE_COUNT
        && nextRow.size() >= fields.size()
        && isStrictlyMonotonic(fields)
        && !isStrictlyMonotonic(nextRow.subList(nextRow.size() - fields.size(), nextRow.size()));
  }

  private static boolean isStrictlyMonotonic(List<String> fields) {
    double[] values =
        fields.stream()
            .mapToDouble(field -> NumberUtils.toDouble(field.replace(',', '.'), Double.NaN))
            .toArray();
    return IntStream.range(1, values.length).allMatch(index -> values[index] > values[index - 1])
        || IntStream.range(1, values.length).allMatch(index -> values[index] < values[index - 1]);
  }

  /** Numeric names are increasing integers: evenly spaced, or above a row with other numbers. */
  private static boolean couldBeColumnNumbers(List<String> fields, List<String> nextRow) {
    if (fields.isEmpty() || !fields.stream().allMatch(IS_COLUMN_NUMBER)) {
      return false;
    }
    int[] numbers = fields.stream().mapToInt(Integer::parseInt).toArray();
    int[] steps =
        IntStream.range(1, numbers.length)
            .map(index -> numbers[index] - numbers[index - 1])
            .distinct()
            .toArray();
    boolean isEvenlySpaced = steps.length == 1 && (numbers.length > 2 || steps[0] == 1);
    return IntStream.of(steps).allMatch(step -> step > 0)
        && (isEvenlySpaced || !nextRow.stream().allMatch(IS_INTEGER));
  }
}
