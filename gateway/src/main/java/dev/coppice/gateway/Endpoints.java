package dev.coppice.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What each route does. Nothing here blocks, and nothing heavy runs on the I/O thread. */
final class Endpoints {
  /** The memory for one neighbor of a result: its object of 36 bytes, and up to 64 of JSON text. */
  private static final int BYTES_PER_NEIGHBOR = 128;

  /** A growing list of float32 values exists twice while it is resized, and is then copied. */
  private static final int BYTES_PER_PARSED_COMPONENT = 3 * Float.BYTES;

  /** Until its acknowledgment, a vector is copied into requests, log entries and cell writes. */
  private static final int BYTES_PER_WRITTEN_COMPONENT = 8 * Float.BYTES;

  /** The intent of a write in its ID shard. */
  private static final int BYTES_PER_WRITTEN_ID = 256;

  private static final int STATS_TIMEOUT_SECONDS = 5;

  /** With one of these, stopping a node can make a group unavailable. */
  private static final List<Kind> REPLICATION_PROBLEMS =
      List.of(
          Kind.DIRECTORY_UNAVAILABLE,
          Kind.GROUPS_UNAVAILABLE,
          Kind.GROUPS_UNDER_REPLICATED,
          Kind.GROUPS_UNKNOWN);

  private final NodeAccess node;
  private final ClusterConnector connector;
  private final Metrics metrics;
  private final Executor workers;

  Endpoints(NodeAccess node, ClusterConnector connector, Metrics metrics, Executor workers) {
    this.node = node;
    this.connector = connector;
    this.metrics = metrics;
    this.workers = workers;
  }

  /** Returns the response, in a future that never fails. Call it on {@code ioThread}. */
  CompletableFuture<Response> handleRequest(Request request, Executor ioThread) {
    request.setDelayed(node.mayHaveDelayedInput());
    CompletableFuture<Request> start = completedFuture(request);
    CompletableFuture<Response> response =
        request.getBody().readableBytes() > HttpLimits.SMALL_REQUEST_BYTES
            ? start.thenComposeAsync(_ -> dispatchRequest(request, workers), workers)
            : start.thenCompose(_ -> dispatchRequest(request, ioThread));
    return response.exceptionally(request::createRefusal);
  }

