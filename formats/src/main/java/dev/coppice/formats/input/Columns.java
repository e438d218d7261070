package dev.coppice.formats.input;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the named columns, keys or arrays of one file, by the same rules for every format. Each
 * is the ids, a part of the vectors or of the payloads, or ignored on request.
 */
public final class Columns {
  public static final int NONE = -1;

  public static final Predicate<String> IS_ID_NAME =
      Pattern.compile("(?i:|index|__index_level_0__|uu?id|(.*[_ -])?ids?)|.*[a-z]I[dD]s?")
          .asMatchPredicate();

  /** The names that pandas and R give an index that has none. */
  private static final Predicate<String> IS_UNNAMED_INDEX =
      Pattern.compile("|Unnamed: 0|__index_level_\\d+__").asMatchPredicate();

  /** A file of ann-benchmarks has queries and their answers beside the points. */
  private static final List<String> BENCHMARK_DATASETS =
      List.of("train", "test", "neighbors", "distances");

  /** Every line of JSON may have new keys. */
  private static final int MAX_LISTED_NAME_COUNT = 100;

  private static final int MAX_QUOTED_LENGTH = 120;

  /** The id column or {@link #NONE}, and the other columns in the order of the components. */
  public record Components(int idColumn, List<Integer> vectorColumns) {}

  private final ReadOptions options;
  private final Set<String> ignoredNames = new LinkedHashSet<>();
  private final List<String> pathNames;
  private final List<String> optionalNames;
  private final Set<String> foundPayloadNames = new HashSet<>();
  private final Set<String> storedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private List<String> componentNames = List.of();
  private @Nullable IdColumn idColumn;
  private boolean isHeaderMissing;

  public Columns(ReadOptions options) {
    this(options, List.of());
  }

  /** The file's path stores the columns {@code pathNames}, so the file may lack them. */
  public Columns(ReadOptions options, List<String> pathNames) {
    this.options = options.withPayloads(options.payloads().withoutColumns(pathNames));
    this.pathNames = pathNames;
    optionalNames =
        options.payloads().columns().stream()
            .filter(column -> pathNames.stream().anyMatch(column::equalsIgnoreCase))
            .toList();
  }

  public ReadOptions getOptions() {
    return options;
  }

  public @Nullable IdColumn getIdColumn() {
    return idColumn;
  }

  /** Returns whether the ids are those of a column that is not only inferred to hold them. */
  public boolean hasDeclaredIds() {
    return idColumn != null && idColumn.origin() == IdColumn.Origin.DECLARED;
  }

  /** Returns whether a column or an option has settled what the ids are. */
  public boolean hasIds() {
    return idColumn != null || options.idsFile() != null || options.ignoresIds();
  }

  /** Returns the first {@link #MAX_LISTED_NAME_COUNT} names whose values are not read. */
  public List<String> getIgnoredNames() {
    return List.copyOf(ignoredNames);
  }

  /** Returns the names of the components in their order, or none unless each has a named column. */
  public List<String> getComponentNames() {
    return componentNames;
  }

  /** Returns whether some row has the column that a payload option calls {@code name}. */
  public boolean hasPayloadName(String name) {
    return foundPayloadNames.contains(name);
  }

  void addPayloadName(String name) {
    foundPayloadNames.add(name);
  }

  /** Returns whether some row stores the column {@code name} of {@link #pathNames}. */
  public boolean hasStoredColumn(String name) {
    return storedNames.contains(name);
  }

  void addStoredColumn(String name) {
    if (pathNames.stream().anyMatch(name::equalsIgnoreCase)) {
      storedNames.add(name);
    }
  }

  public boolean isHeaderMissing() {
    return isHeaderMissing;
  }

  /** Records that the first row of a CSV file counts as a point, although no option says so. */
  public void markHeaderMissing() {
    isHeaderMissing = true;
  }

