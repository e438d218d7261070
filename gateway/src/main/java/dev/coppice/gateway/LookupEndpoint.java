package dev.coppice.gateway;

import dev.coppice.client.PointBatch;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.BinaryFormat;
import dev.coppice.gateway.message.PointJson;
import dev.coppice.gateway.message.Request;
import dev.coppice.gateway.message.Response;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Projection;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets, counts and scrolls. */
final class LookupEndpoint {
  /**
   * A component takes up to 16 bytes of JSON, and a point is held while its response is written.
   */
  private static final int JSON_BYTES_PER_POINT_BYTE = 4;

  private static final int BINARY_BYTES_PER_POINT_BYTE = 2;

  /** The id in the sets of the lookup, and in the list of missing ids. */
  private static final int BYTES_PER_REQUESTED_ID = 64;

  private static final AsciiString COLLECTION_HEADER = AsciiString.cached("Coppice-Collection");
  private static final AsciiString COLLECTION_ID_HEADER =
      AsciiString.cached(Request.COLLECTION_ID_HEADER);

  private final class HttpLookupCaller implements LookupCaller {
    private final Request request;
    private final long baseBytes;
    private final ReplyMemoryQueue.Window window;
    private long windowBytes;

    /** What the decoded request and the response need after the last reply. */
    private long retainedBytes;

    /** The retries of a refused lookup would keep the nodes too busy for the admitted ones. */
    private boolean isRefused;

    private @Nullable CollectionRecord collection;

    /** {@code baseBytes} is the memory that the lookup holds apart from its points. */
    HttpLookupCaller(Request request, long baseBytes) {
      this.request = request;
      this.baseBytes = baseBytes;
      retainedBytes = request.getReservedBytes();
      window = replyQueue.createWindow(request, baseBytes);
    }

    @Override
    public boolean isAbandoned() {
      return isRefused || request.isCancelled() || connector.isIsolated();
    }

    @Override
    public void recordCollection(CollectionRecord collection) {
      this.collection = collection;
    }

    /** Names the collection, so that a caller can keep several gets in one. */
    Response addCollectionHeaders(Response response) {
      return collection == null
          ? response
          : response
              .withHeader(COLLECTION_HEADER, collection.name())
              .withHeader(COLLECTION_ID_HEADER, Integer.toString(collection.getId()));
    }

    @Override
    public int reserveReplies(long replyBytes, int maxCount) {
      int count = window.reserveReplies(replyBytes, maxCount);
      windowBytes = count * replyBytes;
      return count;
    }

    @Override
    public void reserveMemory(long byteCount) {
      int factor = acceptsBinary(request) ? BINARY_BYTES_PER_POINT_BYTE : JSON_BYTES_PER_POINT_BYTE;
      try {
        // The response is written after the last reply has arrived.
        request.reserveMemory(Math.max(factor * byteCount, byteCount + windowBytes));
        retainedBytes = Math.max(retainedBytes, factor * byteCount);
      } catch (RuntimeException refusal) {
        // The lookup drops its points now, but ends only after its shards have answered. If it kept
        // their memory until then, the concurrent lookups could all be refused too.
        request.releaseExcessMemory(baseBytes + windowBytes);
        isRefused = true;
        throw refusal;
      }
    }
  }

  private final ClusterConnector connector;
  private final Executor workers;
  private final ReplyMemoryQueue replyQueue = new ReplyMemoryQueue();

  LookupEndpoint(ClusterConnector connector, Executor workers) {
    this.connector = connector;
    this.workers = workers;
  }

  /** {@code executor} encodes the response. */
  CompletableFuture<Response> getPoint(Request request, long id, Executor executor) {
    return callCollection(request, cluster -> cluster.getPoint(id))
        .thenApplyAsync(
            points ->
                points.ids().length > 0
                    ? Response.createJson(PointJson.encodePoint(points))
                    : Response.createError(
                        ApiError.create(
                            ErrorCode.NOT_FOUND, "no point has id=" + Long.toUnsignedString(id))),
            executor);
  }

  CompletableFuture<Response> getPoints(Request request, PointJson.Get get) {
    long idBytes = (long) get.ids().length * BYTES_PER_REQUESTED_ID;
    request.reserveMemory(idBytes);
    var caller = new HttpLookupCaller(request, idBytes);
    return runLookup(caller, cluster -> cluster.getPoints(get.ids(), get.projection(), caller))
        .thenApplyAsync(
            points ->
                caller.addCollectionHeaders(
                    createResponse(
                        request,
                        points,
                        get.projection(),
                        PointJson.describeMissingIds(points.findMissingIds(get.ids())))),
            workers);
  }

  CompletableFuture<Response> countPoints(Request request, PointJson.Count count) {
    return callCollection(
            request,
            cluster -> {
              cluster.prepareFilter(count.filter());
              return cluster.countPoints(count.filter(), new HttpLookupCaller(request, 0));
            })
        .thenApply(pointCount -> Response.createJson(PointJson.encodeCount(pointCount)));
  }

  CompletableFuture<Response> scrollPoints(Request request, Scroll scroll) {
    var caller = new HttpLookupCaller(request, /* baseBytes= */ 0);
    return runLookup(
            caller,
            cluster -> {
              cluster.prepareFilter(scroll.filter());
              return cluster.scrollPoints(scroll, caller);
            })
        .thenApplyAsync(
            page ->
                createResponse(
                    request,
                    page.points(),
                    scroll.projection(),
                    PointJson.describeCursor(page.nextCursor())),
            workers);
  }

  /** Runs {@code call}, and again after its admission if {@link #replyQueue} has queued it. */
  private <T> CompletableFuture<T> runLookup(
      HttpLookupCaller caller, Function<Cluster, CompletableFuture<T>> call) {
    Request request = caller.request;
    return callCollection(request, call)
        .exceptionallyCompose(
            failure -> {
              CompletableFuture<Boolean> admission = caller.window.getAdmission();
              return admission == null
                  ? CompletableFuture.failedFuture(failure)
                  : admission.thenComposeAsync(
                      isAdmitted ->
                          isAdmitted
                              ? callCollection(request, call)
                              : CompletableFuture.failedFuture(failure),
                      workers);
            })
        .whenComplete((_, _) -> caller.window.close(caller.retainedBytes));
  }

  private <T> CompletableFuture<T> callCollection(
      Request request, Function<Cluster, CompletableFuture<T>> call) {
    return connector.callShards(request.getCollectionName(), call);
  }

  private static Response createResponse(
      Request request, PointBatch points, Projection projection, PointJson.Details details) {
    return acceptsBinary(request)
        ? Response.create(
            BinaryFormat.MEDIA_TYPE, BinaryFormat.encodePoints(points, projection, details))
        : Response.createJson(PointJson.encodePoints(points, projection, details));
  }

  private static boolean acceptsBinary(Request request) {
    return request.getAcceptHeader().contains(BinaryFormat.MEDIA_TYPE);
  }
}
