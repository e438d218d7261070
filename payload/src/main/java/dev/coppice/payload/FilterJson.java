package dev.coppice.payload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads and writes a filter's JSON as maps, lists, strings, booleans and {@link BigDecimal}s. It
 * stops at the first token past a limit, which Jackson's tree reader cannot do for a part of a
 * request. A member whose value is null counts as absent.
 */
final class FilterJson {
  /** A nested filter adds an object and a list, and a condition at most three levels. */
  private static final int MAX_JSON_DEPTH = 2 * Filter.MAX_DEPTH + 3;

  /** A condition has fewer than 16 JSON values besides the entries of a list. */
  private static final int MAX_JSON_VALUES = Filter.MAX_VALUES + 16 * Filter.MAX_CONDITIONS;

  private final JsonParser parser;
  private int valueCount;

  private FilterJson(JsonParser parser) {
    this.parser = parser;
  }

  static Map<?, ?> read(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new IllegalArgumentException("filter must be a JSON object");
    }
    return new FilterJson(parser).readObject(1);
  }

  static void write(@Nullable Object value, JsonGenerator generator) {
    switch (value) {
      case Map<?, ?> map -> {
        generator.writeStartObject();
        map.forEach((name, member) -> write(member, generator.writeName((String) name)));
        generator.writeEndObject();
      }
      case List<?> list -> {
        generator.writeStartArray();
        list.forEach(element -> write(element, generator));
        generator.writeEndArray();
      }
      case BigDecimal number -> generator.writeNumber(number);
      case Boolean flag -> generator.writeBoolean(flag);
      case String text -> generator.writeString(text);
      case null, default -> generator.writeNull();
    }
  }

  private Map<String, @Nullable Object> readObject(int depth) {
    var members = new LinkedHashMap<String, @Nullable Object>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (members.containsKey(name)) {
        throw new IllegalArgumentException("filter repeats the name " + Json.quote(name));
      }
      parser.nextToken();
      members.put(name, readValue(depth + 1));
    }
    return members;
  }

  private @Nullable Object readValue(int depth) {
    if (++valueCount > MAX_JSON_VALUES) {
      throw new IllegalArgumentException(
          "filter exceeds the limit of %d conditions or of %d values"
              .formatted(Filter.MAX_CONDITIONS, Filter.MAX_VALUES));
    }
    JsonToken token = parser.currentToken();
    if (token.isStructStart() && depth > MAX_JSON_DEPTH) {
      throw FilterBinder.createDepthError();
    }
    return switch (token) {
      case START_OBJECT -> readObject(depth);
      case START_ARRAY -> {
        var elements = new ArrayList<@Nullable Object>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(depth + 1));
        }
        yield PackedStrings.<@Nullable Object>packIfLarge(elements);
      }
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getDecimalValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> null;
    };
  }
}
