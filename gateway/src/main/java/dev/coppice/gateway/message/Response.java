package dev.coppice.gateway.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;

/**
 * A complete response. {@code headers} holds only the headers that are specific to it. {@code body}
 * wraps arrays, so it needs no release.
 */
public record Response(
    int status, String contentType, ByteBuf body, Map<AsciiString, String> headers) {
  public static final String JSON_MEDIA_TYPE = "application/json";

  private static final AsciiString CONTENT_TYPE_OPTIONS = new AsciiString("x-content-type-options");
  private static final AsciiString RESOURCE_POLICY =
      new AsciiString("cross-origin-resource-policy");

  public static Response create(String contentType, byte[] body) {
    return new Response(200, contentType, Unpooled.wrappedBuffer(body), Map.of());
  }

  public static Response create(String contentType, ByteBuf body) {
    return new Response(200, contentType, body, Map.of());
  }

  public static Response createJson(byte[] body) {
    return create(JSON_MEDIA_TYPE, body);
  }

  public static Response createJson(ByteBuf body) {
    return create(JSON_MEDIA_TYPE, body);
  }

  public static Response createOk() {
    return createJson(JsonResponses.encodeStatus("ok"));
  }

  public static Response createError(ApiError error) {
    return createError(error, JsonResponses.encodeError(error));
  }

  static Response createError(ApiError error, byte[] body) {
    Map<AsciiString, String> headers =
        switch (error.status()) {
          case 401 -> Map.of(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
          case 429, 503 -> Map.of(HttpHeaderNames.RETRY_AFTER, "1");
          default -> Map.of();
        };
    return new Response(error.status(), JSON_MEDIA_TYPE, Unpooled.wrappedBuffer(body), headers);
  }

  public Response withHeader(AsciiString name, String value) {
    var newHeaders = new HashMap<>(headers);
    newHeaders.put(name, value);
    return new Response(status, contentType, body, newHeaders);
  }

  /** Returns the message to send. {@code includeBody} is false for a {@code HEAD} request. */
  public FullHttpResponse toMessage(boolean includeBody) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            includeBody ? body.retainedDuplicate() : Unpooled.EMPTY_BUFFER);
    message
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
        .add(HttpHeaderNames.CACHE_CONTROL, "no-store")
        // These two keep a page of another origin from embedding the response.
        .add(CONTENT_TYPE_OPTIONS, "nosniff")
        .add(RESOURCE_POLICY, "same-origin");
    headers.forEach(message.headers()::add);
    return message;
  }
}
