package dev.coppice.formats.json;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.formats.Json;
import dev.coppice.formats.export.JsonLinesChecksum;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.IntegerRounding;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.RowSpool;
import dev.coppice.formats.input.TextValues;
import dev.coppice.payload.Payloads;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Parses lines that are each {@code {"id": ..., "vector": [...], "payload": {...}}} or a bare
 * array, or a document that lists such rows.
 */
public final class JsonLinesParser {
  /** Python writes NaN and Infinity, which are parsed so that the error names the value. */
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  private static final int MAX_CACHED_KEY_COUNT = 10_000;

  private final Columns columns;
  private final ReadOptions options;
  private final RowSpool spool;
  private final JsonLinesChecksum checksum = new JsonLinesChecksum();

  /** Most lines have the keys of the line before, which need no new assignment. */
  private @Nullable List<String> assignedKeys;

  private int idIndex;

  /**
   * Whether each key goes into the payload, and the layout for the stored keys of the last line.
   */
  private final Map<String, Boolean> isStoredByKey = new HashMap<>();

  private List<String> storedKeys = List.of();
  private PayloadLayout payloadLayout;

  private JsonLinesParser(Columns columns, RowSpool spool) {
    this.columns = columns;
    this.spool = spool;
    options = columns.getOptions();
    payloadLayout = createPayloadLayout();
  }

  public static void parseRows(BufferedReader input, Columns columns, RowSpool spool)
      throws IOException {
    new JsonLinesParser(columns, spool).parseLines(input);
  }

  /** Parses an array of rows, or rows that follow each other. A row may span lines. */
  public static void parseDocument(BufferedReader input, Columns columns, RowSpool spool)
      throws IOException {
    new JsonLinesParser(columns, spool).parseValues(input);
  }

