package dev.coppice.formats.parquet;

import dev.coppice.formats.input.PayloadLayout;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts the values of Parquet columns. */
final class ParquetValues {
  private ParquetValues() {}

  /** The library returns the bits of an unsigned integer in a signed type. */
  static @Nullable Object applySign(SchemaNode field, @Nullable Object value) {
    if (value != null
        && field instanceof PrimitiveNode node
        && node.logicalType() instanceof LogicalType.IntType type
        && !type.isSigned()) {
      return value instanceof Integer bits
          ? Long.valueOf(Integer.toUnsignedLong(bits))
          : new BigInteger(Long.toUnsignedString((Long) value));
    }
    return value;
  }

  /**
   * Returns the JSON text of a value. NaN, by which data frames mark a missing value, gives null.
   */
  static String convertToJson(SchemaNode field, @Nullable Object storedValue) {
    Object value = applySign(field, storedValue);
    return switch (value) {
      case null -> "null";
      case Float number -> convertFloat(number);
      case Double number -> convertFloat(number);
      case Number _, Boolean _ -> value.toString();
      case String _, Instant _, LocalDate _, UUID _ -> PayloadLayout.quoteText(value.toString());
      case LocalTime time -> PayloadLayout.quoteText(DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      case LocalDateTime time ->
          PayloadLayout.quoteText(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
      case PqList list -> convertList((GroupNode) field, list);
      case PqStruct struct -> convertStruct((GroupNode) field, struct);
      case PqMap map -> convertMap((GroupNode) field, map);
      default ->
          throw new IllegalArgumentException(
              "JSON has no form for a value of type %s; convert the column to text, or ignore it"
                  .formatted(
                      value instanceof byte[] ? "binary" : value.getClass().getSimpleName()));
    };
  }

  private static String convertFloat(double number) {
    if (Double.isInfinite(number)) {
      throw new IllegalArgumentException("JSON has no form for " + number);
    }
    return Double.isNaN(number) ? "null" : Double.toString(number);
  }

  private static String convertList(GroupNode field, PqList list) {
    var json = new StringJoiner(",", "[", "]");
    for (Object element : list.values()) {
      json.add(convertToJson(field.getListElement(), element));
    }
    return json.toString();
  }

  private static String convertStruct(GroupNode field, PqStruct struct) {
    var json = new StringJoiner(",", "{", "}");
    for (SchemaNode child : field.children()) {
      json.add(
          PayloadLayout.quoteText(child.name())
              + ":"
              + convertToJson(child, struct.getValue(child.name())));
    }
    return json.toString();
  }

  private static String convertMap(GroupNode field, PqMap map) {
    var json = new StringJoiner(",", "{", "}");
    for (PqMap.Entry entry : map.getEntries()) {
      String key = convertToJson(field.getMapKey(), entry.getKey());
      json.add(
          (key.startsWith("\"") ? key : PayloadLayout.quoteText(key))
              + ":"
              + convertToJson(field.getMapValue(), entry.getValue()));
    }
    return json.toString();
  }
}
