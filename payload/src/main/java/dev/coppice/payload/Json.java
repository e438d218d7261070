package dev.coppice.payload;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/** The Jackson calls that payloads and filters share. */
final class Json {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final JsonFactory FACTORY =
      JsonFactory.builder().streamReadConstraints(Payloads.READ_CONSTRAINTS).build();
  private static final JsonFactory STRICT_FACTORY =
      FACTORY.rebuild().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private Json() {}

  /** Opens JSON that this module has written. */
  static JsonParser open(byte[] json) {
    return FACTORY.createParser(ObjectReadContext.empty(), json);
  }

  /** Reads the single value of a user's {@code json}; {@code subject} starts each error message. */
  static <T> T parse(byte[] json, String subject, Function<JsonParser, T> reader) {
    try (JsonParser parser = STRICT_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() == null) {
        throw new IllegalArgumentException(subject + " is empty; expected a JSON object");
      }
      T value = reader.apply(parser);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException(subject + " has text after its JSON object");
      }
      return value;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          subject + " is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  static byte[] write(Consumer<JsonGenerator> writer) {
    var output = new ByteArrayOutputStream(256);
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      writer.accept(generator);
    }
    return output.toByteArray();
  }

  /** Copies the current token. A number keeps its digits, which no binary type would. */
  static void copyToken(JsonParser parser, JsonGenerator generator) {
    if (parser.isNaN()) { // A caller's parser may accept NaN and Infinity.
      throw new IllegalArgumentException(parser.getString() + " is not a JSON number; use null");
    }
    JsonToken token = parser.currentToken();
    switch (token) {
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> generator.writeNumber(parser.getString());
      case VALUE_STRING -> generator.writeString(checkText(parser.getString()));
      case PROPERTY_NAME -> generator.writeName(checkText(parser.currentName()));
      default -> generator.copyCurrentEvent(parser);
    }
  }

  /** Copies the current value, and leaves the parser on its last token. */
  static void copyValue(JsonParser parser, JsonGenerator generator) {
    int depth = 0;
    do {
      copyToken(parser, generator);
      JsonToken token = parser.currentToken();
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
    } while (depth > 0 && parser.nextToken() != null);
  }

  /** Returns {@code text}, unless it has an unpaired surrogate, which UTF-8 cannot encode. */
  static String checkText(String text) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "a string has the unpaired surrogate U+%04X at index %d".formatted(codePoint, i));
      }
      i += Character.charCount(codePoint);
    }
    return text;
  }

  /** Returns the start of {@code text} as a JSON string, for an error message or a log. */
  static String quote(String text) {
    var quoted = new StringBuilder("\"");
    int end = text.length();
    if (text.codePointCount(0, end) > MAX_QUOTED_LENGTH) {
      end = text.offsetByCodePoints(0, MAX_QUOTED_LENGTH);
    }
    JsonStringEncoder.getInstance().quoteAsString(text.substring(0, end), quoted);
    return quoted.append(end < text.length() ? "...\"" : "\"").toString();
  }
}
