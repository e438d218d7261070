package dev.coppice.payload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Extracts the typed values of some fields from normalized payloads. For one thread. */
public final class FieldReader {
  private final List<Field> fields;
  private final Map<String, Integer> indexByKey = new HashMap<>();
  private final FieldValues[] values;

  /** The keys of {@code fields} must be distinct. */
  public FieldReader(List<Field> fields) {
    this.fields = fields;
    values = new FieldValues[fields.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = new FieldValues();
      if (indexByKey.put(fields.get(i).key(), i) != null) {
        throw new IllegalArgumentException("fields=%s repeat a key".formatted(fields));
      }
    }
  }

  /** Returns the values that the last payload had in the field at {@code fieldIndex}. */
  public FieldValues getValues(int fieldIndex) {
    return values[fieldIndex];
  }

  /** Returns the values that the last payload had in {@code field}. */
  public FieldValues getValues(Field field) {
    Integer index = indexByKey.get(field.key());
    if (index == null) {
      throw new IllegalArgumentException("field=%s is not in %s".formatted(field, fields));
    }
    return values[index];
  }

  /** Reads {@code payload}, and throws if a value lacks the type of its field. */
  public void check(byte[] payload) {
    Field field = read(payload);
    if (field != null) {
      throw new IllegalArgumentException(
          "payload key %s has a value of the wrong type for a field of type %s; expected %s, null or an array of such values"
              .formatted(Json.quote(field.key()), field.type(), field.type().describeValue()));
    }
  }

  /** Reads {@code payload}. Skips values of a wrong type, and returns a field that has one. */
  public @Nullable Field read(byte[] payload) {
    for (FieldValues fieldValues : values) {
      fieldValues.clear();
    }
    if (payload.length == 0 || values.length == 0) {
      return null;
    }
    Field invalidField = null;
    try (JsonParser parser = Json.open(payload)) {
      parser.nextToken();
      int remainingCount = values.length;
      String key;
      while (remainingCount > 0 && (key = parser.nextName()) != null) {
        Integer index = indexByKey.get(key);
        parser.nextToken();
        if (index == null) {
          parser.skipChildren();
          continue;
        }
        remainingCount--;
        if (!readField(parser, fields.get(index).type(), values[index])) {
          invalidField = fields.get(index);
        }
      }
    }
    return invalidField;
  }

  private static boolean readField(JsonParser parser, FieldType type, FieldValues output) {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      return parser.currentToken() == JsonToken.VALUE_NULL || readValue(parser, type, output);
    }
    output.markArray();
    boolean valid = true;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      valid &= readValue(parser, type, output);
    }
    return valid;
  }

  /** Adds the current value if it has {@code type}, and leaves the parser on its last token. */
  private static boolean readValue(JsonParser parser, FieldType type, FieldValues output) {
    JsonToken token = parser.currentToken();
    if (type == FieldType.GEO && token == JsonToken.START_OBJECT) {
      return readLocation(parser, output);
    }
    if (type == FieldType.KEYWORD && token == JsonToken.VALUE_STRING) {
      return output.getKeywords().add(parser.getString());
    }
    parser.skipChildren();
    OptionalLong key = OptionalLong.empty();
    if (type == FieldType.INTEGER && token.isNumeric()) {
      key = readInteger(parser);
    } else if (type == FieldType.FLOAT && Double.isFinite(readDouble(parser))) {
      key = OptionalLong.of(SortKey.fromDouble(readDouble(parser)));
    } else if (type == FieldType.BOOLEAN && token.isBoolean()) {
      key = OptionalLong.of(token == JsonToken.VALUE_TRUE ? 1 : 0);
    } else if (type == FieldType.DATETIME && token == JsonToken.VALUE_STRING) {
      key = SortKey.fromDatetime(parser.getString());
    }
    key.ifPresent(output::addKey);
    return key.isPresent();
  }

  private static OptionalLong readInteger(JsonParser parser) {
    try {
      return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
          ? OptionalLong.of(parser.getLongValue())
          : SortKey.fromInteger(parser.getDecimalValue());
    } catch (JacksonException | NumberFormatException | ArithmeticException outOfRange) {
      return OptionalLong.empty();
    }
  }

  /** Returns NaN for a value that is not a number. */
  private static double readDouble(JsonParser parser) {
    return parser.currentToken().isNumeric() ? parser.getDoubleValue() : Double.NaN;
  }

  private static boolean readLocation(JsonParser parser, FieldValues output) {
    double latitude = Double.NaN;
    double longitude = Double.NaN;
    int memberCount = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      memberCount++;
      if (name.equals("lat")) {
        latitude = readDouble(parser);
      } else if (name.equals("lon")) {
        longitude = readDouble(parser);
      }
      parser.skipChildren();
    }
    if (memberCount != 2 || !Location.isValid(latitude, longitude)) {
      return false;
    }
    output.addKey(SortKey.fromDouble(latitude));
    output.addKey(SortKey.fromDouble(longitude));
    return true;
  }
}