  /** Returns the index of the only column that is named {@code name}, the value of an option. */
  public static int findNamed(List<String> names, String option, String name) {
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
   * such as owner_id need not identify the row, so only {@code defaultName} needs no option.
   */
  public int selectDeclaredId(List<String> names, String defaultName) {
    int column = options.ignoresIds() ? NONE : findDeclaredId(names, defaultName);
    if (column != NONE) {
      selectId(names.get(column), IdColumn.Origin.DECLARED);
    }
    return column;
  }

  public void selectId(String name, IdColumn.Origin origin) {
    if (options.ignoresIds()) {
      addIgnoredName(name);
    } else {
      idColumn = new IdColumn(name, origin);
    }
  }

  /** Returns the id column, or {@link #NONE}, and ignores all others but {@code vectorColumn}. */
  public int selectIdBesideList(List<String> names, int vectorColumn) {
    int column = selectDeclaredId(names, "id");
    ignoreColumns(
        IntStream.range(0, names.size())
            .filter(other -> other != column && other != vectorColumn)
            .mapToObj(names::get)
            .filter(name -> !isStored(name))
            .toList());
    return column;
  }

  /** Returns whether a column that holds neither the ids nor the vectors goes into the payloads. */
  public boolean isStored(String name) {
    return isNamedForPayload(name)
        || (options.payloads().storesOtherColumns()
            && !options.isIgnored(name)
            && !IS_UNNAMED_INDEX.test(name));
  }

  /** Returns false for a column that an option names, or that is named like ids. */
  public boolean couldHoldComponents(String name) {
    return !isNamedForPayload(name)
        && !options.isIgnored(name)
        && !name.equalsIgnoreCase(options.idColumn())
        && !IS_UNNAMED_INDEX.test(name)
        && (options.idColumn() != null || !IS_ID_NAME.test(name));
  }

  private boolean isNamedForPayload(String name) {
    return options.payloads().streamNames().anyMatch(name::equalsIgnoreCase)
        || optionalNames.stream().anyMatch(name::equalsIgnoreCase)
        || (name.equalsIgnoreCase(PayloadLayout.PAYLOAD_NAME) && !options.isIgnored(name));
  }

  /** Assigns the columns of a table in which all but the ids hold the vector. */
  public Components selectComponents(List<String> names) {
    if (options.payloads().storesOtherColumns()) {
      throw new IllegalArgumentException(
          ("--store-other-columns needs the vectors in one column, which is not evident among %s;"
                  + " remove any title or second header row, or pass --vector-column NAME, or"
                  + " --payload-columns NAME,...")
              .formatted(quoteNames(names)));
    }
    int declaredColumn = findDeclaredId(names, "id");
    var vectorColumns = new ArrayList<Integer>();
    var idColumns = new ArrayList<Integer>();
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      if (column != declaredColumn && isNamedForPayload(name)) {
        continue;
      }
      if (column == declaredColumn) {
        idColumns.add(column);
      } else if (options.isIgnored(name)
          || (declaredColumn != NONE && IS_UNNAMED_INDEX.test(name))) {
        addIgnoredName(name);
      } else if (options.idColumn() == null && (IS_ID_NAME.test(name) || isFrameIndex(name))) {
        idColumns.add(column);
      } else {
        vectorColumns.add(column);
      }
    }
    // A vector occupies either one column per component, or one column with a list.
    if (idColumns.size() > 1
        || (vectorColumns.size() != options.dimension() && vectorColumns.size() != 1)) {
      throw new IllegalArgumentException(
          ("the header %s has %d columns, of which %d look like ids and %d like components, but the"
               + " cluster has dimension=%d; remove any title, or pass --id-column NAME,"
               + " --vector-column NAME, --payload-columns NAME,... or --ignore-columns NAME,...")
              .formatted(
                  quoteNames(names),
                  names.size(),
                  idColumns.size(),
                  vectorColumns.size(),
                  options.dimension()));
    }
    int column = idColumns.isEmpty() ? NONE : idColumns.getFirst();
    if (column != NONE) {
      IdColumn.Origin inferredOrigin =
          isFrameIndex(names.get(column))
              ? IdColumn.Origin.FRAME_INDEX
              : IdColumn.Origin.ID_LIKE_NAME;
      selectId(
          names.get(column), column == declaredColumn ? IdColumn.Origin.DECLARED : inferredOrigin);
    }
    int[] order =
        ComponentOrder.sortColumns(
            vectorColumns.stream().map(names::get).toList(), options.componentOrder());
    List<Integer> sortedColumns = IntStream.of(order).mapToObj(vectorColumns::get).toList();
    if (sortedColumns.size() > 1) {
      componentNames = sortedColumns.stream().map(names::get).toList();
    }
    return new Components(column, sortedColumns);
  }

