package dev.coppice.simulation;

import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.CoppiceException;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests through the production {@link ClientCore} and records their outcomes. */
final class SimulatedClient {
  private final EventQueue events;
  private final SimulatedProcess process;
  private final ClientCore core;
  private final History history;
  private final Coverage coverage;
  private int pendingCount;
  private @Nullable Throwable firstFailure;

  SimulatedClient(
      EventQueue events,
      SimulatedProcess process,
      ClientCore core,
      History history,
      Coverage coverage) {
    this.events = events;
    this.process = process;
    this.core = core;
    this.history = history;
    this.coverage = coverage;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Returns the first failure of a request since the previous call, if any. */
  @Nullable Throwable takeFailure() {
    Throwable failure = firstFailure;
    firstFailure = null;
    return failure;
  }

  /** Upserts the distinct {@code ids}, or deletes them if {@code vectors} is empty. */
  void write(long[] ids, float[] vectors) {
    long startNanos = events.getNowNanos();
    int dimension = vectors.length / ids.length;
    this.<@Nullable Void>send(
        () -> dimension == 0 ? core.delete(ids, null) : core.upsert(ids, vectors, null),
        (_, failure) -> {
          for (int row = 0; row < ids.length; row++) {
            Outcome outcome = getOutcome(ids[row], failure);
            coverage.increment("client_writes_" + outcome.name().toLowerCase(Locale.ROOT));
            float[] vector =
                dimension == 0
                    ? null
                    : Arrays.copyOfRange(vectors, row * dimension, (row + 1) * dimension);
            long endNanos = outcome == Outcome.UNKNOWN ? Long.MAX_VALUE : events.getNowNanos();
            history.addWrite(new Write(ids[row], vector, startNanos, endNanos, outcome));
          }
        });
  }

  void getPoint(long id) {
    long startNanos = events.getNowNanos();
    send(
        () -> core.get(id),
        (vector, failure) -> {
          coverage.increment(failure == null ? "client_gets" : "client_gets_failed");
          if (failure == null) {
            history.addLookup(id, vector.orElse(null), startNanos, events.getNowNanos());
          }
        });
  }

  void search(Query query) {
    long startNanos = events.getNowNanos();
    send(
        () -> core.search(query),
        (result, failure) -> {
          if (failure == null) {
            boolean isExact = result instanceof SearchResult.Exact;
            coverage.increment(isExact ? "client_searches_exact" : "client_searches_partial");
            history.addSearch(query, result, startNanos, events.getNowNanos());
          } else {
            coverage.increment("client_searches_failed");
          }
        });
  }

  private <T extends @Nullable Object> void send(
      Supplier<CompletableFuture<T>> request, BiConsumer<T, @Nullable Throwable> onDone) {
    pendingCount++;
    process.execute(
        () -> {
          // The callback is deferred because a future would swallow its exceptions.
          var _ =
              request
                  .get()
                  .whenComplete(
                      (result, failure) ->
                          process.defer(
                              () -> {
                                recordCompletion(failure);
                                onDone.accept(result, failure);
                              }));
        });
  }

  private void recordCompletion(@Nullable Throwable failure) {
    if (failure != null && !(failure instanceof CoppiceException)) {
      throw new AssertionError("a request failed without an error code", failure);
    }
    pendingCount--;
    if (firstFailure == null) {
      firstFailure = failure;
    }
  }

  private static Outcome getOutcome(long id, @Nullable Throwable failure) {
    if (failure == null) {
      return Outcome.ACKNOWLEDGED;
    }
    var exception = (WriteException) failure;
    if (Arrays.stream(exception.getUnknownIds()).anyMatch(unknownId -> unknownId == id)) {
      return Outcome.UNKNOWN;
    }
    return Arrays.stream(exception.getRefusedIds()).anyMatch(refusedId -> refusedId == id)
        ? Outcome.REFUSED
        : Outcome.ACKNOWLEDGED;
  }
}
