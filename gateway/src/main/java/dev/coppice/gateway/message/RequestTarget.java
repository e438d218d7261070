package dev.coppice.gateway.message;

import io.netty.handler.codec.http.QueryStringDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The parsed URL of a request.
 *
 * @param route null if no endpoint has {@code path}
 * @param redirect null unless the request is a write that follows a redirect
 * @param hasUnknownQuery whether the URL has any other query
 */
public record RequestTarget(
    String path, @Nullable Route route, @Nullable WriteRedirect redirect, boolean hasUnknownQuery) {
  public static RequestTarget parse(String uri) {
    var decoder = new QueryStringDecoder(uri);
    String path = decoder.rawPath();
    boolean hasQuery = !decoder.rawQuery().isEmpty();
    WriteRedirect redirect = hasQuery ? WriteRedirect.parse(decoder) : null;
    if (redirect != null) {
      String writePath = redirect.restorePath(path);
      Route route = Route.findRoute(writePath);
      if (route != null && route.isWrite()) {
        return new RequestTarget(writePath, route, redirect, /* hasUnknownQuery= */ false);
      }
    }
    return new RequestTarget(path, Route.findRoute(path), /* redirect= */ null, hasQuery);
  }
}
