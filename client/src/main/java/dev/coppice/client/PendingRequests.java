package dev.coppice.client;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The unfinished requests of a client, for failures that no single one notices. Thread-safe. */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity, as intended.
final class PendingRequests {
  private static final long[] NO_IDS = {};

  private final Map<CompletableFuture<?>, long[]> idsByResult = new ConcurrentHashMap<>();

  /** Adds a request; {@code writtenIds} is null unless it is a write. */
  void add(CompletableFuture<?> result, long @Nullable [] writtenIds) {
    idsByResult.put(result, writtenIds == null ? NO_IDS : writtenIds);
  }

  void remove(CompletableFuture<?> result) {
    idsByResult.remove(result);
  }

  /** Fails the requests with an unknown outcome, but none that their callbacks start. */
  void failAll(String message) {
    new HashMap<>(idsByResult)
        .forEach(
            (result, ids) -> {
              remove(result);
              result.completeExceptionally(
                  ids.length == 0
                      ? new CoppiceException(ErrorCode.OUTCOME_UNKNOWN, message)
                      : new WriteException(
                          ErrorCode.OUTCOME_UNKNOWN,
                          message,
                          NO_IDS,
                          new LongLinkedOpenHashSet(ids).toLongArray()));
            });
  }
}
