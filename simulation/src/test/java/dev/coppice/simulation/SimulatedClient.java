package dev.coppice.simulation;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.runtime.Role;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests through the production {@link ClientCore} and records their outcomes. */
final class SimulatedClient {
  private static final Duration PINNED_TIMEOUT = Duration.ofSeconds(2);

  private final EventQueue events;
  private final Coverage coverage;
  private final History history;
  private final int clientIndex;
  private final SimulatedProcess process;
  private CompletableFuture<ClientCore> core = new CompletableFuture<>();
  private int pendingCount;
  private @Nullable String firstFailure;

  /**
   * Starts to connect.
   *
   * @param pinnedAddress if not null, the client sends everything to this node, as a client with
   *     the stalest possible map might
   */
  SimulatedClient(
      Environment environment,
      History history,
      int clientIndex,
      List<String> seeds,
      @Nullable String pinnedAddress) {
    this.history = history;
    this.clientIndex = clientIndex;
    events = environment.events();
    coverage = environment.coverage();
    process = new SimulatedProcess(environment);
    var transport =
        environment
            .network()
            .createTransport(
                pinnedAddress == null ? "client" + clientIndex : "pinned-" + pinnedAddress,
                process,
                Role.READ_WRITE,
                peerAddress -> pinnedAddress == null ? peerAddress : pinnedAddress);
    Duration timeout =
        pinnedAddress == null ? environment.parameters().requestTimeout() : PINNED_TIMEOUT;
    process.execute(() -> core = ClientCore.connect(process, transport, seeds, timeout));
  }

  SimulatedProcess getProcess() {
    return process;
  }

  boolean isIdle() {
    return core.isDone() && pendingCount == 0;
  }

  /** Describes the first error or partial result since the previous call, if any. */
  @Nullable String takeFailure() {
    String failure = firstFailure;
    firstFailure = null;
    return failure;
  }

  /** Upserts the distinct {@code ids}, or deletes them if {@code vectors} is empty. */
  void write(long[] ids, float[] vectors, Consumer<WriteRequest> onDone) {
    long startNanos = events.getNowNanos();
    this.<@Nullable Void>send(
        client ->
            vectors.length == 0
                ? client.delete(ids, null)
                : client.upsert(
                    history.hasPayloads
                        ? CheckedPayloads.createUpsert(ids, vectors)
                        : new PointBatch(ids, vectors),
                    null,
                    WriteCaller.WAITING),
        (_, failure) -> {
          var write =
              WriteRequest.create(
                  startNanos, events.getNowNanos(), clientIndex, ids, vectors, failure);
          history.add(write);
          onDone.accept(write);
        });
  }

  void getPoint(long id) {
    getPoint(id, _ -> {});
  }

  void getPoint(long id, Consumer<Throwable> onFailure) {
    long startNanos = events.getNowNanos();
    send(
        client -> client.getPoint(id),
        (points, failure) -> {
          if (failure == null) {
            recordGets(startNanos, new long[] {id}, points);
          } else {
            onFailure.accept(failure);
          }
        });
  }

  void getPoints(long[] ids) {
    long startNanos = events.getNowNanos();
    send(
        client -> client.getPoints(ids, Projection.ALL, LookupCaller.WAITING),
        (points, failure) -> {
          if (failure == null) {
            recordGets(startNanos, ids, points);
          }
        });
  }

  private void recordGets(long startNanos, long[] ids, PointBatch points) {
    Get.createAll(startNanos, events.getNowNanos(), ids, points).forEach(history::add);
    if (history.hasPayloads) {
      history.add(CheckedPayloads.createRead(startNanos, events.getNowNanos(), points));
    }
  }

  /** Records the pages together as an export. */
  void scrollAllPoints(int pageLimit) {
    long startNanos = events.getNowNanos();
    var pages = new ArrayList<PointBatch>();
    send(
        client -> readPages(client, Scroll.create(null, pageLimit), pages),
        (_, failure) -> {
          if (failure == null) {
            history.add(Export.create(startNanos, events.getNowNanos(), pages));
            pages.forEach(
                page ->
                    history.add(
                        CheckedPayloads.createRead(startNanos, events.getNowNanos(), page)));
          }
        });
  }

