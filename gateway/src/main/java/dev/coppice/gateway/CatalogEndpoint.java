package dev.coppice.gateway;

import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.StaleChangeException;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.Request;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.WriteRedirect;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Changes of collections, fields and aliases. One that could follow a later change is redirected to
 * a URL whose token is the directory's current version.
 */
final class CatalogEndpoint {
  private static final ApiError REDIRECT_ERROR =
      new ApiError(
          WriteRedirect.STATUS,
          "WRITE_TOKEN_REQUIRED",
          "this request changed nothing; follow the redirect (curl -L, or release 0.8.0 of the"
              + " Python package)");

  private final ClusterConnector connector;

  CatalogEndpoint(ClusterConnector connector) {
    this.connector = connector;
  }

  CompletableFuture<Response> changeCatalog(Request request, CatalogOperation operation) {
    WriteRedirect redirect = request.getRedirect();
    CatalogCaller caller =
        redirect != null
            ? CatalogCaller.createEchoed(parseToken(redirect))
            : request.isTokenRequired() ? CatalogCaller.ECHO_REQUIRED : CatalogCaller.UNPROVEN;
    return connector
        .connectCluster()
        .<@Nullable Void>thenCompose(cluster -> cluster.changeCatalog(operation, caller))
        .thenApply(_ -> Response.createOk())
        .exceptionally(
            failure ->
                CoppiceException.unwrapFailure(failure) instanceof StaleChangeException stale
                    ? createStaleResponse(request, stale)
                    : request.createRefusal(failure));
  }

  private static Response createStaleResponse(Request request, StaleChangeException stale) {
    WriteRedirect previous = request.getRedirect();
    if (previous != null && previous.isLastAttempt()) {
      return Response.createError(
          new ApiError(409, "STALE_WRITE_TOKEN", String.valueOf(stale.getMessage())));
    }
    var redirect =
        new WriteRedirect(
            String.valueOf(stale.getCurrentVersion()),
            previous == null ? 1 : previous.attempt() + 1,
            request.getPath());
    return Response.createError(REDIRECT_ERROR)
        .withHeader(HttpHeaderNames.LOCATION, redirect.formatLocation());
  }

  private static long parseToken(WriteRedirect redirect) {
    try {
      return Long.parseLong(redirect.token());
    } catch (NumberFormatException _) {
      throw Limits.createInvalidArgument(
          "write_token=%s is not from a redirect of this request".formatted(redirect.token()));
    }
  }
}
