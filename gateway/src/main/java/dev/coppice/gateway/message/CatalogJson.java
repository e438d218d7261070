package dev.coppice.gateway.message;

import static dev.coppice.protocol.message.Limits.createInvalidArgument;

import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.Limits;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** The JSON bodies of the endpoints for collections, fields and aliases. */
public final class CatalogJson {
  private CatalogJson() {}

  public static CollectionOptions decodeOptions(JsonReader reader) {
    var options = new AtomicReference<>(CollectionOptions.create(0));
    reader.readObject(
        "the body",
        List.of("dimension", "metric", "fields", "shard_count", "partition_key"),
        name -> options.set(readOption(reader, name, options.get())));
    if (options.get().dimension() == 0) {
      throw createInvalidArgument("field 'dimension' is missing");
    }
    return options.get();
  }

  /** {@code encodedKey} is a segment of a URL. */
  public static Field decodeField(JsonReader reader, String encodedKey) {
    String type = readSoleString(reader, "type");
    return checkArgument(
        () -> new Field(new QueryStringDecoder(encodedKey).path(), FieldType.parse(type)));
  }

  public static String decodeTarget(JsonReader reader) {
    return readSoleString(reader, "collection");
  }

  public static byte[] encodeCollection(CollectionInfo collection) {
    return Json.encode(json -> writeCollection(json, collection));
  }

  public static byte[] encodeList(List<CollectionInfo> collections) {
    return Json.encode(
        json -> {
          json.writeStartObject();
          Json.writeArray(json, "collections", collections, each -> writeCollection(json, each));
          json.writeEndObject();
        });
  }

  private static void writeCollection(JsonGenerator json, CollectionInfo collection) {
    json.writeStartObject();
    json.writeStringProperty("name", collection.name());
    json.writeNumberProperty("dimension", collection.dimension());
    json.writeStringProperty("metric", collection.metric().toString());
    json.writeObjectPropertyStart("fields");
    collection
        .fields()
        .list()
        .forEach(field -> json.writeStringProperty(field.key(), field.type().toString()));
    json.writeEndObject();
    json.writeNumberProperty("shard_count", collection.shardCount());
    json.writeStringProperty("partition_key", collection.partitionKey());
    Json.writeArray(json, "aliases", collection.aliases(), json::writeString);
    json.writeEndObject();
  }

  private static CollectionOptions readOption(
      JsonReader reader, String name, CollectionOptions options) {
    return switch (name) {
      case "dimension" ->
          new CollectionOptions(
              (int) reader.readInteger(name, 1, Limits.MAX_DIMENSION),
              options.metric(),
              options.fields(),
              options.shardCount(),
              options.partitionKey());
      case "metric" ->
          options.withMetric(checkArgument(() -> Metric.parse(reader.readString(name))));
      case "fields" -> options.withFields(checkArgument(() -> readFields(reader)));
      case "shard_count" ->
          options.withShardCount((int) reader.readInteger(name, 1, Ids.MAX_SHARD_COUNT));
      default -> options.withPartitionKey(reader.readString(name));
    };
  }

  private static Fields readFields(JsonReader reader) {
    var fields = new ArrayList<Field>();
    reader.readMap(
        "fields",
        Fields.MAX_COUNT,
        key -> fields.add(new Field(key, FieldType.parse(reader.readString("fields." + key)))));
    return new Fields(fields);
  }

  private static String readSoleString(JsonReader reader, String name) {
    var values = new ArrayList<String>(1);
    reader.readObject("the body", List.of(name), _ -> values.add(reader.readString(name)));
    if (values.isEmpty()) {
      throw createInvalidArgument("field '%s' is missing".formatted(name));
    }
    return values.getFirst();
  }

  private static <T> T checkArgument(Supplier<T> parse) {
    try {
      return parse.get();
    } catch (IllegalArgumentException e) {
      throw createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }
}
