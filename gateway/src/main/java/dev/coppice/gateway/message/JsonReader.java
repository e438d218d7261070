package dev.coppice.gateway.message;

import static dev.coppice.protocol.message.Limits.createInvalidArgument;

import dev.coppice.formats.json.JsonErrors;
import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads typed values from a JSON body, strictly. Each method reads the value at the current token,
 * and throws {@code INVALID_ARGUMENT} with its {@code name} argument if the value has another type.
 */
public final class JsonReader {
  private static final int MAX_QUOTED_LENGTH = 64;

  private final JsonParser parser;
  private final IntConsumer reserveComponents;
  private int componentCount;
  private long textByteCount;

  private JsonReader(JsonParser parser, IntConsumer reserveComponents) {
    this.parser = parser;
    this.reserveComponents = reserveComponents;
  }

  /**
   * Returns what {@code readValue} reads from {@code body}, which must hold nothing more.
   *
   * @param reserveComponents receives the number of components so far after each vector, and may
   *     throw
   */
  public static <T> T readDocument(
      ByteBuf body, IntConsumer reserveComponents, Function<JsonReader, T> readValue) {
    try (JsonParser parser = Json.createParser(new ByteBufInputStream(body))) {
      if (parser.nextToken() == null) {
        throw createInvalidArgument("the body is empty; expected a JSON object");
      }
      T value = readValue.apply(new JsonReader(parser, reserveComponents));
      if (parser.nextToken() != null) {
        throw createInvalidArgument("the body has content after its JSON object");
      }
      return value;
    } catch (JacksonException e) {
      String position = "";
      if (e.processor() instanceof JsonParser parser && e.getLocation() != null) {
        position =
            " at byte %d (path '%s')"
                .formatted(
                    e.getLocation().getByteOffset(), parser.streamReadContext().pathAsPointer());
      }
      throw createInvalidArgument(
          "the body is not valid JSON%s: %s".formatted(position, JsonErrors.describeError(e)));
    }
  }

  /** Parses an id in decimal digits. */
  public static long parseId(String name, String text) {
    // Long.parseUnsignedLong alone also accepts a plus sign and the digits of other scripts.
    if (!text.chars().allMatch(character -> character >= '0' && character <= '9')) {
      throw createInvalidId(name, text);
    }
    try {
      return Long.parseUnsignedLong(text);
    } catch (NumberFormatException _) {
      throw createInvalidId(name, text);
    }
  }

  /** Returns {@code exception} with {@code context} before its message. */
  public static CoppiceException addContext(String context, CoppiceException exception) {
    return new CoppiceException(exception.getCode(), context + ": " + exception.getMessage());
  }

