package dev.coppice.simulation;

import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
            vectors.length == 0 ? client.delete(ids, null) : client.upsert(ids, vectors, null),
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
        client -> client.get(id),
        (vector, failure) -> {
          if (failure == null) {
            history.add(new Get(startNanos, events.getNowNanos(), id, vector.orElse(new float[0])));
          } else {
            onFailure.accept(failure);
          }
        });
  }

  void search(Query query) {
    search(query, _ -> {});
  }

  /** {@code onDone} receives null if the query fails. */
  void search(Query query, Consumer<@Nullable SearchResult> onDone) {
    long startNanos = events.getNowNanos();
    send(
        client -> client.search(query),
        (result, failure) -> {
          if (failure != null) {
            onDone.accept(null);
            return;
          }
          if (result instanceof SearchResult.Partial partial) {
            recordFailure(startNanos, "partial result, missingCells=" + partial.missingCells());
          }
          history.add(Search.create(startNanos, events.getNowNanos(), query, result));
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
                      (result, failure) -> process.defer(() -> complete.accept(result, failure)));
        });
  }

  private void recordFailure(long startNanos, String description) {
    if (firstFailure == null) {
      firstFailure =
          "startNanos=%d endNanos=%d %s".formatted(startNanos, events.getNowNanos(), description);
    }
  }
}
