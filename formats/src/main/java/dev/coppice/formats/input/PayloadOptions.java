package dev.coppice.formats.input;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which columns or keys of a file go into the payloads, besides the one named {@code payload},
 * which holds whole payloads.
 *
 * @param columns each becomes the payload key of that name
 * @param storesOtherColumns whether that holds for all columns that have no other use
 * @param fields the declared fields, whose types say how to read CSV text
 */
public record PayloadOptions(
    List<String> columns, List<GeoColumn> geoColumns, boolean storesOtherColumns, Fields fields) {
  public static final PayloadOptions DEFAULT =
      new PayloadOptions(List.of(), List.of(), false, Fields.NONE);

  /** Two columns of degrees that become the location under {@code key}. */
  public record GeoColumn(String key, String latitudeColumn, String longitudeColumn) {
    /** Parses {@code KEY=LAT,LON}. */
    public static GeoColumn parse(String text) {
      if (!text.matches("[^=]+=[^,]+,[^,]+")) {
        throw new IllegalArgumentException(
            "--geo-column=%s does not have the form KEY=LAT,LON".formatted(text));
      }
      int equalsIndex = text.indexOf('=');
      int commaIndex = text.lastIndexOf(',');
      return new GeoColumn(
          text.substring(0, equalsIndex),
          text.substring(equalsIndex + 1, commaIndex),
          text.substring(commaIndex + 1));
    }
  }

  /** Returns whether an option asks for a column. */
  public boolean selectsColumns() {
    return storesOtherColumns || !columns.isEmpty() || !geoColumns.isEmpty();
  }

  /** Returns these options for a file that lacks the columns {@code names}. */
  public PayloadOptions withoutColumns(List<String> names) {
    List<String> remaining =
        columns.stream()
            .filter(column -> names.stream().noneMatch(column::equalsIgnoreCase))
            .toList();
    return new PayloadOptions(remaining, geoColumns, storesOtherColumns, fields);
  }

  /** Returns the names of the columns that the options mention. */
  public Stream<String> streamNames() {
    return Stream.concat(
        columns.stream(),
        geoColumns.stream().flatMap(geo -> Stream.of(geo.latitudeColumn(), geo.longitudeColumn())));
  }

  /** Throws for a column of the options that no row has. A single row of JSON may lack it. */
  public void checkNamesOccur(Predicate<String> occurs) {
    List<String> absentNames = streamNames().filter(occurs.negate()).toList();
    if (!absentNames.isEmpty()) {
      throw new IllegalArgumentException(
          "no row has the top-level key %s of --payload-columns or --geo-column; correct the name, or omit it"
              .formatted(Columns.quoteNames(absentNames)));
    }
  }

  @Nullable FieldType findType(String key) {
    Field field = fields.find(key);
    return field == null ? null : field.type();
  }
}
