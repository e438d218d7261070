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
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Upserts, payload updates and deletes. A request that holds nothing from the cluster looks the
 * same whether it is new or late, so a write runs only under a token. One that has none is
 * redirected to a URL that has.
 */
final class WriteEndpoint {
  /** An invalid argument, so that {@link Cluster#callCollection} confirms the record first. */
  private static final class CollectionIdMismatchException extends CoppiceException {
    private static final long serialVersionUID = 1;

    CollectionIdMismatchException(String name, String collectionId) {
      super(
          ErrorCode.INVALID_ARGUMENT,
          "name=%s does not stand for the collection with %s=%s"
              .formatted(name, Request.COLLECTION_ID_HEADER, collectionId));
    }
  }

  /** Until its acknowledgment, a point is copied into requests, log entries and cell writes. */
  private static final int COPIES_PER_WRITTEN_BYTE = 8;

  /** The intent of a write in its ID shard. */
  private static final int BYTES_PER_WRITTEN_ID = 256;

  private static final AsciiString COLLECTION_ID_HEADER =
      AsciiString.cached(Request.COLLECTION_ID_HEADER);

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
    return routeWrite(request, write, /* mayResume= */ true, executor);
  }

  /**
   * Starts again if the name turns out to stand for another collection.
   *
   * @param mayResume false if rows that do not fit the current target fail without a further check
   */
  private CompletableFuture<Response> routeWrite(
      Request request, Write write, boolean mayResume, Executor executor) {
    return connector
        .callShards(
            request.getCollectionName(),
            cluster -> startWrite(request, write, cluster, mayResume, executor))
        .exceptionallyComposeAsync(
            failure ->
                isWrongTarget(failure)
                    ? routeWrite(request, write, mayResume, executor)
                    : completedFuture(createFailureResponse(request, write, null, failure)),
            executor);
  }

  private CompletableFuture<Response> startWrite(
      Request request, Write write, Cluster cluster, boolean mayResume, Executor executor) {
    String collectionId = request.getCollectionId();
    if (collectionId != null
        && !collectionId.equals(Integer.toString(cluster.getRecord().getId()))) {
      throw new CollectionIdMismatchException(request.getCollectionName(), collectionId);
    }
    String token = request.getWriteToken();
    try {
      checkRows(write, cluster);
    } catch (CoppiceException e) {
      if (!mayResume || token == null || !WriteTokens.mayBeRetry(write, token)) {
        throw e;
      }
      // The rows may fit the collection in which the first attempt has begun.
      return tryFormerTargets(
          request,
          write,
          cluster,
          () -> routeWrite(request, write, /* mayResume= */ false, executor),
          executor);
    }
    if (token == null) {
      return tokens
          .issueToken(cluster, write)
          .thenApply(issued -> createRedirect(request, issued, 1));
    }
    var current = new WriteTarget(cluster.getRecord(), /* isFormer= */ false);
    return tryFormerTargets(
        request,
        write,
        cluster,
        () -> writeToTarget(request, write, cluster, current, executor),
        executor);
  }

  private static void checkRows(Write write, Cluster cluster) {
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
  }

  /** Runs {@code fallback} unless {@code write} has begun in a former target of the alias. */
  private CompletableFuture<Response> tryFormerTargets(
      Request request,
      Write write,
      Cluster cluster,
      Supplier<CompletableFuture<Response>> fallback,
      Executor executor) {
    return tokens
        .listFormerTargets(cluster, write, requireNonNull(request.getWriteToken()))
        .thenCompose(targets -> tryTargets(request, write, cluster, targets, fallback, executor));
  }

  private CompletableFuture<Response> tryTargets(
      Request request,
      Write write,
      Cluster cluster,
      List<WriteTarget> targets,
      Supplier<CompletableFuture<Response>> fallback,
      Executor executor) {
    if (targets.isEmpty()) {
      return fallback.get();
    }
    List<WriteTarget> others = targets.subList(1, targets.size());
    return writeToTarget(request, write, cluster, targets.getFirst(), executor)
        .exceptionallyCompose(
            failure ->
                isWrongTarget(failure)
                    ? tryTargets(request, write, cluster, others, fallback, executor)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Fails with {@link WrongTargetException} if {@code write} belongs in another collection. */
  private CompletableFuture<Response> writeToTarget(
      Request request, Write write, Cluster cluster, WriteTarget target, Executor executor) {
    CollectionRecord record = target.record();
    CollectionRecord aliasTarget =
        record.name().equals(request.getCollectionName()) ? null : record;
    // A close looks like a half-close, after which only a write of bounded duration may go on.
    BooleanSupplier isDisconnected =
        write instanceof Write.FilteredDelete ? request::hasInputEnded : request::isCancelled;
    BooleanSupplier isAbandoned = () -> isDisconnected.getAsBoolean() || connector.isIsolated();
    return tokens
        .write(cluster, target, write, requireNonNull(request.getWriteToken()), isAbandoned)
        .thenApply(_ -> Response.createJson(WriteJson.encodeResult(write, aliasTarget)))
        .exceptionallyComposeAsync(
            failure ->
                isWrongTarget(failure)
                    ? CompletableFuture.failedFuture(failure)
                    : completedFuture(createFailureResponse(request, write, aliasTarget, failure)),
            executor)
        .thenApply(
            response ->
                response.withHeader(COLLECTION_ID_HEADER, Integer.toString(record.getId())));
  }

  private static boolean isWrongTarget(Throwable failure) {
    return CoppiceException.unwrapFailure(failure) instanceof WrongTargetException;
  }

  private Response createFailureResponse(
      Request request, Write write, @Nullable CollectionRecord aliasTarget, Throwable cause) {
    if (CoppiceException.unwrapFailure(cause) instanceof CollectionIdMismatchException mismatch) {
      return Response.createError(
          ApiError.create(ErrorCode.NOT_FOUND, requireNonNull(mismatch.getMessage())));
    }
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
