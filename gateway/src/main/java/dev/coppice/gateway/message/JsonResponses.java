package dev.coppice.gateway.message;

import dev.coppice.client.SearchResult;
import dev.coppice.protocol.message.CellProfile;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/** Encodes the JSON response bodies. Ids and labels are decimal strings. */
public final class JsonResponses {
  private static final SerializableString ID = new SerializedString("id");
  private static final SerializableString DISTANCE = new SerializedString("distance");

  private JsonResponses() {}

  /**
   * Returns the body of {@code POST /v1/search}, which {@code coppice query --json} also prints.
   */
  public static String formatResult(SearchResult result) {
    return encodeResult(result).toString(StandardCharsets.UTF_8);
  }

  static byte[] encodeStatus(String status) {
    return Json.encode(
        json -> json.writeStartObject().writeStringProperty("status", status).writeEndObject());
  }

  public static ByteBuf encodeResult(SearchResult result) {
    return Json.encodeInChunks(json -> writeResult(json, result));
  }

  /** Empties {@code outcomes}, so that the heap holds each one as objects or as text, not both. */
  public static ByteBuf encodeBatch(List<SearchOutcome> outcomes) {
    var remainingOutcomes = new ArrayDeque<>(outcomes);
    outcomes.clear();
    return Json.encodeInChunks(
        json -> {
          json.writeStartObject();
          json.writeArrayPropertyStart("results");
          while (!remainingOutcomes.isEmpty()) {
            writeOutcome(json, remainingOutcomes.remove());
          }
          json.writeEndArray();
          json.writeEndObject();
        });
  }

  /**
   * Returns an array with one object, which has {@code index}, per failed or partial search, or
   * with {@code includesDetails} per search.
   */
  static ByteBuf encodeTrailer(List<SearchOutcome> outcomes, boolean includesDetails) {
    return Json.encodeInChunks(
        json -> {
          json.writeStartArray();
          for (int index = 0; index < outcomes.size(); index++) {
            SearchOutcome outcome = outcomes.get(index);
            if (outcome instanceof SearchOutcome.Failure(ApiError error)) {
              json.writeStartObject().writeNumberProperty("index", index);
              startError(json, error).writeEndObject().writeEndObject();
            } else if (outcome instanceof SearchOutcome.Success(SearchResult result)
                && (includesDetails || result instanceof SearchResult.Partial)) {
              json.writeStartObject().writeNumberProperty("index", index);
              if (result instanceof SearchResult.Partial partial) {
                writePartialFields(json, partial);
              }
              if (includesDetails) {
                writeDetails(json, result);
              }
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }

  static byte[] encodeError(ApiError error) {
    return Json.encode(json -> writeError(json, error));
  }

  static byte[] encodeWriteError(
      ApiError error, long[] refusedIds, long[] unknownIds, Consumer<JsonGenerator> writeEffects) {
    return Json.encode(
        json -> {
          startError(json.writeStartObject(), error);
          writeIds(json, "refused_ids", refusedIds);
          writeIds(json, "unknown_ids", unknownIds);
          writeEffects.accept(json);
          json.writeEndObject().writeEndObject();
        });
  }

  private static void writeOutcome(JsonGenerator json, SearchOutcome outcome) {
    switch (outcome) {
      case SearchOutcome.Success(SearchResult result) -> writeResult(json, result);
      case SearchOutcome.Failure(ApiError error) -> writeError(json, error);
    }
  }

  private static void writeResult(JsonGenerator json, SearchResult result) {
    json.writeStartObject();
    json.writeArrayPropertyStart("neighbors");
    Iterator<String> payloads = result.payloads().iterator();
    for (SearchResult.Neighbor neighbor : result.neighbors()) {
      json.writeStartObject();
      json.writeName(ID).writeString(Long.toUnsignedString(neighbor.id()));
      json.writeName(DISTANCE).writeNumber(neighbor.distance());
      if (payloads.hasNext()) {
        json.writeName("payload").writeRawValue(payloads.next());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeBooleanProperty("has_more", result.hasMore());
    json.writeStringProperty("next_cursor", result.nextCursor());
    json.writeBooleanProperty("partial", result instanceof SearchResult.Partial);
    if (result instanceof SearchResult.Partial partial) {
      writePartialFields(json, partial);
    }
    json.writeObjectPropertyStart("stats");
    json.writeNumberProperty("cells_visited", result.stats().cellsVisited());
    json.writeNumberProperty("nodes_visited", result.stats().nodesVisited());
    json.writeNumberProperty("vectors_scanned", result.stats().vectorsScanned());
    json.writeEndObject();
    writeProfile(json, result.profile());
    json.writeEndObject();
  }

  private static void writeProfile(JsonGenerator json, List<CellProfile> profile) {
    if (!profile.isEmpty()) {
      Json.writeArray(
          json,
          "profile",
          profile,
          scan ->
              json.writeStartObject()
                  .writeStringProperty("cell", Long.toString(scan.cell()))
                  .writeStringProperty("node_id", Long.toString(scan.nodeId()))
                  .writeNumberProperty("queue_ms", scan.queueNanos() / 1e6)
                  .writeNumberProperty("scan_ms", scan.scanNanos() / 1e6)
                  .writeNumberProperty("vectors_scanned", scan.vectorsScanned())
                  .writeNumberProperty("neighbor_count", scan.neighborCount())
                  .writeEndObject());
    }
  }

  /** Writes what the arrays of the binary format lack. */
  private static void writeDetails(JsonGenerator json, SearchResult result) {
    json.writeNumberProperty("vectors_scanned", result.stats().vectorsScanned());
    json.writeStringProperty("next_cursor", result.nextCursor());
    if (!result.payloads().isEmpty()) {
      Json.writeArray(json, "payloads", result.payloads(), json::writeRawValue);
    }
    writeProfile(json, result.profile());
  }

  private static void writePartialFields(JsonGenerator json, SearchResult.Partial partial) {
    Json.writeArray(
        json, "missing_cells", partial.missingCells(), label -> json.writeString(label.toString()));
    json.writeNumberProperty("exact_within_distance", partial.exactWithinDistance());
  }

  private static void writeError(JsonGenerator json, ApiError error) {
    startError(json.writeStartObject(), error).writeEndObject().writeEndObject();
  }

  /** Writes the property {@code error} and leaves its object open. */
  private static JsonGenerator startError(JsonGenerator json, ApiError error) {
    return json.writeObjectPropertyStart("error")
        .writeStringProperty("code", error.code())
        .writeStringProperty("message", error.message());
  }

  static void writeIds(JsonGenerator json, String name, long[] ids) {
    json.writeArrayPropertyStart(name);
    for (long id : ids) {
      json.writeString(Long.toUnsignedString(id));
    }
    json.writeEndArray();
  }
}
