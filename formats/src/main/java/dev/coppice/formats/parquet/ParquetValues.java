package dev.coppice.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.TextValues;
import dev.coppice.formats.parquet.ArrowTypes.LeafType;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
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
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the values of Parquet columns. */
final class ParquetValues {
  private final List<LeafType> leafTypes;

  /** {@code leafTypes} is from {@link ArrowTypes#readLeafTypes}. */
  ParquetValues(List<LeafType> leafTypes) {
    this.leafTypes = leafTypes;
  }

  /**
   * Returns the node of a list's elements, or null if {@code field} is no list. A repeated field
   * outside a LIST annotation is a list, and describes its own elements.
   */
  static @Nullable SchemaNode findElement(SchemaNode field) {
    if (field instanceof GroupNode group && group.isList()) {
      return group.getListElement();
    }
    return field.repetitionType() == RepetitionType.REPEATED ? field : null;
  }

  /** The library returns the bits of an unsigned integer in a signed type. */
  static @Nullable Object applySign(SchemaNode field, @Nullable Object value) {
    if (value instanceof Number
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
   * {@code readRawValue} returns the bytes of a string.
   */
  String convertToJson(
      SchemaNode field, @Nullable Object storedValue, Supplier<Object> readRawValue) {
    Object value = applySign(field, storedValue);
    LeafType leafType =
        field instanceof PrimitiveNode leaf && !leafTypes.isEmpty()
            ? leafTypes.get(leaf.columnIndex())
            : LeafType.AS_STORED;
    return switch (value) {
      case null -> "null";
      case Number _ when leafType == LeafType.COUNT_OF_UNITS ->
          throw new IllegalArgumentException(
              "a duration or period would lose its unit; convert the column to a number, such as"
                  + " seconds, or to text, or ignore it");
      case Instant time
          when leafType == LeafType.LOCAL_TIMESTAMP
              && ((PrimitiveNode) field).type() == PhysicalType.INT96 ->
          convertToJson(field, LocalDateTime.ofInstant(time, ZoneOffset.UTC), readRawValue);
      case Float number -> convertFloat(number);
      case Double number -> convertFloat(number);
      case Number _, Boolean _ -> value.toString();
      // The library decodes an invalid byte as U+FFFD.
      case String text
          when text.indexOf('\uFFFD') >= 0
              && !Arrays.equals(text.getBytes(UTF_8), (byte[]) readRawValue.get()) ->
          throw new IllegalArgumentException(TextValues.quote(text) + " is not valid UTF-8");
      case String _, Instant _, LocalDate _, UUID _ -> PayloadLayout.quoteText(value.toString());
      case LocalTime time -> PayloadLayout.quoteText(DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      case LocalDateTime time ->
          PayloadLayout.quoteText(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
      case PqList list -> convertList(requireNonNull(findElement(field)), list);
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

  private String convertList(SchemaNode element, PqList list) {
    var json = new StringJoiner(",", "[", "]");
    IntStream.range(0, list.size())
        .forEach(
            index -> json.add(convertToJson(element, list.get(index), () -> list.getRaw(index))));
    return json.toString();
  }

  private String convertStruct(GroupNode field, PqStruct struct) {
    var json = new StringJoiner(",", "{", "}");
    for (SchemaNode child : field.children()) {
      json.add(
          PayloadLayout.quoteText(child.name())
              + ":"
              + convertToJson(
                  child, struct.getValue(child.name()), () -> struct.getRawValue(child.name())));
    }
    return json.toString();
  }

  private String convertMap(GroupNode field, PqMap map) {
    var json = new StringJoiner(",", "{", "}");
    for (PqMap.Entry entry : map.getEntries()) {
      String key = convertToJson(field.getMapKey(), entry.getKey(), entry::getRawKey);
      json.add(
          (key.startsWith("\"") ? key : PayloadLayout.quoteText(key))
              + ":"
              + convertToJson(field.getMapValue(), readMapValue(field, entry), entry::getRawValue));
    }
    return json.toString();
  }

  /**
   * For a null in place of a group with nested lists or maps, Hardwood 1.1.0.Beta3 returns the leaf
   * value of another entry.
   */
  private static @Nullable Object readMapValue(GroupNode field, PqMap.Entry entry) {
    // It cannot tell a null struct with such fields from another.
    if (field.getMapValue() instanceof GroupNode group
        && group.isStruct()
        && findMaxRepetitionLevel(group) > group.maxRepetitionLevel() + 1) {
      throw new IllegalArgumentException(
          "a map of structs with two or more levels of lists or maps cannot be read; convert the"
              + " column to JSON text, or ignore it");
    }
    Object value = entry.getValue();
    boolean isGroup =
        value instanceof PqList || value instanceof PqMap || value instanceof PqStruct;
    return field.getMapValue() instanceof GroupNode group && !group.isVariant() && !isGroup
        ? null
        : value;
  }

  private static int findMaxRepetitionLevel(SchemaNode field) {
    return field instanceof GroupNode group
        ? group.children().stream().mapToInt(ParquetValues::findMaxRepetitionLevel).max().orElse(0)
        : field.maxRepetitionLevel();
  }
}
