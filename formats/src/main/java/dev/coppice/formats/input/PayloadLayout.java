package dev.coppice.formats.input;

import dev.coppice.formats.Json;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Payloads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Assembles the payload of a row from its columns, by the same rules for every format. */
public final class PayloadLayout {
  /** The column or key that holds whole payloads, as objects or as their JSON text. */
  public static final String PAYLOAD_NAME = "payload";

  /** One row of a file. */
  public interface RowValues {
    /**
     * Returns the JSON text of a column's value, or null if the row has none.
     *
     * @param type the type that the value should have, if that is known
     */
    @Nullable String readJson(int column, @Nullable FieldType type);
  }

  /** {@code longitudeColumn} is {@link Columns#NONE} unless the two columns form a location. */
  private record Entry(
      String quotedKey, @Nullable FieldType type, int column, int longitudeColumn) {}

  private final List<String> names;
  private final List<Entry> entries = new ArrayList<>();
  private int payloadColumn = Columns.NONE;

  /**
   * Assigns the columns {@code names}.
   *
   * @param isAvailable whether a name is neither that of the ids nor that of the vectors
   * @param allowsAbsentNames whether the options may name a column that is not among them
   */
  public PayloadLayout(
      List<String> names,
      Columns columns,
      Predicate<String> isAvailable,
      boolean allowsAbsentNames) {
    this.names = names;
    PayloadOptions options = columns.getOptions().payloads();
    for (String key : options.columns()) {
      int column = findColumn("--payload-columns", key, allowsAbsentNames);
      if (column != Columns.NONE) {
        columns.addPayloadName(key);
        addEntry(key, options.findType(key), column, Columns.NONE);
      }
    }
    for (PayloadOptions.GeoColumn geo : options.geoColumns()) {
      boolean mayBeAbsent =
          allowsAbsentNames && !hasName(geo.latitudeColumn()) && !hasName(geo.longitudeColumn());
      int column = findColumn("--geo-column", geo.latitudeColumn(), mayBeAbsent);
      if (column != Columns.NONE) {
        columns.addPayloadName(geo.latitudeColumn());
        columns.addPayloadName(geo.longitudeColumn());
        addEntry(
            geo.key(),
            FieldType.FLOAT,
            column,
            findColumn("--geo-column", geo.longitudeColumn(), false));
      }
    }
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      if (isAvailable.test(name)
          && columns.isStored(name)
          && options.streamNames().noneMatch(name::equalsIgnoreCase)) {
        if (name.equalsIgnoreCase(PAYLOAD_NAME)) {
          payloadColumn = findColumn("the column", PAYLOAD_NAME, false);
        } else {
          checkKeyCase(name, options.fields());
          addEntry(name, options.findType(name), column, Columns.NONE);
        }
      }
    }
    streamColumns().mapToObj(names::get).forEach(columns::addStoredColumn);
  }

  /** Returns the columns that {@link #createPayload} reads. */
  public IntStream streamColumns() {
    return IntStream.concat(
            IntStream.of(payloadColumn),
            entries.stream()
                .flatMapToInt(entry -> IntStream.of(entry.column(), entry.longitudeColumn())))
        .filter(column -> column != Columns.NONE)
        .distinct();
  }

  /** Returns the normalized payload of a row. */
  public byte[] createPayload(RowValues row) {
    byte[] payload = payloadColumn == Columns.NONE ? Payloads.NONE : readWholePayload(row);
    if (entries.isEmpty()) {
      return payload;
    }
    var json = new StringBuilder("{");
    for (Entry entry : entries) {
      String value =
          entry.longitudeColumn() == Columns.NONE
              ? readValue(row, entry.column(), entry.type())
              : readLocation(row, entry);
      if (value != null) {
        json.append(json.length() == 1 ? "" : ",")
            .append(entry.quotedKey())
            .append(':')
            .append(value);
      }
    }
    byte[] columnValues = Payloads.normalize(json.append('}').toString());
    return combinePayloads(payload, columnValues);
  }

  /** Returns the keys of both payloads, and refuses a key whose two values differ. */
  public static byte[] combinePayloads(byte[] first, byte[] second) {
    if (first.length > 0 && second.length > 0) {
      Map<String, String> firstValues = Payloads.split(first);
      Payloads.split(second)
          .forEach(
              (key, value) -> {
                if (!firstValues.getOrDefault(key, value).equals(value)) {
                  throw new IllegalArgumentException(
                      "two sources of a row have different values for the payload key %s; drop one with --ignore-columns"
                          .formatted(Columns.quoteArgument(key)));
                }
              });
    }
    return Payloads.merge(first, second);
  }

  /** Returns {@code text} as a JSON string. */
  public static String quoteText(String text) {
    var json = new StringBuilder(text.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }

  private byte[] readWholePayload(RowValues row) {
    String json = readValue(row, payloadColumn, null);
    try {
      return json == null
          ? Payloads.NONE
          : Payloads.normalize(
              json.startsWith("\"") ? Json.MAPPER.readValue(json, String.class) : json);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s; pass --payload-columns %2$s to store the column under its name, or --ignore-columns %2$s"
              .formatted(e.getMessage(), names.get(payloadColumn)),
          e);
    }
  }

  private @Nullable String readLocation(RowValues row, Entry entry) {
    String latitude = readValue(row, entry.column(), entry.type());
    String longitude = readValue(row, entry.longitudeColumn(), entry.type());
    if (isMissing(latitude) && isMissing(longitude)) {
      return latitude;
    }
    if (!isWithin(latitude, 90) || !isWithin(longitude, 180)) {
      throw new IllegalArgumentException(
          "%s=%s and %s=%s are not a latitude from -90 to 90 and a longitude from -180 to 180"
              .formatted(
                  names.get(entry.column()), TextValues.quote(String.valueOf(latitude)),
                  names.get(entry.longitudeColumn()), TextValues.quote(String.valueOf(longitude))));
    }
    return "{\"lat\":" + latitude + ",\"lon\":" + longitude + "}";
  }

  private static boolean isMissing(@Nullable String json) {
    return json == null || json.equals("null");
  }

  private static boolean isWithin(@Nullable String json, double maxDegrees) {
    return json != null && Math.abs(NumberUtils.toDouble(json, Double.NaN)) <= maxDegrees;
  }

  private @Nullable String readValue(RowValues row, int column, @Nullable FieldType type) {
    try {
      String json = row.readJson(column, type);
      return json != null && type == FieldType.DATETIME ? TimeValues.convertTimes(json) : json;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "column %s: %s".formatted(Columns.quoteArgument(names.get(column)), e.getMessage()), e);
    }
  }

  private void addEntry(String key, @Nullable FieldType type, int column, int longitudeColumn) {
    String quotedKey = quoteText(key);
    if (entries.stream().anyMatch(entry -> entry.quotedKey().equals(quotedKey))) {
      throw new IllegalArgumentException(
          "two columns would have the payload key " + Columns.quoteArgument(key));
    }
    entries.add(new Entry(quotedKey, type, column, longitudeColumn));
  }

  /**
   * Column names match in any case, but keys do not, so filters on the field would miss the rows.
   */
  private void checkKeyCase(String name, Fields fields) {
    for (Field field : fields.list()) {
      if (field.key().equalsIgnoreCase(name)
          && fields.find(name) == null
          && !names.contains(field.key())) {
        throw new IllegalArgumentException(
            "the column %1$s differs from a declared field only in case; pass --payload-columns %2$s to store it in that field, or --payload-columns %1$s to keep its name"
                .formatted(Columns.quoteArgument(name), Columns.quoteArgument(field.key())));
      }
    }
  }

  private boolean hasName(String name) {
    return names.stream().anyMatch(name::equalsIgnoreCase);
  }

  private int findColumn(String option, String name, boolean mayBeAbsent) {
    return mayBeAbsent && !hasName(name) ? Columns.NONE : Columns.findNamed(names, option, name);
  }
}
