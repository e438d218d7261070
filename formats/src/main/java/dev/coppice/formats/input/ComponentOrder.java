package dev.coppice.formats.input;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;

/** What orders the components of a file that has one named column for each. */
public enum ComponentOrder {
  /** The positions of the columns. */
  FILE,
  /** The numbers and the letters x, y and z in the names. */
  NAME;

  /** Names that differ only in {@code rank} have the same {@code series}. */
  private record SortKey(String series, double rank) {}

  private static final Pattern DECIMAL = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final Pattern LAST_NUMBER = Pattern.compile("(?<!\\d)\\d+(?=\\D*$)");
  private static final List<Pattern> AXIS_LETTERS =
      Stream.of("(?<!\\p{L})[xyz](?!\\p{L})", "^[xyz]", "[xyz](?!\\p{L})")
          .map(regex -> Pattern.compile(regex, Pattern.CASE_INSENSITIVE))
          .toList();

  /** Returns whether the positions of {@code names} contradict their numbers or letters. */
  public static boolean isOutOfOrder(List<String> names) {
    return !ArrayUtils.isSorted(sortColumns(names, NAME));
  }

  /** Returns the indexes of {@code names} in the order of the components. */
  static int[] sortColumns(List<String> names, @Nullable ComponentOrder order) {
    int[] columns = IntStream.range(0, names.size()).toArray();
    if (order == FILE) {
      return columns;
    }
    sortSeries(columns, names, ComponentOrder::parseNumber);
    sortSeries(columns, names, ComponentOrder::parseAxis);
    for (int index = 0; index < columns.length && order == null; index++) {
      if (columns[index] != index) {
        throw new IllegalArgumentException(
            ("the component %s precedes %s; pass --component-order name to sort the components by"
                    + " their names, or --component-order file to keep their positions")
                .formatted(
                    TextValues.quote(names.get(index)),
                    TextValues.quote(names.get(columns[index]))));
      }
    }
    return columns;
  }

  /** Sorts the columns of each series among the positions that the series occupies. */
  private static void sortSeries(
      int[] columns, List<String> names, Function<String, SortKey> parseName) {
    List<SortKey> keys = names.stream().map(parseName).toList();
    Map<String, List<Integer>> positionsBySeries =
        IntStream.range(0, columns.length)
            .boxed()
            .collect(Collectors.groupingBy(position -> keys.get(columns[position]).series()));
    for (List<Integer> positions : positionsBySeries.values()) {
      List<Integer> sorted =
          positions.stream()
              .map(position -> columns[position])
              .sorted(Comparator.comparingDouble(column -> keys.get(column).rank()))
              .toList();
      for (int index = 0; index < sorted.size(); index++) {
        columns[positions.get(index)] = sorted.get(index);
      }
    }
  }

  private static SortKey parseNumber(String name) {
    Matcher match = (DECIMAL.matcher(name).matches() ? DECIMAL : LAST_NUMBER).matcher(name);
    return match.find()
        ? createKey(name, match, Double.parseDouble(match.group()))
        : new SortKey(name, 0);
  }

  /** Prefers a letter that stands alone, as in max_y, to one that starts or ends a word. */
  private static SortKey parseAxis(String name) {
    for (Pattern pattern : AXIS_LETTERS) {
      Matcher match = pattern.matcher(name);
      if (match.find()) {
        return createKey(name, match, Character.toLowerCase(match.group().charAt(0)));
      }
    }
    return new SortKey(name, 0);
  }

  private static SortKey createKey(String name, Matcher match, double rank) {
    String series = name.substring(0, match.start()) + "\n" + name.substring(match.end());
    return new SortKey(series.toLowerCase(Locale.ROOT), rank);
  }
}
