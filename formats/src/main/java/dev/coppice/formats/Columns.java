package dev.coppice.formats;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Chooses among named columns, keys or arrays, by the same rules for every format. */
final class Columns {
  static final int NONE = -1;

  static final Predicate<String> IS_ID_NAME =
      Pattern.compile("(?i:|index|__index_level_0__|uu?id|(.*[_ -])?ids?)|.*[a-z]I[dD]s?")
          .asMatchPredicate();

  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\D*)(\\d{1,9})");

  private Columns() {}

  /** Returns the index of the only column that is named {@code name}, the value of an option. */
  static int findNamed(List<String> names, String option, String name) {
    int[] columns = findMatches(names, name::equalsIgnoreCase);
    if (columns.length != 1) {
      throw new IllegalArgumentException(
          "%s=%s matches %d of the names %s"
              .formatted(option, name, columns.length, quoteNames(names)));
    }
    return columns[0];
  }

  /**
   * Returns the id column, or {@link #NONE}, among columns that may hold anything. There a name
   * such as owner_id need not identify the row, so any possible id but {@code defaultName} is an
   * error that asks for an option.
   */
  static int findIdAmongFields(
      List<String> names, String defaultName, IntPredicate hasIntegers, ReadOptions options) {
    if (options.ignoresIds()) {
      return NONE;
    }
    if (options.idColumn() != null) {
      return findNamed(names, "--id-column", options.idColumn());
    }
    if (names.stream().anyMatch(defaultName::equalsIgnoreCase)) {
      return findNamed(names, "--id-column", defaultName);
    }
    for (int column = 0; column < names.size() && options.idsFile() == null; column++) {
      if (IS_ID_NAME.test(names.get(column)) || hasIntegers.test(column)) {
        throw new IllegalArgumentException(
            "%s could hold the ids; pass --id-column NAME, or --row-ids to use the row index"
                .formatted(TextValues.quote(names.get(column))));
      }
    }
    return NONE;
  }

  /** Returns the id column, or {@link #NONE}, where all other columns hold the vector. */
  static int findIdAmongComponents(List<String> names, ReadOptions options) {
    int[] idColumns =
        options.idColumn() == null
            ? findMatches(names, IS_ID_NAME)
            : new int[] {findNamed(names, "--id-column", options.idColumn())};
    // A vector occupies either one column per component, or one column with a list.
    int otherCount = names.size() - idColumns.length;
    if (idColumns.length > 1 || (otherCount != options.dimension() && otherCount != 1)) {
      throw new IllegalArgumentException(
          ("the header %s has %d columns, of which %d look like ids, but the cluster has"
                  + " dimension=%d; remove other rows and columns, or pass --id-column or"
                  + " --vector-column")
              .formatted(quoteNames(names), names.size(), idColumns.length, options.dimension()));
    }
    checkComponentOrder(
        names.stream()
            .filter(name -> idColumns.length == 0 || !name.equals(names.get(idColumns[0])))
            .toList());
    return idColumns.length == 0 ? NONE : idColumns[0];
  }

  /** With names such as x1,x10,x2, either the position or the number could be the component. */
  private static void checkComponentOrder(List<String> names) {
    List<Matcher> matches = names.stream().map(NUMBERED_NAME::matcher).toList();
    if (!matches.stream().allMatch(Matcher::matches)
        || matches.stream().map(match -> match.group(1)).distinct().count() != 1) {
      return;
    }
    int[] numbers = matches.stream().mapToInt(match -> Integer.parseInt(match.group(2))).toArray();
    int[] sorted = IntStream.of(numbers).sorted().toArray();
    boolean isConsecutive =
        IntStream.range(0, sorted.length).allMatch(index -> sorted[index] == sorted[0] + index);
    if (isConsecutive && !Arrays.equals(numbers, sorted)) {
      throw new IllegalArgumentException(
          "the columns %s are not in the order of their numbers; reorder or rename them"
              .formatted(quoteNames(names)));
    }
  }

  /** Returns the array with the vectors: the named one, or else the only one that is not ids. */
  static String findDataset(List<String> names, ReadOptions options) {
    if (options.dataset() == null) {
      List<String> candidates =
          names.stream()
              .filter(name -> !IS_ID_NAME.test(name) && !name.equals(options.idColumn()))
              .toList();
      if (candidates.size() == 1 && !List.of("train", "test").contains(candidates.getFirst())) {
        return candidates.getFirst();
      }
    }
    String name = options.dataset() == null ? options.defaultDataset() : options.dataset();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "--dataset=%s does not exist; the file has %s".formatted(name, names));
    }
    return name;
  }

  static String quoteNames(List<String> names) {
    return TextValues.quote(String.join(",", names));
  }

  private static int[] findMatches(List<String> names, Predicate<String> matchesName) {
    return IntStream.range(0, names.size())
        .filter(column -> matchesName.test(names.get(column)))
        .toArray();
  }
}
