package dev.coppice.gateway.message;

import static dev.coppice.gateway.message.JsonRequests.createMissingField;
import static dev.coppice.protocol.message.Limits.createInvalidArgument;

import dev.coppice.client.WriteIdentity;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The bodies of writes, and their responses. An invalid body throws a {@link CoppiceException}. */
public final class WriteJson {
  private static final List<String> UPSERT_FIELDS = List.of("id", "vector", "payload");
  private static final List<String> UPDATE_FIELDS = List.of("id", "payload");

  private WriteJson() {}

  public static Write.Upsert decodeUpsert(JsonReader reader) {
    var body = new Body(reader, UPSERT_FIELDS, "points");
    return new Write.Upsert(
        body.requireIds("points"),
        body.vectors.toFloatArray(),
        body.rowLengths.toIntArray(),
        body.payloads,
        body.getIdentity());
  }

  public static Write.PayloadUpdate decodePayloadUpdate(JsonReader reader) {
    var body = new Body(reader, UPDATE_FIELDS, "points");
    return new Write.PayloadUpdate(
        body.requireIds("points"), body.payloads, body.getIdentity(), new LongOpenHashSet());
  }

  public static Write decodeDelete(JsonReader reader) {
    var body = new Body(reader, List.of(), "ids", "filter");
    WriteIdentity identity = body.getIdentity();
    if (body.filter == null) {
      return new Write.Delete(body.requireIds("ids"), identity);
    }
    if (body.ids != null) {
      throw createInvalidArgument("a delete needs exactly one of the fields 'ids' and 'filter'");
    }
    return new Write.FilteredDelete(Limits.checkDeleteFilter(body.filter), new AtomicLong());
  }

  /** Reads the array that ends a binary upsert of {@code ids}. */
  static List<byte[]> decodePayloads(JsonReader reader, long[] ids) {
    var payloads = new ArrayList<byte[]>(ids.length);
    reader.readArray(
        "payloads",
        Limits.MAX_POINTS_PER_REQUEST,
        row -> {
          try {
            payloads.add(reader.readPayload());
          } catch (CoppiceException e) {
            throw JsonReader.addContext("payloads[" + row + "]", e);
          }
        });
    if (payloads.size() != ids.length) {
      throw createInvalidArgument(
          "the body has %d payloads for %d ids".formatted(payloads.size(), ids.length));
    }
    return payloads;
  }

  /**
   * Returns the body of the response to a write that has succeeded.
   *
   * @param aliasTarget the collection that the write has reached, if it has named an alias
   */
  public static byte[] encodeResult(Write write, @Nullable CollectionRecord aliasTarget) {
    return Json.encode(
        json -> {
          writeEffects(
              json.writeStartObject().writeStringProperty("status", "ok"), write, aliasTarget);
          json.writeEndObject();
        });
  }

  /** Writes what a write that has ended has found. */
  static void writeEffects(
      JsonGenerator json, Write write, @Nullable CollectionRecord aliasTarget) {
    if (aliasTarget != null) {
      json.writeStringProperty("collection", aliasTarget.name());
      json.writeStringProperty("collection_id", Integer.toString(aliasTarget.getId()));
    }
    if (write instanceof Write.PayloadUpdate update) {
      var remainingIds = new LongOpenHashSet(update.missingIds());
      JsonResponses.writeIds(
          json, "missing_ids", Arrays.stream(update.ids()).filter(remainingIds::remove).toArray());
    } else if (write instanceof Write.FilteredDelete delete) {
      json.writeNumberProperty("deleted_count", delete.deletedCount().get());
    }
  }

  /** The fields of a write, with its points as columns. */
  private static final class Body {
    final FloatArrayList vectors = new FloatArrayList();
    final IntArrayList rowLengths = new IntArrayList();
    final List<byte[]> payloads = new ArrayList<>();
    @Nullable LongArrayList ids;
    @Nullable Filter filter;

    private final JsonReader reader;
    private final List<String> pointFields;
    private @Nullable String clientId;
    private @Nullable Long sequence;

    Body(JsonReader reader, List<String> pointFields, String... contentFields) {
      this.reader = reader;
      this.pointFields = pointFields;
      reader.readObject(
          "the body",
          Stream.concat(Stream.of(contentFields), Stream.of("client_id", "sequence")).toList(),
          this::readField);
    }

    long[] requireIds(String field) {
      if (ids == null) {
        throw createMissingField(field);
      }
      return ids.toLongArray();
    }

    @Nullable WriteIdentity getIdentity() {
      if (clientId != null && sequence != null) {
        return new WriteIdentity(clientId, sequence);
      }
      if (clientId != null || sequence != null) {
        throw createInvalidArgument("client_id and sequence must be given together");
      }
      return null;
    }

    private void readField(String field) {
      switch (field) {
        case "client_id" -> clientId = reader.readStringOrInteger(field);
        case "sequence" -> sequence = reader.readInteger(field, 0, Long.MAX_VALUE);
        case "filter" -> filter = reader.readFilter();
        case "ids" -> ids = LongArrayList.wrap(reader.readIds(field));
        default -> {
          var pointIds = new LongArrayList();
          ids = pointIds;
          reader.readArray(field, Limits.MAX_POINTS_PER_REQUEST, row -> readPoint(pointIds, row));
        }
      }
    }

    private void readPoint(LongArrayList pointIds, int row) {
      try {
        reader.readObject(
            "the point",
            pointFields,
            field -> {
              switch (field) {
                case "id" -> pointIds.add(reader.readId(field));
                case "vector" -> rowLengths.add(reader.readVector(vectors));
                default -> payloads.add(reader.readPayload());
              }
            });
        boolean isUpsert = pointFields.contains("vector");
        if (pointIds.size() == row || (isUpsert ? rowLengths.size() : payloads.size()) == row) {
          throw createMissingField(pointIds.size() == row ? "id" : isUpsert ? "vector" : "payload");
        }
        if (payloads.size() == row) {
          payloads.add(Payloads.NONE);
        }
      } catch (CoppiceException e) {
        String id =
            pointIds.size() > row
                ? " (id=" + Long.toUnsignedString(pointIds.getLong(row)) + ")"
                : "";
        throw JsonReader.addContext("points[" + row + "]" + id, e);
      }
    }
  }
}