  private void parseValues(BufferedReader input) throws IOException {
    JsonParser parser = READER.createParser(input);
    try (parser) {
      while (parser.nextToken() != null) {
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
          parseLine(copyValue(parser));
        } else if (parser.nextToken().isScalarValue()) {
          addBareRow(parseComponents(parser));
        } else {
          for (; !parser.hasToken(JsonToken.END_ARRAY); parser.nextToken()) {
            parseLine(copyValue(parser));
          }
        }
      }
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException | IllegalArgumentException e) {
      throw addLineNumber(parser.currentLocation().getLineNr(), e);
    }
    checksum.checkComplete();
  }

  private static IllegalArgumentException addLineNumber(long lineNumber, RuntimeException failure) {
    String message =
        failure instanceof JacksonException syntaxError
            ? "malformed JSON: " + JsonErrors.describeError(syntaxError)
            : failure.getMessage();
    return TextValues.addLineNumber(lineNumber, new IllegalArgumentException(message, failure));
  }

  private void parseLines(BufferedReader input) throws IOException {
    long lineNumber = 0;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      lineNumber++;
      try {
        parseLine(line);
      } catch (JacksonException | IllegalArgumentException e) {
        throw addLineNumber(lineNumber, e);
      }
    }
    checksum.checkComplete();
  }

  private void parseLine(String line) throws IOException {
    try (JsonParser parser = READER.createParser(line)) {
      while (parser.nextToken() != null) {
        parseRow(parser, line);
      }
    }
  }

  /** Returns the current value as one line, with every digit of its numbers. */
  private static String copyValue(JsonParser parser) {
    var text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.copyCurrentEvent(parser);
      while (!generator.streamWriteContext().inRoot()) {
        if (parser.nextToken().isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return text.toString();
  }

  private void parseRow(JsonParser parser, String line) throws IOException {
    String vectorKey = requireNonNullElse(options.vectorColumn(), "vector");
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      addBareRow(parseVector(parser));
      return;
    }
    var keys = new ArrayList<String>();
    var values = new ArrayList<String>();
    var payloadKeys = new ArrayList<String>();
    var payloadValues = new ArrayList<String>();
    String ignoredPayload = "";
    FloatArrayList vector = null;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      if (!key.equalsIgnoreCase(vectorKey)) {
        int startOffset = (int) parser.currentTokenLocation().getCharOffset();
        boolean isStored = isStored(key);
        if (!isStored || isIdRoot(key)) {
          collectFields(parser, key, keys, values);
        }
        if (isStored) {
          payloadKeys.add(key);
          payloadValues.add(readJson(parser, line, startOffset));
        } else if (key.equals(PayloadLayout.PAYLOAD_NAME)) {
          ignoredPayload = readJson(parser, line, startOffset);
        }
      } else if (vector == null) {
        vector = parseVector(parser);
      } else {
        throw new IllegalArgumentException("the key \"%s\" is repeated".formatted(vectorKey));
      }
    }
    int versionIndex = keys.indexOf(JsonLinesChecksum.VERSION_KEY);
    int checksumIndex = keys.indexOf(JsonLinesChecksum.CHECKSUM_KEY);
    int sourceIndex = versionIndex < 0 ? -1 : payloadKeys.indexOf(JsonLinesChecksum.SOURCE_KEY);
    if (sourceIndex >= 0) {
      payloadKeys.remove(sourceIndex);
      payloadValues.remove(sourceIndex);
    }
    // The checksum covers the ids.
    boolean isVerified = !options.ignoresIds();
    if (isVerified && versionIndex >= 0) {
      checksum.startExport(values.get(versionIndex));
    }
    if (vector != null) {
      assignKeys(keys);
      OptionalLong id =
          idIndex == Columns.NONE
              ? OptionalLong.empty()
              : OptionalLong.of(TextValues.parseId(values.get(idIndex)));
      if (!payloadKeys.equals(storedKeys)) {
        storedKeys = payloadKeys;
        payloadLayout = createPayloadLayout();
      }
      byte[] payload = payloadLayout.createPayload((column, _) -> payloadValues.get(column));
      spool.addRow(id, vector, payload);
      boolean hasIgnoredPayload = checksum.isChecksumExpected() && !ignoredPayload.isEmpty();
      checksum.addRow(
          id.orElse(0),
          vector.toFloatArray(),
          hasIgnoredPayload ? Payloads.normalize(ignoredPayload) : payload);
    } else if (versionIndex >= 0 && checksumIndex >= 0) {
      spool.allowEmpty();
    } else {
      throw new IllegalArgumentException(
          "the key \"%s\" is missing; --vector-column names another".formatted(vectorKey));
    }
    if (isVerified && checksumIndex >= 0) {
      checksum.endExport(values.get(checksumIndex));
    }
  }

  private void addBareRow(FloatArrayList vector) throws IOException {
    if (options.hasColumnNames()) {
      throw new IllegalArgumentException("options that name columns need an object on each line");
    }
    spool.addRow(OptionalLong.empty(), vector, Payloads.NONE);
  }

  private boolean isStored(String key) {
    if (isStoredByKey.size() > MAX_CACHED_KEY_COUNT) {
      isStoredByKey.clear();
    }
    return isStoredByKey.computeIfAbsent(
        key,
        _ ->
            isIdRoot(key)
                ? options.payloads().columns().stream().anyMatch(key::equalsIgnoreCase)
                    || (key.equalsIgnoreCase(PayloadLayout.PAYLOAD_NAME) && columns.isStored(key))
                : columns.isStored(key)
                    && !JsonLinesChecksum.isExportKey(key, /* hasVersion= */ false));
  }

  /** Returns whether the id is the value of the top-level {@code key}, or lies inside it. */
  private boolean isIdRoot(String key) {
    String idPath = requireNonNullElse(options.idColumn(), "id");
    return idPath.regionMatches(true, 0, key, 0, key.length())
        && (idPath.length() == key.length() || idPath.charAt(key.length()) == '.');
  }

  private PayloadLayout createPayloadLayout() {
    return new PayloadLayout(storedKeys, columns, _ -> true, /* allowsAbsentNames= */ true);
  }

  /** Returns the text of the value that starts at {@code startOffset}, which keeps every digit. */
  private static String readJson(JsonParser parser, String line, int startOffset) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return PayloadLayout.quoteText(parser.getString());
    }
    if (parser.currentToken().isScalarValue()) {
      // Python writes NaN for the missing values of a data frame.
      return parser.getString().equals("NaN") ? "null" : parser.getString();
    }
    parser.skipChildren();
    return line.substring(startOffset, (int) parser.currentTokenLocation().getCharOffset() + 1);
  }

  private void assignKeys(List<String> keys) {
    if (keys.equals(assignedKeys)) {
      return;
    }
    idIndex = columns.selectDeclaredId(keys, "id");
    String idPath = idIndex == Columns.NONE ? null : keys.get(idIndex);
    var unusedKeys = new ArrayList<String>();
    String unusedPrefix = null;
    boolean hasVersion = keys.contains(JsonLinesChecksum.VERSION_KEY);
    for (String key : keys) {
      String rootKey = StringUtils.substringBefore(key, '.');
      boolean isUsed =
          (idPath != null && (idPath + ".").startsWith(key + "."))
              || (isIdRoot(rootKey) && isStored(rootKey))
              || JsonLinesChecksum.isExportKey(key, hasVersion);
      // The key of an object stands for its fields, which follow it.
      if (!isUsed && (unusedPrefix == null || !key.startsWith(unusedPrefix))) {
        unusedKeys.add(key);
        unusedPrefix = key + ".";
      }
    }
    columns.ignoreColumns(unusedKeys);
    assignedKeys = keys;
  }

  /** Adds the current value, and the fields of a nested object under paths such as meta.id. */
  private static void collectFields(
      JsonParser parser, String path, List<String> keys, List<String> values) {
    keys.add(path);
    values.add(parser.getString());
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return;
    }
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      collectFields(parser, path + "." + key, keys, values);
    }
  }

  private FloatArrayList parseVector(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw new IllegalArgumentException(
          "expected an array of numbers, found " + TextValues.quote(parser.getString()));
    }
    parser.nextToken();
    return parseComponents(parser);
  }

  /** Parses the elements of an array, from the current token on. */
  private FloatArrayList parseComponents(JsonParser parser) {
    var vector = new FloatArrayList();
    for (; !parser.hasToken(JsonToken.END_ARRAY); parser.nextToken()) {
      String text = parser.getString();
      vector.add(IntegerRounding.checkComponent(TextValues.parseComponent(text), text, options));
    }
    return vector;
  }
}