  /**
   * Calls {@code readField} with the name of each field, positioned at its value. A null value
   * counts as an absent field; a repeated field or one outside {@code fieldNames} is an error.
   */
  void readObject(String name, List<String> fieldNames, Consumer<String> readField) {
    checkToken(JsonToken.START_OBJECT, name, "an object");
    int seenMask = 0;
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      int fieldIndex = fieldNames.indexOf(field);
      if (fieldIndex < 0) {
        throw createInvalidArgument(
            "field '%s' is unknown; expected one of %s"
                .formatted(abbreviateText(field), fieldNames));
      }
      if ((seenMask & (1 << fieldIndex)) != 0) {
        throw createInvalidArgument("field '%s' appears twice".formatted(field));
      }
      seenMask |= 1 << fieldIndex;
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        readField.accept(field);
      }
    }
  }

  /** Calls {@code readElement} with the index of each element, positioned at the element. */
  void readArray(String name, int maxLength, IntConsumer readElement) {
    checkToken(JsonToken.START_ARRAY, name, "an array");
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      if (index == maxLength) {
        throw new CoppiceException(
            ErrorCode.TOO_LARGE, "%s has more than %d elements".formatted(name, maxLength));
      }
      readElement.accept(index);
    }
  }

  /** Appends the field {@code vector} to {@code components} and returns its length. */
  int readVector(FloatArrayList components) {
    checkToken(JsonToken.START_ARRAY, "vector", "an array of numbers");
    int length = 0;
    for (JsonToken token; (token = parser.nextToken()) != JsonToken.END_ARRAY; length++) {
      if (!token.isNumeric()) {
        throw createTypeError("vector[%d]".formatted(length), "a number");
      }
      float component = parser.getFloatValue();
      if (!Float.isFinite(component)) {
        throw createInvalidArgument(
            "vector[%d]=%s is not a finite float32"
                .formatted(length, abbreviateText(parser.getString())));
      }
      if (length == Limits.MAX_DIMENSION) {
        throw createInvalidArgument(
            "vector has more than %d components, the largest dimension".formatted(length));
      }
      components.add(component);
    }
    componentCount += length;
    if (componentCount > Limits.MAX_COMPONENTS_PER_REQUEST) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the request has more than %d vector components"
              .formatted(Limits.MAX_COMPONENTS_PER_REQUEST));
    }
    reserveMemory();
    return length;
  }

  Filter readFilter() {
    long startOffset = parser.currentLocation().getByteOffset();
    Filter filter;
    try {
      filter = Filter.read(parser);
    } catch (IllegalArgumentException e) {
      throw createInvalidArgument(String.valueOf(e.getMessage()));
    }
    reserveText(startOffset);
    return filter;
  }

  /** Reads true, false or an array of keys. Returns null for false. */
  @Nullable PayloadSelection readPayloadSelection(String name) {
    if (parser.currentToken().isBoolean()) {
      return parser.getBooleanValue() ? PayloadSelection.ALL : null;
    }
    checkToken(JsonToken.START_ARRAY, name, "true, false or an array of keys");
    long startOffset = parser.currentLocation().getByteOffset();
    var keys = new ArrayList<String>();
    readArray(
        name,
        PayloadSelection.MAX_KEY_COUNT,
        index -> keys.add(readString(name + "[" + index + "]")));
    reserveText(startOffset);
    try {
      return PayloadSelection.of(keys);
    } catch (IllegalArgumentException e) {
      throw createInvalidArgument(name + ": " + e.getMessage());
    }
  }

  /** Reserves the heap of the objects that were read since {@code startOffset}. */
  private void reserveText(long startOffset) {
    textByteCount += parser.currentLocation().getByteOffset() - startOffset;
    reserveMemory();
  }

  /** Short JSON values take about as much heap for each of their bytes as two components do. */
  private void reserveMemory() {
    reserveComponents.accept(Math.clamp(componentCount + 2 * textByteCount, 0, Integer.MAX_VALUE));
  }

  String readString(String name) {
    checkToken(JsonToken.VALUE_STRING, name, "a string");
    return parser.getString();
  }

  /** Returns a normalized payload. */
  byte[] readPayload() {
    try {
      return Payloads.read(parser);
    } catch (IllegalArgumentException e) {
      throw createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }

  long[] readIds(String name) {
    var ids = new LongArrayList();
    readArray(
        name, Limits.MAX_POINTS_PER_REQUEST, index -> ids.add(readId(name + "[" + index + "]")));
    return ids.toLongArray();
  }

  long readId(String name) {
    return parseId(name, readStringOrInteger(name));
  }

  /** Reads an integer, or a decimal string, in the range {@code min} to {@code max}. */
  long readInteger(String name, long min, long max) {
    String text = readStringOrInteger(name);
    try {
      long value = Long.parseLong(text);
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException _) {
      // The message below covers this case too.
    }
    throw createInvalidArgument(
        "%s=%s is not an integer in the range %d to %d"
            .formatted(name, abbreviateText(text), min, max));
  }

  String readStringOrInteger(String name) {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      checkToken(JsonToken.VALUE_NUMBER_INT, name, "an integer or a string");
    }
    return parser.getString();
  }

  /** Reads an object whose keys the sender chooses. */
  void readMap(String name, int maxSize, Consumer<String> readValue) {
    checkToken(JsonToken.START_OBJECT, name, "an object");
    int size = 0;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      if (++size > maxSize) {
        throw createInvalidArgument("%s has more than %d keys".formatted(name, maxSize));
      }
      parser.nextToken();
      readValue.accept(key);
    }
  }

  double readNumber(String name) {
    if (!parser.currentToken().isNumeric()) {
      throw createTypeError(name, "a number");
    }
    return parser.getDoubleValue();
  }

  boolean readBoolean(String name) {
    if (!parser.currentToken().isBoolean()) {
      throw createTypeError(name, "true or false");
    }
    return parser.getBooleanValue();
  }

  private void checkToken(JsonToken expectedToken, String name, String expectedType) {
    if (!parser.hasToken(expectedToken)) {
      throw createTypeError(name, expectedType);
    }
  }

  private CoppiceException createTypeError(String name, String expectedType) {
    String actual =
        switch (parser.currentToken()) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> "the string '%s'".formatted(abbreviateText(parser.getString()));
          default -> abbreviateText(parser.getString());
        };
    return createInvalidArgument("%s must be %s, not %s".formatted(name, expectedType, actual));
  }

  private static CoppiceException createInvalidId(String name, String text) {
    return createInvalidArgument(
        "%s=%s is not an integer in the range 0 to %s"
            .formatted(name, abbreviateText(text), Long.toUnsignedString(-1)));
  }

  private static String abbreviateText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