  /** {@code executor} encodes a response that is small or in proportion to the request. */
  private CompletableFuture<Response> dispatchRequest(Request request, Executor executor) {
    return switch (request.getRoute()) {
      case SEARCH -> search(request, decodeJson(request, JsonRequests::decodeSearch), executor);
      case SEARCH_BATCH ->
          searchBatch(
              request,
              decodeBody(
                  request, JsonRequests::decodeSearchBatch, BinaryFormat::decodeSearchBatch));
      case UPSERT, UPSERT_BY_POST ->
          write(
              request,
              decodeBody(request, JsonRequests::decodeUpsert, BinaryFormat::decodeUpsert),
              executor);
      case DELETE -> write(request, decodeJson(request, JsonRequests::decodeDelete), executor);
      case GET_POINT -> getPoint(JsonReader.parseId("id", request.getParameter()), executor);
      case CLUSTER -> getStatus(request, false);
      case CLUSTER_SUMMARY -> getStatus(request, true);
      case METRICS ->
          node.getStats()
              .copy()
              .orTimeout(STATS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenApplyAsync(metrics::createResponse, workers);
      case HEALTH -> completedFuture(createOkResponse());
      case READINESS -> checkReadiness(false);
      case CLUSTER_READINESS -> checkReadiness(true);
      case OPENAPI -> loadAsset("openapi.json");
      case DASHBOARD -> loadAsset("dashboard/index.html");
      case DASHBOARD_ASSET -> loadAsset("dashboard/" + request.getParameter());
    };
  }

  private CompletableFuture<Response> getStatus(Request request, boolean isSummary) {
    return connector
        .getCluster()
        .thenCompose(cluster -> cluster.getStatus(isSummary))
        .thenApplyAsync(
            status ->
                reserveResponse(
                    request, Response.createJson(ClusterStatusJson.encode(status, isSummary))),
            workers);
  }

  /**
   * The plain probe ignores the outages of other nodes, or a load balancer would remove every node
   * for one unavailable cell. It needs no token, so its errors name no node or group.
   */
  private CompletableFuture<Response> checkReadiness(boolean includesCluster) {
    ClusterHealth health = node.getClusterHealth();
    if (health == null || !node.isReady()) {
      throw ClusterConnector.createNotReadyException();
    }
    if (node.isIsolated()) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE, "the node reaches no majority of any of its groups");
    }
    if (!node.isRecovered()) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "the node serves, but some of its replicas are still recovering or missing, or its disk"
              + " is stalled");
    }
    for (Kind kind : includesCluster ? REPLICATION_PROBLEMS : List.<Kind>of()) {
      if (health.hasProblem(kind)) {
        throw new CoppiceException(ErrorCode.UNAVAILABLE, "the cluster has the problem " + kind);
      }
    }
    return completedFuture(createOkResponse());
  }

  private CompletableFuture<Response> search(Request request, Search search, Executor executor) {
    reserveSearchMemory(request, List.of(search));
    return connector
        .getCluster()
        .thenCompose(
            cluster -> {
              search.checkArguments(cluster.getDimension());
              return cluster.search(search.restrictLeases(request));
            })
        .thenApplyAsync(
            result -> Response.createJson(JsonResponses.encodeResult(result)), executor);
  }

  private CompletableFuture<Response> searchBatch(Request request, List<Search> searches) {
    reserveSearchMemory(request, searches);
    return connector
        .getCluster()
        .thenCompose(
            cluster -> {
              checkSearches(searches, cluster.getDimension());
              return SearchBatch.runSearches(
                  cluster,
                  searches.stream().map(search -> search.restrictLeases(request)).toList(),
                  request::isCancelled,
                  System::nanoTime);
            })
        .thenApplyAsync(
            outcomes ->
                request.isBinary()
                    ? Response.create(BinaryFormat.MEDIA_TYPE, BinaryFormat.encodeBatch(outcomes))
                    : Response.createJson(JsonResponses.encodeBatch(outcomes)),
            workers);
  }

  private static void reserveSearchMemory(Request request, List<Search> searches) {
    long neighborCount = searches.stream().mapToLong(Search::k).sum();
    if (neighborCount > HttpLimits.MAX_NEIGHBORS_PER_BATCH) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the values of k add up to %d; the limit for a batch is %d"
              .formatted(neighborCount, HttpLimits.MAX_NEIGHBORS_PER_BATCH));
    }
    long componentCount = searches.stream().mapToLong(Search::getComponentCount).sum();
    request.reserveMemory(neighborCount * BYTES_PER_NEIGHBOR + componentCount * Float.BYTES);
  }

  /** A client that reads slowly keeps the response in memory. */
  private static Response reserveResponse(Request request, Response response) {
    request.reserveMemory(response.body().readableBytes());
    return response;
  }

  private static void checkSearches(List<Search> searches, int dimension) {
    for (int index = 0; index < searches.size(); index++) {
      try {
        searches.get(index).checkArguments(dimension);
      } catch (CoppiceException e) {
        throw JsonReader.addContext("searches[" + index + "]", e);
      }
    }
  }

  private CompletableFuture<Response> write(Request request, Write write, Executor executor) {
    long componentCount = write instanceof Write.Upsert upsert ? upsert.vectors().length : 0;
    request.reserveMemory(
        componentCount * BYTES_PER_WRITTEN_COMPONENT
            + (long) write.ids().length * BYTES_PER_WRITTEN_ID);
    return connector
        .getCluster()
        .thenCompose(
            cluster -> {
              if (write instanceof Write.Upsert upsert) {
                upsert.checkPoints(cluster.getDimension());
              }
              String token = request.getWriteToken();
              // Another node may have issued a token before this one learns of the feature level.
              return token == null
                      || (token.equals(WriteTokens.INITIAL_TOKEN) && !node.areFencesChecked())
                  ? writeWithoutToken(request, write, cluster)
                  : writeWithToken(request, write, cluster, WriteTokens.parseToken(token));
            })
        .handleAsync(
            (_, failure) ->
                failure == null ? createOkResponse() : createWriteError(request, write, failure),
            executor);
  }

  private CompletableFuture<@Nullable Void> writeWithoutToken(
      Request request, Write write, Cluster cluster) {
    // Its sender may have timed out, and had a later write of these ids acknowledged.
    if (write.identity() == null && (request.isDelayed() || node.mayHaveDelayedInput())) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "the node was paused, and the write has no client_id; send it again");
    }
    return cluster.write(write, new HttpWriteCaller(request, OptionalLong.empty()));
  }

  private CompletableFuture<@Nullable Void> writeWithToken(
      Request request, Write write, Cluster cluster, ClockReply token) {
    return WriteTokens.findIssueNanos(token, node, cluster)
        .<@Nullable Void>thenCompose(
            issueNanos -> {
              if (issueNanos.isEmpty()) {
                throw new WriteException(
                    ErrorCode.UNAVAILABLE,
                    "the node that issued the write token has restarted, was paused or does not"
                        + " answer",
                    Arrays.stream(write.ids()).distinct().toArray(),
                    new long[0],
                    /* isStale= */ true);
              }
              return cluster.write(write, new HttpWriteCaller(request, issueNanos));
            });
  }

  /** Lists every id that is not acknowledged, because a caller takes all others as acknowledged. */
  private Response createWriteError(Request request, Write write, Throwable failure) {
    ApiError error = ApiError.fromFailure(failure);
    long[] refusedIds = {};
    long[] unknownIds = {};
    boolean mayBeRepeated = request.isProxiedPut();
    if (CoppiceException.unwrapFailure(failure) instanceof WriteException exception) {
      refusedIds = exception.getRefusedIds();
      unknownIds = exception.getUnknownIds();
      // An earlier copy makes the token stale, and so does the loss of the node that stored it.
      mayBeRepeated |=
          request.getRoute() == Route.UPSERT
              && exception.isStale()
              && request.getWriteToken() != null;
      if (exception.isStale()
          && request.getWriteToken() != null
          && node.canIssueWriteTokens()
          && unknownIds.length == 0) {
        error = new ApiError(409, "STALE_WRITE_TOKEN", error.message());
      } else if (exception.getCode() == ErrorCode.TOO_LARGE
          && refusedIds.length < Arrays.stream(write.ids()).distinct().count()) {
        // Other ID shards have stored their rows, which 413 would deny.
        error = ApiError.create(ErrorCode.UNAVAILABLE, error.message());
      }
    } else if (error.status() == 429 || error.status() == 503) {
      refusedIds = Arrays.stream(write.ids()).distinct().toArray();
    } else if (error.status() >= 500) {
      unknownIds = Arrays.stream(write.ids()).distinct().toArray();
    } else {
      return Response.createError(error);
    }
    if (mayBeRepeated && refusedIds.length > 0) {
      unknownIds =
          LongStream.concat(Arrays.stream(refusedIds), Arrays.stream(unknownIds)).toArray();
      refusedIds = new long[0];
      error = convertToUnknownOutcome(error);
    }
    return Response.createError(
        error, JsonResponses.encodeWriteError(error, refusedIds, unknownIds));
  }

  /** Keeps a status that tells the caller to change the request or its token. */
  private static ApiError convertToUnknownOutcome(ApiError refusal) {
    String message =
        "the outcome is unknown, because a proxy may have sent this PUT before (POST"
            + " /v1/points/upsert avoids that); the result of this copy: "
            + refusal.message();
    return refusal.status() == 429 || refusal.status() == 503
        ? ApiError.create(ErrorCode.OUTCOME_UNKNOWN, message)
        : new ApiError(refusal.status(), refusal.code(), message);
  }

  private CompletableFuture<Response> getPoint(long id, Executor executor) {
    return connector
        .getCluster()
        .thenCompose(cluster -> cluster.getVector(id))
        .thenApplyAsync(
            vector ->
                vector.isPresent()
                    ? Response.createJson(JsonResponses.encodePoint(id, vector.get()))
                    : Response.createError(
                        ApiError.create(
                            ErrorCode.NOT_FOUND, "no point has id=" + Long.toUnsignedString(id))),
            executor);
  }

  private CompletableFuture<Response> loadAsset(String name) {
    return CompletableFuture.supplyAsync(() -> StaticAssets.loadAsset(name), workers);
  }

  private static Response createOkResponse() {
    return Response.createJson(JsonResponses.encodeStatus("ok"));
  }

  private static <T> T decodeJson(Request request, Function<JsonReader, T> jsonDecoder) {
    return decodeBody(
        request,
        jsonDecoder,
        _ -> {
          throw new CoppiceException(
              ErrorCode.INVALID_ARGUMENT,
              "%s takes JSON, not Content-Type=%s"
                  .formatted(request.getRoute().getPathTemplate(), BinaryFormat.MEDIA_TYPE));
        });
  }

  private static <T> T decodeBody(
      Request request, Function<JsonReader, T> jsonDecoder, Function<ByteBuf, T> binaryDecoder) {
    // A component can take as few as two bytes of JSON, so the body's size does not cover it.
    IntConsumer reserveComponents =
        count -> request.reserveMemory((long) count * BYTES_PER_PARSED_COMPONENT);
    T value =
        request.isBinary()
            ? binaryDecoder.apply(request.getBody())
            : JsonReader.readDocument(request.getBody(), reserveComponents, jsonDecoder);
    request.releaseBody();
    return value;
  }
}
