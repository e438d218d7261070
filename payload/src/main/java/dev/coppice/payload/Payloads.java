package dev.coppice.payload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;

/**
 * Operations on payloads. A <em>normalized</em> payload is a JSON object in UTF-8 without
 * whitespace, or {@link #NONE} in place of the empty object. Keys keep their order, and numbers
 * their digits. Bad input throws an {@link IllegalArgumentException}.
 */
public final class Payloads {
  public static final int MAX_BYTES = 64 * 1024;
  public static final int MAX_DEPTH = 100;

  /** The limits of every parser that can meet a payload. */
  public static final StreamReadConstraints READ_CONSTRAINTS =
      StreamReadConstraints.builder().maxNameLength(MAX_BYTES).build();

  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final byte[] NONE = new byte[0];

  private Payloads() {}

  /** Validates and normalizes a user's JSON. No bytes, null and {} all give {@link #NONE}. */
  public static byte[] normalize(byte[] json) {
    return json.length == 0 ? NONE : Json.parse(json, "payload", Payloads::read);
  }

  public static byte[] normalize(String json) {
    return normalize(Json.checkText(json).getBytes(UTF_8));
  }

  /** Normalizes the parser's current value, and leaves the parser on its last token. */
  public static byte[] read(JsonParser parser) {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return NONE;
    }
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new IllegalArgumentException("payload must be a JSON object");
    }
    return finish(Json.write(generator -> copyChecked(parser, generator)));
  }

  /** Returns {@code payload} with the top-level keys of {@code update}, nulls included. */
  public static byte[] merge(byte[] payload, byte[] update) {
    if (payload.length == 0 || update.length == 0) {
      return payload.length == 0 ? update : payload;
    }
    Map<String, String> members = split(payload);
    members.putAll(split(update));
    return join(members);
  }

  /** Returns the part of {@code payload} under the top-level {@code keys}. */
  public static byte[] select(byte[] payload, Collection<String> keys) {
    if (payload.length == 0) {
      return NONE;
    }
    return finish(
        Json.write(
            generator -> {
              try (JsonParser parser = Json.open(payload)) {
                parser.nextToken();
                generator.writeStartObject();
                for (String key = parser.nextName(); key != null; key = parser.nextName()) {
                  parser.nextToken();
                  if (keys.contains(key)) {
                    Json.copyValue(parser, generator.writeName(key));
                  } else {
                    parser.skipChildren();
                  }
                }
                generator.writeEndObject();
              }
            }));
  }

  /** Returns the JSON text of a normalized payload, which is {} for {@link #NONE}. */
  public static String toJson(byte[] payload) {
    return payload.length == 0 ? "{}" : new String(payload, UTF_8);
  }

  /** Returns the JSON text of each top-level value of a normalized payload, in order. */
  public static Map<String, String> split(byte[] payload) {
    var members = new LinkedHashMap<String, String>();
    try (JsonParser parser = Json.open(payload)) {
      parser.nextToken();
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        parser.nextToken();
        members.put(key, new String(Json.write(output -> Json.copyValue(parser, output)), UTF_8));
      }
    }
    return members;
  }

  private static byte[] join(Map<String, String> members) {
    return finish(
        Json.write(
            generator -> {
              generator.writeStartObject();
              members.forEach((key, value) -> generator.writeName(key).writeRawValue(value));
              generator.writeEndObject();
            }));
  }

  private static void copyChecked(JsonParser parser, JsonGenerator generator) {
    var keysByLevel = new ArrayDeque<Set<String>>();
    int tokenCount = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token.isStructStart()) {
        keysByLevel.push(token == JsonToken.START_OBJECT ? new HashSet<>() : Set.of());
      } else if (token.isStructEnd()) {
        keysByLevel.pop();
      } else if (token == JsonToken.PROPERTY_NAME
          && !keysByLevel.getFirst().add(parser.currentName())) {
        throw new IllegalArgumentException(
            "payload repeats the key " + Json.quote(parser.currentName()));
      }
      if (keysByLevel.size() > MAX_DEPTH) {
        throw new IllegalArgumentException(
            "payload is nested deeper than the limit of %d levels".formatted(MAX_DEPTH));
      }
      checkSize(++tokenCount); // Each token takes at least one byte.
      Json.copyToken(parser, generator);
    } while (!keysByLevel.isEmpty() && parser.nextToken() != null);
  }

  private static byte[] finish(byte[] json) {
    checkSize(json.length);
    return json.length == "{}".length() ? NONE : json;
  }

  private static void checkSize(int byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "payload has at least %d bytes as compact JSON; the limit is %d"
              .formatted(byteCount, MAX_BYTES));
    }
  }
}
