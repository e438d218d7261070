package dev.coppice.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.message.BinaryFormat;
import dev.coppice.gateway.message.CatalogJson;
import dev.coppice.gateway.message.ClusterStatusJson;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.JsonReader;
import dev.coppice.gateway.message.JsonRequests;
import dev.coppice.gateway.message.JsonResponses;
import dev.coppice.gateway.message.PointJson;
import dev.coppice.gateway.message.Request;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.WriteJson;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** What each route does. Nothing here blocks, and nothing heavy runs on the I/O thread. */
final class Endpoints {

  /** A growing list of float32 values exists twice while it is resized, and is then copied. */
  private static final int BYTES_PER_PARSED_COMPONENT = 3 * Float.BYTES;

  private static final int NODE_TIMEOUT_SECONDS = 5;

  /** With one of these, stopping a node can make a group unavailable. */
  private static final List<Kind> REPLICATION_PROBLEMS =
      List.of(
          Kind.DIRECTORY_UNAVAILABLE,
          Kind.GROUPS_UNAVAILABLE,
          Kind.GROUPS_UNDER_REPLICATED,
          Kind.GROUPS_UNKNOWN);

  private final NodeAccess node;
  private final ClusterConnector connector;
  private final WriteEndpoint writes;
  private final LookupEndpoint lookups;
  private final CatalogEndpoint catalog;
  private final Metrics metrics;
  private final Executor workers;

  Endpoints(
      NodeAccess node,
      ClusterConnector connector,
      WriteEndpoint writes,
      Metrics metrics,
      Executor workers) {
    this.node = node;
    this.connector = connector;
    this.writes = writes;
    lookups = new LookupEndpoint(connector, workers);
    catalog = new CatalogEndpoint(connector);
    this.metrics = metrics;
    this.workers = workers;
  }

