package dev.coppice.cli.format;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.OptionalLong;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;

/** Parses lines that are each {@code {"id": ..., "vector": [...]}} or a bare array. */
final class JsonLinesParser {
  /** Python writes NaN and Infinity, which are parsed so that the error names the value. */
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  private JsonLinesParser() {}

  static void parseRows(BufferedReader input, RowSpool spool) throws IOException {
    long lineNumber = 0;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      lineNumber++;
      try (JsonParser parser = READER.createParser(line)) {
        while (parser.nextToken() != null) {
          parseRow(parser, spool);
        }
      } catch (JacksonException e) {
        throw TextValues.addLineNumber(
            lineNumber,
            new IllegalArgumentException("malformed JSON: " + e.getOriginalMessage(), e));
      } catch (IllegalArgumentException e) {
        throw TextValues.addLineNumber(lineNumber, e);
      }
    }
  }

  private static void parseRow(JsonParser parser, RowSpool spool) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      spool.addRow(OptionalLong.empty(), parseVector(parser));
      return;
    }
    OptionalLong id = OptionalLong.empty();
    FloatArrayList vector = null;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      if (key.equalsIgnoreCase("id")) {
        id = OptionalLong.of(TextValues.parseId(parser.getString()));
      } else if (key.equalsIgnoreCase("vector")) {
        vector = parseVector(parser);
      } else {
        parser.skipChildren();
      }
    }
    if (vector == null) {
      throw new IllegalArgumentException("the key \"vector\" is missing");
    }
    spool.addRow(id, vector);
  }

  private static FloatArrayList parseVector(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw new IllegalArgumentException(
          "expected an array of numbers, found " + TextValues.quote(parser.getString()));
    }
    var vector = new FloatArrayList();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      vector.add(TextValues.parseComponent(parser.getString()));
    }
    return vector;
  }
}
