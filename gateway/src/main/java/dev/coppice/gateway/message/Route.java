package dev.coppice.gateway.message;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.coppice.protocol.runtime.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints. {@code HEAD} is accepted wherever {@code GET} is. Those under {@code /v1/points}
 * and {@code /v1/search} also exist under each collection; see {@link RequestTarget}.
 */
public enum Route {
  SEARCH(POST, "/v1/search", Role.READ_ONLY),
  SEARCH_BATCH(POST, "/v1/search/batch", Role.READ_ONLY),
  UPSERT(POST, "/v1/points/upsert", Role.READ_WRITE),
  /** Proxies repeat a {@code PUT} after a lost connection, and hide that from the caller. */
  UPSERT_BY_PUT(PUT, "/v1/points", Role.READ_WRITE),
  DELETE(POST, "/v1/points/delete", Role.READ_WRITE),
  UPDATE_PAYLOADS(POST, "/v1/points/payload", Role.READ_WRITE),
  GET_POINTS(POST, "/v1/points/get", Role.READ_ONLY),
  COUNT(POST, "/v1/points/count", Role.READ_ONLY),
  SCROLL(POST, "/v1/points/scroll", Role.READ_ONLY),
  GET_POINT(GET, "/v1/points/{id}", Role.READ_ONLY),
  LIST_COLLECTIONS(GET, "/v1/collections", Role.READ_ONLY),
  GET_COLLECTION(GET, Route.COLLECTION_PATH, Role.READ_ONLY),
  CREATE_COLLECTION(PUT, Route.COLLECTION_PATH, Role.READ_WRITE),
  DELETE_COLLECTION(HttpMethod.DELETE, Route.COLLECTION_PATH, Role.READ_WRITE),
  DECLARE_FIELD(PUT, Route.COLLECTION_PATH + "/fields/{key}", Role.READ_WRITE),
  SET_ALIAS(PUT, "/v1/aliases/{alias}", Role.READ_WRITE),
  DELETE_ALIAS(HttpMethod.DELETE, "/v1/aliases/{alias}", Role.READ_WRITE),
  CLUSTER(GET, "/v1/cluster", Role.READ_ONLY),
  CLUSTER_SUMMARY(GET, "/v1/cluster/summary", Role.READ_ONLY),
  STOP_PERMIT(POST, "/v1/node/stop-permit", Role.ADMIN),
  METRICS(GET, "/metrics", Role.READ_ONLY),
  OPENAPI(GET, "/openapi.json", Role.READ_ONLY),
  HEALTH(GET, "/healthz", null),
  READINESS(GET, "/readyz", null),
  CLUSTER_READINESS(GET, "/readyz/cluster", null),
  DASHBOARD(GET, "/", null),
  DASHBOARD_ASSET(GET, "/dashboard/{name}", null);

  /** {@link RequestTarget} replaces the name in a path by this placeholder. */
  public static final String COLLECTION_PATH = "/v1/collections/{name}";

  private static final List<Route> ROUTES = List.of(values());

  private final String methodName;
  private final String pathTemplate;

  /** The part of {@code pathTemplate} before its parameter, or all of it. */
  private final String pathPrefix;

  private final @Nullable Role requiredRole;

  Route(HttpMethod method, String pathTemplate, @Nullable Role requiredRole) {
    this.methodName = method.name();
    this.pathTemplate = pathTemplate;
    this.requiredRole = requiredRole;
    int parameterIndex =
        pathTemplate.indexOf(
            '{', pathTemplate.startsWith(COLLECTION_PATH) ? COLLECTION_PATH.length() : 0);
    pathPrefix = parameterIndex < 0 ? pathTemplate : pathTemplate.substring(0, parameterIndex);
  }

  /** Returns the route of {@code path} and {@code method}, or else any of the path, or null. */
  static @Nullable Route findRoute(String path, HttpMethod method) {
    Route first = null;
    for (Route route : ROUTES) {
      if (route.matchesPath(path)
          && (first == null || route.pathTemplate.equals(first.pathTemplate))) {
        if (route.acceptsMethod(method)) {
          return route;
        }
        first = route;
      }
    }
    return first;
  }

  /** Returns whether {@code path} addresses the points of a collection. */
  public static boolean isDataPath(String path) {
    return path.startsWith("/v1/points") || path.startsWith("/v1/search");
  }

  /** Returns the methods of this route's path, as the header {@code Allow} lists them. */
  public String getAllowedMethods() {
    return ROUTES.stream()
        .filter(route -> route.pathTemplate.equals(pathTemplate))
        .map(Route::getMethodName)
        .collect(Collectors.joining(", "));
  }

  public String getMethodName() {
    return methodName;
  }

  public String getPathTemplate() {
    return pathTemplate;
  }

  /** Returns the weakest role that may call the route, or null if it needs no token. */
  public @Nullable Role getRequiredRole() {
    return requiredRole;
  }

  public boolean hasBody() {
    return !methodName.equals(GET.name());
  }

  public boolean isDataRequest() {
    return isDataPath(pathTemplate);
  }

  boolean isWrite() {
    return requiredRole == Role.READ_WRITE && isDataRequest();
  }

  boolean isCatalogChange() {
    return requiredRole == Role.READ_WRITE && !isDataRequest();
  }

  public boolean acceptsMethod(HttpMethod method) {
    return methodName.equals((method.equals(HEAD) ? GET : method).name());
  }

  /** Returns the value of the path parameter, which is empty if the route has none. */
  String getParameter(String path) {
    return path.substring(pathPrefix.length());
  }

  private boolean matchesPath(String path) {
    if (pathPrefix.length() == pathTemplate.length()) {
      return path.equals(pathTemplate);
    }
    return path.startsWith(pathPrefix)
        && path.length() > pathPrefix.length()
        && path.indexOf('/', pathPrefix.length()) < 0;
  }
}