  /** Returns the response, in a future that never fails. Call it on {@code ioThread}. */
  CompletableFuture<Response> handleRequest(Request request, Executor ioThread) {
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
                  request,
                  JsonRequests::decodeSearchBatch,
                  body -> BinaryFormat.decodeSearchBatch(body, createComponentReserver(request))));
      case UPSERT, UPSERT_BY_PUT ->
          writes.handleWrite(
              request,
              decodeBody(request, WriteJson::decodeUpsert, BinaryFormat::decodeUpsert),
              executor);
      case DELETE ->
          writes.handleWrite(request, decodeJson(request, WriteJson::decodeDelete), executor);
      case UPDATE_PAYLOADS ->
          writes.handleWrite(
              request, decodeJson(request, WriteJson::decodePayloadUpdate), executor);
      case GET_POINTS -> lookups.getPoints(request, decodeJson(request, PointJson::decodeGet));
      case COUNT -> lookups.countPoints(request, decodeJson(request, PointJson::decodeCount));
      case SCROLL -> lookups.scrollPoints(request, decodeJson(request, PointJson::decodeScroll));
      case GET_POINT ->
          lookups.getPoint(request, JsonReader.parseId("id", request.getParameter()), executor);
      case LIST_COLLECTIONS ->
          connector
              .connectCluster()
              .thenCompose(Cluster::listCollections)
              .thenApplyAsync(
                  list ->
                      reserveResponse(request, Response.createJson(CatalogJson.encodeList(list))),
                  workers);
      case GET_COLLECTION ->
          connector
              .connectCluster()
              .thenCompose(cluster -> cluster.describeCollection(request.getCollectionName()))
              .thenApply(info -> Response.createJson(CatalogJson.encodeCollection(info)));
      case CREATE_COLLECTION ->
          catalog.changeCatalog(
              request,
              new CreateCollection(
                  request.getCollectionName(), decodeJson(request, CatalogJson::decodeOptions)));
      case DELETE_COLLECTION ->
          catalog.changeCatalog(request, new DeleteCollection(request.getCollectionName()));
      case DECLARE_FIELD ->
          catalog.changeCatalog(
              request,
              new DeclareField(
                  request.getCollectionName(),
                  decodeJson(
                      request, reader -> CatalogJson.decodeField(reader, request.getParameter()))));
      case SET_ALIAS ->
          catalog.changeCatalog(
              request,
              new SetAlias(request.getParameter(), decodeJson(request, CatalogJson::decodeTarget)));
      case DELETE_ALIAS -> catalog.changeCatalog(request, new DeleteAlias(request.getParameter()));
      case CLUSTER -> getStatus(request, false);
      case CLUSTER_SUMMARY -> getStatus(request, true);
      case METRICS ->
          node.getStats()
              .copy()
              .orTimeout(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenApplyAsync(metrics::createResponse, workers);
      case STOP_PERMIT ->
          node.requestStopPermit()
              .orTimeout(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .thenApply(_ -> Response.createOk());
      case HEALTH -> completedFuture(Response.createOk());
      case READINESS -> checkReadiness(false);
      case CLUSTER_READINESS -> checkReadiness(true);
      case OPENAPI -> CompletableFuture.supplyAsync(OpenApiDocument::createResponse, workers);
      case DASHBOARD -> loadAsset("dashboard/index.html");
      case DASHBOARD_ASSET -> loadAsset("dashboard/" + request.getParameter());
    };
  }

  private CompletableFuture<Response> getStatus(Request request, boolean isSummary) {
    return connector
        .connectCluster()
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
      throw ClusterConnector.createIsolatedException();
    }
    if (node.isSlow()) {
      throw new CoppiceException(ErrorCode.UNAVAILABLE, "the node stalls or loses packets");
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
    return completedFuture(Response.createOk());
  }

  private CompletableFuture<Response> search(Request request, Search search, Executor executor) {
    var memory = new SearchMemory(request, List.of(search));
    return connector
        .callCollection(
            request.getCollectionName(),
            cluster -> {
              search.checkArguments(cluster.getDimension());
              cluster.prepareFilter(search.options().filter());
              // Before the result waits for a thread, where no budget would count it.
              return cluster.search(search).thenApply(memory::reserveDetails);
            })
        .thenApplyAsync(
            result -> Response.createJson(JsonResponses.encodeResult(result)), executor);
  }

  private CompletableFuture<Response> searchBatch(Request request, List<Search> searches) {
    var memory = new SearchMemory(request, searches);
    return connector
        .callCollection(
            request.getCollectionName(),
            cluster -> {
              checkSearches(searches, cluster.getDimension());
              long maxFilterBytes =
                  searches.stream()
                      .mapToLong(search -> cluster.prepareFilter(search.options().filter()))
                      .max()
                      .orElse(0);
              return SearchBatch.runSearches(
                  search -> cluster.search(search).thenApply(memory::reserveDetails),
                  searches,
                  maxFilterBytes,
                  request::isCancelled,
                  System::nanoTime);
            })
        .thenApplyAsync(
            outcomes ->
                request.isBinary()
                    ? Response.create(
                        BinaryFormat.MEDIA_TYPE,
                        BinaryFormat.encodeBatch(outcomes, request.getAcceptHeader()))
                    : Response.createJson(JsonResponses.encodeBatch(outcomes)),
            workers);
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

  private CompletableFuture<Response> loadAsset(String name) {
    return CompletableFuture.supplyAsync(() -> StaticAssets.loadAsset(name), workers);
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
    T value =
        request.isBinary()
            ? binaryDecoder.apply(request.getBody())
            : JsonReader.readDocument(
                request.getBody(), createComponentReserver(request), jsonDecoder);
    request.releaseBody();
    return value;
  }

  /** A component can take as few as two bytes of JSON, so the body's size does not cover it. */
  private static IntConsumer createComponentReserver(Request request) {
    return count -> request.reserveMemory((long) count * BYTES_PER_PARSED_COMPONENT);
  }
}
