package dev.coppice.gateway.message;

import dev.coppice.protocol.cluster.CollectionSpec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The parsed URL of a request. A path under {@code /v1/collections/NAME} has the route of the same
 * path under {@code /v1}, and differs only in its collection.
 *
 * @param route null if no endpoint has {@code path}
 * @param collectionName not yet validated
 * @param parameter the route's last path parameter as it was sent, or empty
 * @param redirect null unless the request is a write or a change of the catalog that follows a
 *     redirect
 * @param hasUnknownQuery whether the URL has any other query
 */
public record RequestTarget(
    String path,
    @Nullable Route route,
    String collectionName,
    String parameter,
    @Nullable WriteRedirect redirect,
    boolean hasUnknownQuery) {
  private static final String COLLECTION_PREFIX = "/v1/collections/";

  public static RequestTarget parse(String uri, HttpMethod method) {
    var decoder = new QueryStringDecoder(uri);
    String path = decoder.rawPath();
    boolean hasQuery = !decoder.rawQuery().isEmpty();
    WriteRedirect redirect = hasQuery ? WriteRedirect.parse(decoder) : null;
    if (redirect != null) {
      RequestTarget write =
          create(redirect.restorePath(path), method, redirect, /* hasUnknownQuery= */ false);
      if (write.route != null && (write.route.isWrite() || write.route.isCatalogChange())) {
        return write;
      }
    }
    return create(path, method, /* redirect= */ null, hasQuery);
  }

  private static RequestTarget create(
      String path, HttpMethod method, @Nullable WriteRedirect redirect, boolean hasUnknownQuery) {
    String collectionName = CollectionSpec.DEFAULT_NAME;
    String routePath = path;
    if (path.startsWith(COLLECTION_PREFIX)) {
      int slashIndex = path.indexOf('/', COLLECTION_PREFIX.length());
      int endIndex = slashIndex < 0 ? path.length() : slashIndex;
      collectionName = path.substring(COLLECTION_PREFIX.length(), endIndex);
      String suffix = path.substring(endIndex);
      routePath = (Route.isDataPath("/v1" + suffix) ? "/v1" : Route.COLLECTION_PATH) + suffix;
    }
    Route route = Route.findRoute(routePath, method);
    return new RequestTarget(
        path,
        route,
        collectionName,
        route == null ? "" : route.getParameter(routePath),
        redirect,
        hasUnknownQuery);
  }
}
