package dev.coppice.gateway;

import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.RequestTarget;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.Route;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.runtime.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** Decides from the headers alone whether a request is admitted, before any of its body is read. */
final class RequestFilter {
  /** In a response, the node's cluster; in a request, the only cluster that may serve it. */
  static final String CLUSTER_ID_HEADER = "Coppice-Cluster-Id";

  private static final String BEARER_PREFIX = "Bearer ";

  private final String listenHost;
  private final TransportSecurity security;
  private final NodeAccess node;
  private final int maxBodyBytes;

  RequestFilter(String listenHost, TransportSecurity security, NodeAccess node, int maxBodyBytes) {
    this.node = node;
    this.listenHost = listenHost;
    this.security = security;
    this.maxBodyBytes = maxBodyBytes;
  }

  /** Returns the response that refuses the request, or null if it is admitted. */
  @Nullable Response findRefusal(HttpRequest head, RequestTarget target) {
    String path = target.path();
    Route route = target.route();
    ApiError clusterError = findClusterError(head);
    if (clusterError != null) {
      return Response.createError(clusterError);
    }
    ApiError accessError =
        security.isPlaintext()
            ? findCrossOriginError(head)
            : findTokenError(head, route == null ? Role.READ_ONLY : route.getRequiredRole());
    if (accessError != null) {
      return Response.createError(accessError);
    }
    if (route == null) {
      return Response.createError(
          ApiError.create(ErrorCode.NOT_FOUND, "no endpoint has path=" + path));
    }
    if (!route.acceptsMethod(head.method())) {
      String message =
          "%s takes %s, not %s".formatted(path, route.getAllowedMethods(), head.method());
      return Response.createError(new ApiError(405, "METHOD_NOT_ALLOWED", message))
          .withHeader(HttpHeaderNames.ALLOW, route.getAllowedMethods());
    }
    // A GET request may carry a parameter that only defeats a cache.
    if (route.hasBody() && target.hasUnknownQuery()) {
      return Response.createError(
          ApiError.create(
              ErrorCode.INVALID_ARGUMENT,
              "%s takes its parameters in the body, not in the URL".formatted(path)));
    }
    String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      return Response.createError(
          ApiError.create(
              ErrorCode.INVALID_ARGUMENT,
              "Content-Encoding=%s is not supported; send the body uncompressed"
                  .formatted(encoding)));
    }
    return findSizeRefusal(HttpUtil.getContentLength(head, 0L));
  }

  /** Returns the response for a body of at least {@code bodyBytes}, or null if that is allowed. */
  @Nullable Response findSizeRefusal(long bodyBytes) {
    if (bodyBytes <= maxBodyBytes) {
      return null;
    }
    return Response.createError(
        ApiError.create(
            ErrorCode.TOO_LARGE,
            "the body has at least %d bytes; the limit is %d".formatted(bodyBytes, maxBodyBytes)));
  }

  private @Nullable ApiError findClusterError(HttpRequest head) {
    String expectedId = head.headers().get(CLUSTER_ID_HEADER);
    long clusterId = node.getClusterId();
    if (expectedId == null || expectedId.equalsIgnoreCase(Ids.formatClusterId(clusterId))) {
      return null;
    }
    String membership =
        clusterId == 0 ? "no cluster yet" : "cluster " + Ids.formatClusterId(clusterId);
    return new ApiError(
        421,
        "WRONG_CLUSTER",
        "the node belongs to %s, expected %s".formatted(membership, expectedId));
  }

  private @Nullable ApiError findTokenError(HttpRequest head, @Nullable Role requiredRole) {
    if (requiredRole == null) {
      return null;
    }
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return ApiError.create(
          ErrorCode.UNAUTHENTICATED, "the request lacks the header 'Authorization: Bearer TOKEN'");
    }
    String token = authorization.substring(BEARER_PREFIX.length()).strip();
    Role role = security.authenticate(token).orElse(null);
    if (role == null) {
      return ApiError.create(ErrorCode.UNAUTHENTICATED, "the token is not valid for this cluster");
    }
    if (!role.includes(requiredRole)) {
      return ApiError.create(
          ErrorCode.PERMISSION_DENIED,
          "the token has role=%s, but the request needs role=%s".formatted(role, requiredRole));
    }
    return null;
  }

  /**
   * Keeps web pages away from a node without credentials. A browser sends {@code Origin} with every
   * cross-origin request that can write or whose response the page can read. A page that rebinds
   * its own DNS name to loopback is same-origin, but its name appears in {@code Host}.
   */
  private @Nullable ApiError findCrossOriginError(HttpRequest head) {
    String host = head.headers().get(HttpHeaderNames.HOST);
    if (host != null && !isLocalHost(host)) {
      return ApiError.create(
          ErrorCode.PERMISSION_DENIED,
          "Host=%s is not a loopback address, and the node has no credentials".formatted(host));
    }
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase("http://" + host)) {
      return ApiError.create(
          ErrorCode.PERMISSION_DENIED, "Origin=%s is not the node's own origin".formatted(origin));
    }
    return null;
  }

  private boolean isLocalHost(String hostHeader) {
    int portIndex = hostHeader.lastIndexOf(':');
    String name =
        portIndex > hostHeader.lastIndexOf(']') ? hostHeader.substring(0, portIndex) : hostHeader;
    if (name.equalsIgnoreCase(listenHost) || name.equalsIgnoreCase("localhost")) {
      return true;
    }
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(name);
    return address != null && address.isLoopbackAddress();
  }
}