  private static CompletableFuture<Boolean> readPages(
      ClientCore client, Scroll scroll, List<PointBatch> pages) {
    return client
        .scrollPoints(scroll, LookupCaller.WAITING)
        .thenCompose(
            page -> {
              pages.add(page.points());
              return page.nextCursor() == null
                  ? CompletableFuture.completedFuture(true)
                  : readPages(client, scroll.withCursor(page.nextCursor()), pages);
            });
  }

  void updatePayload(long id, int revision) {
    long startNanos = events.getNowNanos();
    var missingIds = new LongOpenHashSet();
    this.<@Nullable Void>send(
        client ->
            client.updatePayloads(
                CheckedPayloads.createUpdate(id, revision), null, WriteCaller.WAITING, missingIds),
        (_, failure) ->
            history.add(
                PayloadUpdate.create(
                    startNanos,
                    events.getNowNanos(),
                    id,
                    revision,
                    missingIds.contains(id),
                    failure)));
  }

  void deleteByFilter(long id) {
    long startNanos = events.getNowNanos();
    var deletedCount = new AtomicLong();
    send(
        client -> client.delete(Filter.hasId(id), WriteCaller.WAITING, deletedCount::addAndGet),
        (_, failure) ->
            history.add(
                HistoryEvent.createFilteredDelete(
                    startNanos,
                    events.getNowNanos(),
                    clientIndex,
                    id,
                    deletedCount.get(),
                    failure)));
  }

  void search(Query query) {
    search(query, _ -> {});
  }

  /** {@code onDone} receives null if the query fails. */
  void search(Query query, Consumer<@Nullable SearchResult> onDone) {
    search(query, null, onDone);
  }

  /** Gives some queries a filter, if the points have payloads. */
  void searchWithAnyFilter(Query query) {
    search(
        query,
        history.hasPayloads ? CheckedPayloads.chooseBucketLimit(query.vector()) : null,
        _ -> {});
  }

  void declareBucketField() {
    send(
        client -> client.changeCatalog(new DeclareField("default", CheckedPayloads.BUCKET_FIELD)),
        (_, _) -> {});
  }

  private void search(
      Query query, @Nullable Integer bucketLimit, Consumer<@Nullable SearchResult> onDone) {
    long startNanos = events.getNowNanos();
    send(
        client ->
            client.search(
                history.hasPayloads ? CheckedPayloads.createQuery(query, bucketLimit) : query),
        (result, failure) -> {
          if (failure != null) {
            onDone.accept(null);
            return;
          }
          if (result instanceof SearchResult.Partial partial) {
            recordFailure(startNanos, "partial result, missingCells=" + partial.missingCells());
          }
          history.add(Search.create(startNanos, events.getNowNanos(), query, bucketLimit, result));
          if (history.hasPayloads) {
            history.add(
                CheckedPayloads.createRead(startNanos, events.getNowNanos(), query, result));
          }
          onDone.accept(result);
        });
  }

  private <T extends @Nullable Object> void send(
      Function<ClientCore, CompletableFuture<T>> request,
      BiConsumer<T, @Nullable Throwable> onDone) {
    long startNanos = events.getNowNanos();
    pendingCount++;
    BiConsumer<T, @Nullable Throwable> complete =
        (result, failure) -> {
          pendingCount--;
          if (failure instanceof CoppiceException) {
            coverage.increment("client_requests_failed");
            recordFailure(startNanos, failure.toString());
          } else if (failure != null) {
            throw new AssertionError("a request failed without an error code", failure);
          }
          onDone.accept(result, failure);
        };
    process.execute(
        () -> {
          // The callback is deferred because a future would swallow its exceptions.
          var _ =
              request
                  .apply(core.resultNow())
                  .whenComplete(
                      (result, failure) ->
                          process.defer(
                              () ->
                                  complete.accept(
                                      result,
                                      failure == null
                                          ? null
                                          : CoppiceException.unwrapFailure(failure))));
        });
  }

  private void recordFailure(long startNanos, String description) {
    if (firstFailure == null) {
      firstFailure =
          "startNanos=%d endNanos=%d %s".formatted(startNanos, events.getNowNanos(), description);
    }
  }
}
