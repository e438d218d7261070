package dev.coppice.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.WriteException;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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
    return routeWrite(request, write, executor);
  }

  /** Starts again if the name turns out to stand for another collection. */
  private CompletableFuture<Response> routeWrite(Request request, Write write, Executor executor) {
    return connector
        .callShards(
            request.getCollectionName(), cluster -> startWrite(request, write, cluster, executor))
        .exceptionallyComposeAsync(
            failure ->
                isWrongTarget(failure)
                    ? routeWrite(request, write, executor)
                    : completedFuture(createFailureResponse(request, write, null, failure)),
            executor);
  }

  private CompletableFuture<Response> startWrite(
      Request request, Write write, Cluster cluster, Executor executor) {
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
    if (token == null) {
      return tokens
          .issueToken(cluster, write)
          .thenApply(issued -> createRedirect(request, issued, 1));
    }
    return WriteTokens.listTargets(cluster, write, token)
        .thenCompose(targets -> tryTargets(request, write, cluster, targets, executor));
  }

  private CompletableFuture<Response> tryTargets(
      Request request, Write write, Cluster cluster, List<WriteTarget> targets, Executor executor) {
    String targetName = targets.getFirst().record().name();
    String aliasTarget = targetName.equals(request.getCollectionName()) ? null : targetName;
    // A close looks like a half-close, after which only a write of bounded duration may go on.
    BooleanSupplier isAbandoned =
        write instanceof Write.FilteredDelete ? request::hasInputEnded : request::isCancelled;
    return tokens
        .write(
            cluster,
            targets.getFirst(),
            write,
            requireNonNull(request.getWriteToken()),
            isAbandoned)
        .thenApply(_ -> Response.createJson(WriteJson.encodeResult(write, aliasTarget)))
        .exceptionallyComposeAsync(
            failure -> {
              if (!isWrongTarget(failure)) {
                return completedFuture(createFailureResponse(request, write, aliasTarget, failure));
              }
              List<WriteTarget> others = targets.subList(1, targets.size());
              return others.isEmpty()
                  ? CompletableFuture.failedFuture(failure)
                  : tryTargets(request, write, cluster, others, executor);
            },
            executor);
  }

  private static boolean isWrongTarget(Throwable failure) {
    return CoppiceException.unwrapFailure(failure) instanceof WrongTargetException;
  }

  private Response createFailureResponse(
      Request request, Write write, @Nullable String aliasTarget, Throwable cause) {
    WriteFailure failure = WriteFailure.create(write, cause);
    boolean isStale =
        CoppiceException.unwrapFailure(cause) instanceof WriteException exception
            && exception.isStale()
            && failure.unknownIds().length == 0;
    String token = isStale ? tokens.getToken() : null;
    if (token == null) {
      return failure.createResponse(request.getRoute(), write, aliasTarget);
    }
    WriteRedirect redirect = request.getRedirect();
    // The next attempt would apply an accepted row a second time.
    if (redirect != null && !redirect.isLastAttempt() && failure.refusesAllIds(write)) {
      return createRedirect(
          request, WriteTokens.copyTurnKey(redirect.token(), token), redirect.attempt() + 1);
    }
    return failure
        .withError(new ApiError(409, "STALE_WRITE_TOKEN", failure.error().message()))
        .createResponse(request.getRoute(), write, aliasTarget);
  }

  private static Response createRedirect(Request request, String token, int attempt) {
    String location = new WriteRedirect(token, attempt, request.getPath()).formatLocation();
    return Response.createError(REDIRECT_ERROR).withHeader(HttpHeaderNames.LOCATION, location);
  }
}
