package dev.coppice.gateway;

import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.Route;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Completes {@code openapi.json}, which describes each endpoint for points once, with the same
 * endpoint under {@code /v1/collections/{name}}.
 */
final class OpenApiDocument {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final String NAME_PARAMETER =
      "[{\"$ref\":\"#/components/parameters/CollectionName\"}]";

  private OpenApiDocument() {}

  static Response createResponse() {
    byte[] source = ByteBufUtil.getBytes(StaticAssets.loadAsset("openapi.json").body());
    var output = new ByteArrayOutputStream();
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), source);
        JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      while (parser.nextToken() != null) {
        json.copyCurrentEvent(parser);
        if (isStartOfPaths(parser)) {
          writeCollectionPaths(source, json);
        }
      }
    }
    return Response.createJson(output.toByteArray());
  }

  private static void writeCollectionPaths(byte[] source, JsonGenerator json) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), source)) {
      while (!isStartOfPaths(parser)) {
        parser.nextToken();
      }
      for (String path = parser.nextName(); path != null; path = parser.nextName()) {
        parser.nextToken();
        if (Route.isDataPath(path)) {
          json.writeObjectPropertyStart(Route.COLLECTION_PATH + path.substring("/v1".length()));
          json.writeName("parameters").writeRawValue(NAME_PARAMETER);
          copyOperations(parser, json);
        } else {
          parser.skipChildren();
        }
      }
    }
  }

  /** Copies the rest of a path's object. The ids of operations must be unique. */
  private static void copyOperations(JsonParser parser, JsonGenerator json) {
    int depth = parser.streamReadContext().getNestingDepth();
    while (parser.streamReadContext().getNestingDepth() >= depth) {
      if (parser.nextToken() == JsonToken.VALUE_STRING
          && "operationId".equals(parser.currentName())) {
        json.writeString(parser.getString() + "InCollection");
      } else {
        json.copyCurrentEvent(parser);
      }
    }
  }

  private static boolean isStartOfPaths(JsonParser parser) {
    return parser.hasToken(JsonToken.START_OBJECT) && "paths".equals(parser.currentName());
  }
}
