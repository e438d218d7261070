package dev.coppice.gateway.message;

import dev.coppice.client.PointBatch;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Projection;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The bodies of gets, counts and scrolls, and their responses. */
public final class PointJson {
  /**
   * A reader that parses the shortest decimal of this float32 as a float64, and then rounds, gets
   * another value. A test of all float32 values finds no other.
   */
  private static final float DOUBLE_ROUNDED_COMPONENT = 7.038531E-26f;

  /** A batch get. */
  public record Get(long[] ids, Projection projection) {}

  /** A count; {@code filter} is null for all points. */
  public record Count(@Nullable Filter filter) {}

  /** What follows the points of a response. */
  public interface Details {
    void writeFields(JsonGenerator json);
  }

  private static final class LookupFields {
    private final JsonReader reader;
    private long @Nullable [] ids;
    private @Nullable Filter filter;
    private int limit = Scroll.DEFAULT_LIMIT;
    private @Nullable String cursor;
    private boolean withVector = true;
    private @Nullable PayloadSelection payloadSelection = PayloadSelection.ALL;

    LookupFields(JsonReader reader, String... names) {
      this.reader = reader;
      reader.readObject("the body", List.of(names), this::readField);
    }

    Projection getProjection() {
      return new Projection(withVector, payloadSelection);
    }

    private void readField(String field) {
      switch (field) {
        case "filter" -> filter = reader.readFilter();
        case "limit" -> limit = (int) reader.readInteger(field, 1, Limits.MAX_SCROLL_LIMIT);
        case "cursor" -> cursor = reader.readString(field);
        case "with_vector" -> withVector = reader.readBoolean(field);
        case "with_payload" -> payloadSelection = reader.readPayloadSelection(field);
        default -> ids = reader.readIds(field);
      }
    }
  }

  private PointJson() {}

  public static Get decodeGet(JsonReader reader) {
    var fields = new LookupFields(reader, "ids", "with_vector", "with_payload");
    if (fields.ids == null) {
      throw JsonRequests.createMissingField("ids");
    }
    return new Get(fields.ids, fields.getProjection());
  }

  public static Count decodeCount(JsonReader reader) {
    return new Count(new LookupFields(reader, "filter").filter);
  }

  public static Scroll decodeScroll(JsonReader reader) {
    var fields =
        new LookupFields(reader, "filter", "limit", "cursor", "with_vector", "with_payload");
    return new Scroll(fields.filter, fields.limit, fields.cursor, fields.getProjection());
  }

  public static Details describeMissingIds(long[] missingIds) {
    return json -> JsonResponses.writeIds(json, "missing_ids", missingIds);
  }

  public static Details describeCursor(@Nullable String nextCursor) {
    return json -> json.writeStringProperty("next_cursor", nextCursor);
  }

  public static byte[] encodeCount(long count) {
    return encodeObject(json -> json.writeNumberProperty("count", count));
  }

  /**
   * Returns the response of {@code GET /v1/points/{id}}, which has a payload only if the point has.
   */
  public static byte[] encodePoint(PointBatch points) {
    return encodePoint(
        points,
        0,
        new Projection(true, points.getPayload(0).length == 0 ? null : PayloadSelection.ALL));
  }

  /** Returns one element of the {@code points} of a response, which commands print too. */
  public static byte[] encodePoint(PointBatch points, int row, Projection projection) {
    return Json.encode(json -> writePoint(json, points, row, projection));
  }

  public static ByteBuf encodePoints(PointBatch points, Projection projection, Details details) {
    return Json.encodeInChunks(
        json -> {
          json.writeStartObject().writeArrayPropertyStart("points");
          for (int row = 0; row < points.ids().length; row++) {
            writePoint(json, points, row, projection);
          }
          json.writeEndArray();
          details.writeFields(json);
          json.writeEndObject();
        });
  }

  /** Returns the object that ends the binary form of {@link #encodePoints}. */
  static ByteBuf encodeBinaryTrailer(PointBatch points, Projection projection, Details details) {
    return Json.encodeInChunks(
        json -> {
          json.writeStartObject();
          if (projection.payloadSelection() != null) {
            json.writeArrayPropertyStart("payloads");
            for (int row = 0; row < points.ids().length; row++) {
              json.writeRawValue(points.getPayloadJson(row));
            }
            json.writeEndArray();
          }
          details.writeFields(json);
          json.writeEndObject();
        });
  }

  private static byte[] encodeObject(Consumer<JsonGenerator> writeFields) {
    return Json.encode(
        json -> {
          writeFields.accept(json.writeStartObject());
          json.writeEndObject();
        });
  }

  private static void writePoint(
      JsonGenerator json, PointBatch points, int row, Projection projection) {
    json.writeStartObject().writeStringProperty("id", Long.toUnsignedString(points.ids()[row]));
    if (projection.withVector()) {
      json.writeArrayPropertyStart("vector");
      int dimension = points.getRowLength();
      for (int index = row * dimension; index < (row + 1) * dimension; index++) {
        writeComponent(json, points.vectors()[index]);
      }
      json.writeEndArray();
    }
    if (projection.payloadSelection() != null) {
      json.writeName("payload").writeRawValue(points.getPayloadJson(row));
    }
    json.writeEndObject();
  }

  private static void writeComponent(JsonGenerator json, float component) {
    if (Math.abs(component) == DOUBLE_ROUNDED_COMPONENT) {
      json.writeNumber((double) component);
    } else {
      json.writeNumber(component);
    }
  }
}
