package dev.coppice.gateway;

import dev.coppice.client.WriteException;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.Request;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.WriteFailure;
import dev.coppice.gateway.message.WriteJson;
import dev.coppice.gateway.message.WriteRedirect;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Upserts, payload updates and deletes. A request that holds nothing from the cluster looks the
 * same whether it is new or late, so a write runs only under a token. One that has none is
 * redirected to a URL that has.
 */
final class WriteEndpoint {
  /** Until its acknowledgment, a point is copied into requests, log entries and cell writes. */
  private static final int COPIES_PER_WRITTEN_BYTE = 8;

  /** The intent of a write in its ID shard. */
  private static final int BYTES_PER_WRITTEN_ID = 256;

  private static final ApiError REDIRECT_ERROR =
      new ApiError(
          WriteRedirect.STATUS,
          "WRITE_TOKEN_REQUIRED",
          "this request stored nothing; follow the redirect (curl -L), or repeat the request with"
              + " this response's header "
              + WriteTokens.HEADER);

  private final ClusterConnector connector;
  private final WriteTokens tokens;

  WriteEndpoint(ClusterConnector connector, WriteTokens tokens) {
    this.connector = connector;
    this.tokens = tokens;
  }

  /** {@code executor} encodes the response. */
  CompletableFuture<Response> handleWrite(Request request, Write write, Executor executor) {
    long componentCount = write instanceof Write.Upsert upsert ? upsert.vectors().length : 0;
    request.reserveMemory(
        (componentCount * Float.BYTES + Limits.countBytes(write.payloads()))
                * COPIES_PER_WRITTEN_BYTE
            + (long) write.ids().length * BYTES_PER_WRITTEN_ID);
    return connector
        .callCollection(request.getCollectionName(), cluster -> startWrite(request, write, cluster))
        .exceptionallyAsync(failure -> createFailureResponse(request, write, failure), executor);
  }

  private CompletableFuture<Response> startWrite(Request request, Write write, Cluster cluster) {
    if (write instanceof Write.Upsert upsert) {
      upsert.checkPoints(cluster.getDimension());
    }
    Limits.checkPayloadSizes(
        write.ids(),
        write instanceof Write.Upsert upsert ? upsert.vectors() : new float[0],
        write.payloads());
    Limits.checkFieldTypes(
        write.ids(), write.payloads(), cluster.getFields(), cluster.getSpec().partitionKey());
    if (write instanceof Write.FilteredDelete delete) {
      var _ = Limits.bindFilter(delete.filter(), cluster.getFields());
    }
    String token = request.getWriteToken();
    return token == null
        ? tokens
            .issueToken(cluster.getSpec(), write)
            .thenApply(issued -> createRedirect(request, issued, 1))
        : tokens
            .write(cluster, write, token, request::isCancelled)
            .thenApply(_ -> Response.createJson(WriteJson.encodeResult(write)));
  }

  private Response createFailureResponse(Request request, Write write, Throwable cause) {
    WriteFailure failure = WriteFailure.create(write, cause);
    boolean isStale =
        CoppiceException.unwrapFailure(cause) instanceof WriteException exception
            && exception.isStale()
            && failure.unknownIds().length == 0;
    String token = isStale ? tokens.getToken() : null;
    if (token == null) {
      return failure.createResponse(request.getRoute(), write);
    }
    WriteRedirect redirect = request.getRedirect();
    // The next attempt would apply an accepted row a second time.
    if (redirect != null && !redirect.isLastAttempt() && failure.refusesAllIds(write)) {
      return createRedirect(
          request, WriteTokens.copyTurnKey(redirect.token(), token), redirect.attempt() + 1);
    }
    return failure
        .withError(new ApiError(409, "STALE_WRITE_TOKEN", failure.error().message()))
        .createResponse(request.getRoute(), write);
  }

  private static Response createRedirect(Request request, String token, int attempt) {
    String location = new WriteRedirect(token, attempt, request.getPath()).formatLocation();
    return Response.createError(REDIRECT_ERROR).withHeader(HttpHeaderNames.LOCATION, location);
  }
}