  /** Returns the array with the vectors: the named one, or else the only one that is not ids. */
  public String findDataset(List<String> names) {
    if (options.dataset() == null) {
      List<String> candidates =
          names.stream()
              .filter(name -> !IS_ID_NAME.test(name) && !name.equals(options.idColumn()))
              .filter(name -> !options.isIgnored(name))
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

  /**
   * Like {@link #ignoreColumns}, for the arrays beside the one that is named {@code vectorName}.
   */
  public void ignoreDatasets(List<String> names, String vectorName) {
    boolean isBenchmark =
        (vectorName.equals("train") && names.contains("test"))
            || (vectorName.equals("test") && names.contains("train"));
    Predicate<String> isBenchmarkData = name -> isBenchmark && BENCHMARK_DATASETS.contains(name);
    names.stream().filter(isBenchmarkData).forEach(this::addIgnoredName);
    ignoreNames(
        names.stream().filter(isBenchmarkData.negate()).toList(), /* areTableColumns= */ false);
  }

  /** Throws unless the values of all {@code names} may be dropped. Select the ids first. */
  public void ignoreColumns(List<String> names) {
    ignoreNames(names, /* areTableColumns= */ true);
  }

  private void ignoreNames(List<String> names, boolean areTableColumns) {
    List<String> lostNames = names.stream().filter(name -> !canIgnore(name)).toList();
    if (lostNames.isEmpty()) {
      names.forEach(this::addIgnoredName);
      return;
    }
    List<String> listedNames =
        lostNames.subList(0, Math.min(lostNames.size(), MAX_LISTED_NAME_COUNT));
    String list = quoteArgument(String.join(",", listedNames));
    throw new IllegalArgumentException(
        hasIds()
            ? "%1$s would not be stored; pass --ignore-columns %1$s, or --ignore-other-columns%2$s"
                .formatted(list, areTableColumns ? describePayloadOptions(listedNames) : "")
            : ("%1$s could hold the ids, and would not be stored; pass --id-column NAME or --ids"
                    + " FILE, or --ignore-columns %1$s to use the row index as the id")
                .formatted(list));
  }

  /** A key beside a nested id, such as meta.url beside meta.id, is stored only with its object. */
  private String describePayloadOptions(List<String> names) {
    String idRoot = StringUtils.substringBefore(requireNonNullElse(options.idColumn(), ""), '.');
    List<String> storableNames =
        names.stream()
            .map(name -> name.startsWith(idRoot + ".") ? idRoot : name)
            .distinct()
            .toList();
    return "; to store it, pass --payload-columns %s%s"
        .formatted(
            quoteArgument(String.join(",", storableNames)),
            storableNames.equals(names) ? ", or --store-other-columns" : "");
  }

  public static String quoteNames(List<String> names) {
    // Other columns usually precede or follow the components.
    return quoteArgument(
        StringUtils.abbreviateMiddle(String.join(",", names), "...", MAX_QUOTED_LENGTH));
  }

  /** Quotes {@code value} for a shell, in full. */
  public static String quoteArgument(String value) {
    return "'" + value.replaceAll("\\p{Cntrl}", " ").replace("'", "'\\''") + "'";
  }

  /** Without ids, any column could hold the ids, so each must be named. */
  private boolean canIgnore(String name) {
    int separatorIndex = Math.max(name.lastIndexOf('/'), name.lastIndexOf('@'));
    boolean isIdName =
        IS_ID_NAME.test(name.substring(separatorIndex + 1))
            || name.equalsIgnoreCase(options.idColumn());
    return options.isIgnored(name)
        || (hasIds() && (options.ignoresOtherColumns() || IS_UNNAMED_INDEX.test(name)))
        || (options.ignoresIds() && isIdName)
        || isInIgnoredGroup(name);
  }

  /** HDF5 objects have names such as group/dataset and group@attribute. */
  private boolean isInIgnoredGroup(String name) {
    return options.ignoredColumns().stream()
        .anyMatch(group -> name.startsWith(group + "/") || name.startsWith(group + "@"));
  }

  private int findDeclaredId(List<String> names, String defaultName) {
    if (options.idColumn() != null) {
      return findNamed(names, "--id-column", options.idColumn());
    }
    return names.stream().anyMatch(defaultName::equalsIgnoreCase) && !options.isIgnored(defaultName)
        ? findNamed(names, "--id-column", defaultName)
        : NONE;
  }

  private void addIgnoredName(String name) {
    if (ignoredNames.size() < MAX_LISTED_NAME_COUNT) {
      ignoredNames.add(name);
    }
  }

  private static boolean isFrameIndex(String name) {
    return IS_UNNAMED_INDEX.test(name) || name.equalsIgnoreCase("index");
  }

  private static int[] findMatches(List<String> names, Predicate<String> matchesName) {
    return IntStream.range(0, names.size())
        .filter(column -> matchesName.test(names.get(column)))
        .toArray();
  }
}
