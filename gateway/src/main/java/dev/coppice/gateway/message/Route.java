package dev.coppice.gateway.message;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.coppice.protocol.runtime.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints. Each path has one method; {@code HEAD} is accepted wherever {@code GET} is. */
public enum Route {
  SEARCH(POST, "/v1/search", Role.READ_ONLY),
  SEARCH_BATCH(POST, "/v1/search/batch", Role.READ_ONLY),
  UPSERT(POST, "/v1/points/upsert", Role.READ_WRITE),
  /** Proxies repeat a {@code PUT} after a lost connection, and hide that from the caller. */
  UPSERT_BY_PUT(PUT, "/v1/points", Role.READ_WRITE),
  DELETE(POST, "/v1/points/delete", Role.READ_WRITE),
  GET_POINT(GET, "/v1/points/{id}", Role.READ_ONLY),
  CLUSTER(GET, "/v1/cluster", Role.READ_ONLY),
  CLUSTER_SUMMARY(GET, "/v1/cluster/summary", Role.READ_ONLY),
  METRICS(GET, "/metrics", Role.READ_ONLY),
  OPENAPI(GET, "/openapi.json", Role.READ_ONLY),
  HEALTH(GET, "/healthz", null),
  READINESS(GET, "/readyz", null),
  CLUSTER_READINESS(GET, "/readyz/cluster", null),
  DASHBOARD(GET, "/", null),
  DASHBOARD_ASSET(GET, "/dashboard/{name}", null);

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
    int parameterIndex = pathTemplate.indexOf('{');
    pathPrefix = parameterIndex < 0 ? pathTemplate : pathTemplate.substring(0, parameterIndex);
  }

  /** Returns the first route that matches {@code path}, or null. */
  static @Nullable Route findRoute(String path) {
    for (Route route : ROUTES) {
      if (route.matchesPath(path)) {
        return route;
      }
    }
    return null;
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
    return hasBody() || this == GET_POINT;
  }

  boolean isWrite() {
    return requiredRole == Role.READ_WRITE;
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
