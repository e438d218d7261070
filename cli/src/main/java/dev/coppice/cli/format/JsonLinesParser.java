package dev.coppice.cli.format;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.server.http.JsonErrors;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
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

  static void parseRows(BufferedReader input, ReadOptions options, RowSpool spool)
      throws IOException {
    long lineNumber = 0;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      lineNumber++;
      try (JsonParser parser = READER.createParser(line)) {
        while (parser.nextToken() != null) {
          parseRow(parser, options, spool);
        }
      } catch (JacksonException e) {
        throw TextValues.addLineNumber(
            lineNumber,
            new IllegalArgumentException("malformed JSON: " + JsonErrors.describeError(e), e));
      } catch (IllegalArgumentException e) {
        throw TextValues.addLineNumber(lineNumber, e);
      }
    }
  }

  private static void parseRow(JsonParser parser, ReadOptions options, RowSpool spool)
      throws IOException {
    String vectorKey = requireNonNullElse(options.vectorColumn(), "vector");
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      if (options.hasColumnNames()) {
        throw new IllegalArgumentException(
            "--id-column and --vector-column need an object on each line");
      }
      spool.addRow(OptionalLong.empty(), parseVector(parser));
      return;
    }
    var keys = new ArrayList<String>();
    var values = new ArrayList<String>();
    FloatArrayList vector = null;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      if (!key.equalsIgnoreCase(vectorKey)) {
        keys.add(key);
        values.add(parser.getString());
        parser.skipChildren();
      } else if (vector == null) {
        vector = parseVector(parser);
      } else {
        throw new IllegalArgumentException("the key \"%s\" is repeated".formatted(vectorKey));
      }
    }
    if (vector == null) {
      throw new IllegalArgumentException(
          "the key \"%s\" is missing; --vector-column names another".formatted(vectorKey));
    }
    int idIndex =
        Columns.findIdAmongFields(keys, "id", index -> TextValues.isId(values.get(index)), options);
    spool.addRow(
        idIndex == Columns.NONE
            ? OptionalLong.empty()
            : OptionalLong.of(TextValues.parseId(values.get(idIndex))),
        vector);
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
