package dev.coppice.formats.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.formats.csv.CsvValues;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.IdColumn;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.TextValues;
import dev.coppice.payload.Payloads;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * The directories {@code KEY=VALUE} in the path of a file, each of which is a column of its rows,
 * as in the datasets of Hive, Spark and Arrow.
 */
final class PathColumns {
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";
  private static final String ERROR_PREFIX = "in the names of its directories, ";

  /** A plus sign, and a percent sign that starts no escape, stand for themselves. */
  private static final Pattern LITERAL = Pattern.compile("\\+|%(?!\\p{XDigit}{2})");

  /** {@code isShared} says whether all files of the import lie under the directory. */
  private record Directory(String name, String encodedValue, boolean isShared) {}

  private final List<Directory> directories = new ArrayList<>();
  private final List<String> ignoredNames = new ArrayList<>();
  private final Columns columns;
  private byte[] payload = Payloads.NONE;

  /** The values that a row may repeat, but not contradict. */
  private Map<String, String> partitionValuesByKey = Map.of();

  /** Creates the columns of a file whose path does not count. */
  PathColumns(ReadOptions options) {
    columns = new Columns(options);
  }

  /**
   * Reads the directories of {@code path} as it was given, and all those below {@code root}. Only
   * the latter tell the files of an import apart, so only they need an option to be ignored.
   */
  PathColumns(Path path, Path root, ReadOptions options, boolean readsSharedDirectories) {
    List<String> names =
        InputPaths.streamNames(path.toAbsolutePath().normalize().resolveSibling("")).toList();
    int rootDepth = root.toAbsolutePath().normalize().getNameCount();
    long givenDepth =
        InputPaths.streamNames(path.normalize()).filter(name -> !name.equals("..")).count() - 1;
    columns = new Columns(options);
    columns.selectId("", IdColumn.Origin.DECLARED);
    try {
      for (int depth = (int) Math.min(rootDepth, names.size() - givenDepth);
          depth < names.size();
          depth++) {
        String[] parts = names.get(depth).split("=", 2);
        if (parts.length == 2 && !parts[0].isEmpty()) {
          String name = decodeName(parts[0]);
          boolean isShared = depth < rootDepth;
          if (isShared
              ? readsSharedDirectories && isStoredIfShared(name)
              : columns.isStored(name)) {
            directories.add(new Directory(name, parts[1], isShared));
          } else {
            ignoredNames.add(name);
            columns.ignoreColumns(isShared ? List.of() : List.of(name));
          }
        }
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(path + ": " + ERROR_PREFIX + e.getMessage(), e);
    }
  }

  /** A shared directory never holds whole payloads. */
  private boolean isStoredIfShared(String name) {
    return name.equalsIgnoreCase(PayloadLayout.PAYLOAD_NAME)
        ? columns.getOptions().payloads().columns().stream().anyMatch(name::equalsIgnoreCase)
        : columns.isStored(name);
  }

  /** Returns the columns of the file itself, which may repeat those of its path. */
  Columns createFileColumns() {
    return new Columns(columns.getOptions(), directories.stream().map(Directory::name).toList());
  }

  /**
   * Converts the values, once the file is parsed. A shared directory yields to a column of the
   * file, and to an inner directory, of the same name.
   */
  void readValues(Columns fileColumns) {
    var stored = new ArrayList<Directory>();
    for (Directory directory : directories.reversed()) {
      String name = directory.name();
      if (directory.isShared()
          && (fileColumns.hasStoredColumn(name)
              || stored.stream().anyMatch(inner -> inner.name().equalsIgnoreCase(name)))) {
        ignoredNames.add(name + "=" + directory.encodedValue());
      } else {
        stored.addFirst(directory);
      }
    }
    try {
      payload = createPayload(stored);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(ERROR_PREFIX + e.getMessage(), e);
    }
    partitionValuesByKey = new HashMap<>(Payloads.split(payload));
    for (Directory directory : stored) {
      if (directory.isShared()) {
        partitionValuesByKey.keySet().removeIf(directory.name()::equalsIgnoreCase);
      }
    }
  }

  private byte[] createPayload(List<Directory> stored) {
    List<String> names = stored.stream().map(Directory::name).toList();
    return new PayloadLayout(names, columns, _ -> true, /* allowsAbsentNames= */ true)
        .createPayload(
            (column, type) -> {
              String value = stored.get(column).encodedValue();
              return value.equals(NULL_PARTITION)
                  ? "null"
                  : CsvValues.convertField(decodeName(value), type, UnaryOperator.identity());
            });
  }

  boolean hasPayloadName(String name) {
    return directories.stream().anyMatch(directory -> directory.name().equalsIgnoreCase(name));
  }

  boolean hasPayload() {
    return payload.length > 0;
  }

  Stream<String> streamIgnoredNames() {
    return ignoredNames.stream();
  }

  /** Adds the stored columns to a row's payload, whose own values take precedence. */
  byte[] addKeys(byte[] rowPayload) {
    Payloads.split(rowPayload)
        .forEach(
            (key, value) -> {
              String pathValue = partitionValuesByKey.getOrDefault(key, value);
              if (!isSameValue(pathValue, value)) {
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

  /** A path has no types, so its 01 agrees with the number 1.0, and its True with a boolean. */
  private static boolean isSameValue(String pathJson, String rowJson) {
    if (pathJson.equals(rowJson) || pathJson.equals(PayloadLayout.quoteText(rowJson))) {
      return true;
    }
    String pathText = StringUtils.unwrap(pathJson, '"');
    if (rowJson.equals("true") || rowJson.equals("false")) {
      return pathText.equalsIgnoreCase(rowJson);
    }
    try {
      return new BigDecimal(pathText).compareTo(new BigDecimal(rowJson)) == 0;
    } catch (NumberFormatException _) {
      return false;
    }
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
