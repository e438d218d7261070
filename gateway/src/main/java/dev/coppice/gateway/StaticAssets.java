package dev.coppice.gateway;

import dev.coppice.gateway.message.Response;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the dashboard's files and the OpenAPI description from this package's resources. */
final class StaticAssets {
  private static final Pattern NAME_PATTERN = Pattern.compile("(?:dashboard/)?[a-z-]+\\.([a-z]+)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "json", Response.JSON_MEDIA_TYPE);

  /** No inline code, no other origin, and no conversion of a string to markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private StaticAssets() {}

  /** Returns the resource {@code name}, or throws {@code NOT_FOUND}. */
  static Response loadAsset(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    String mediaType = matcher.matches() ? MEDIA_TYPES.get(matcher.group(1)) : null;
    try (InputStream input =
        mediaType == null ? null : StaticAssets.class.getResourceAsStream(name)) {
      if (mediaType == null || input == null) {
        throw new CoppiceException(ErrorCode.NOT_FOUND, "no file has path=/" + name);
      }
      return Response.create(mediaType, input.readAllBytes())
          .withHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + name, e);
    }
  }
}
