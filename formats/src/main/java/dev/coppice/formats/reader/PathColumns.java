package dev.coppice.formats.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.formats.csv.CsvValues;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.TextValues;
import dev.coppice.payload.Payloads;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The directories {@code KEY=VALUE} in the path of a file, each of which is a column of its rows,
 * as in the datasets of Hive, Spark and Arrow.
 */
final class PathColumns {
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** A plus sign, and a percent sign that starts no escape, stand for themselves. */
  private static final Pattern LITERAL = Pattern.compile("\\+|%(?!\\p{XDigit}{2})");

  private final List<String> names = new ArrayList<>();
  private final List<String> ignoredNames = new ArrayList<>();
  private final Columns columns;
  private final byte[] payload;
  private final Map<String, String> valuesByKey;

  /** Creates the columns of a file whose path does not count. */
  PathColumns(ReadOptions options) {
    columns = new Columns(options);
    payload = Payloads.NONE;
    valuesByKey = Map.of();
  }

  /**
   * Reads the directories of {@code path} as it was given, and all those below {@code root}. Only
   * the latter tell the files of an import apart, so only they need an option to be ignored.
   */
  PathColumns(Path path, Path root, ReadOptions options) {
    List<String> directories =
        InputPaths.streamNames(path.toAbsolutePath().normalize().resolveSibling("")).toList();
    int rootDepth = root.toAbsolutePath().normalize().getNameCount();
    long givenDepth =
        InputPaths.streamNames(path.normalize()).filter(name -> !name.equals("..")).count() - 1;
    columns = new Columns(options);
    columns.selectId("", IdColumn.Origin.DECLARED);
    var values = new ArrayList<String>();
    try {
      for (int depth = (int) Math.min(rootDepth, directories.size() - givenDepth);
          depth < directories.size();
          depth++) {
        String[] parts = directories.get(depth).split("=", 2);
        if (parts.length == 2 && !parts[0].isEmpty()) {
          String name = decodeName(parts[0]);
          names.add(name);
          values.add(parts[1]);
          if (!columns.isStored(name)) {
            ignoredNames.add(name);
            columns.ignoreColumns(depth < rootDepth ? List.of() : List.of(name));
          }
        }
      }
      payload =
          new PayloadLayout(names, columns, _ -> true, /* allowsAbsentNames= */ true)
              .createPayload(
                  (column, type) ->
                      values.get(column).equals(NULL_PARTITION)
                          ? "null"
                          : CsvValues.convertField(
                              decodeName(values.get(column)), type, UnaryOperator.identity()));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          path + ": in the names of its directories, " + e.getMessage(), e);
    }
    valuesByKey = Payloads.split(payload);
  }

  /** Returns the columns of the file itself, which may repeat those of its path. */
  Columns createFileColumns() {
    ReadOptions options = columns.getOptions();
    return new Columns(
        options.withPayloads(options.payloads().withoutColumns(names)),
        options.payloads().columns().stream().filter(columns::hasPayloadName).toList());
  }

  boolean hasPayloadName(String name) {
    return columns.hasPayloadName(name);
  }

  boolean hasPayload() {
    return payload.length > 0;
  }

  Stream<String> streamIgnoredNames() {
    return ignoredNames.stream();
  }

  /**
   * Adds the stored columns to a row's payload. A path has no types, so its 7 agrees with a number.
   */
  byte[] addKeys(byte[] rowPayload) {
    Payloads.split(rowPayload)
        .forEach(
            (key, value) -> {
              String pathValue = valuesByKey.getOrDefault(key, value);
              if (!pathValue.equals(value) && !pathValue.equals(PayloadLayout.quoteText(value))) {
                throw new IllegalArgumentException(
                    "a row and the name of its directory have different values for the payload key %s: %s and %s"
                        .formatted(
                            Columns.quoteArgument(key),
                            TextValues.quote(value),
                            TextValues.quote(pathValue)));
              }
            });
    return Payloads.merge(payload, rowPayload);
  }

  /** The JVM and the decoder both put U+FFFD in place of bytes that are not valid text. */
  private static String decodeName(String text) {
    String decoded =
        URLDecoder.decode(
            LITERAL.matcher(text).replaceAll(match -> match.group().equals("+") ? "%2B" : "%25"),
            UTF_8);
    if (decoded.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          TextValues.quote(text) + " is not valid UTF-8; rename the directory");
    }
    return decoded;
  }
}
