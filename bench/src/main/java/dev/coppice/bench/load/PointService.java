package dev.coppice.bench.load;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.message.CoppiceException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests that load consists of. Every future completes, at the latest by a timeout. */
interface PointService {
  CompletableFuture<SearchResult> search(Query query);

  /** Upserts {@code vector}, or deletes {@code id} if it is null. */
  CompletableFuture<@Nullable Void> write(long id, float @Nullable [] vector);

  CompletableFuture<Optional<float[]>> get(long id);

  /** Returns the error code of a failed request, or the class name of an unexpected failure. */
  static String getErrorCode(Throwable failure) {
    Throwable cause = CoppiceException.unwrapFailure(failure);
    return cause instanceof CoppiceException exception
        ? exception.getCode().name()
        : cause.getClass().getSimpleName();
  }

  /** Sends the requests through a routing client. */
  record Remote(CoppiceClient client) implements PointService {
    @Override
    public CompletableFuture<SearchResult> search(Query query) {
      return client.searchAsync(query);
    }

    @Override
    public CompletableFuture<@Nullable Void> write(long id, float @Nullable [] vector) {
      long[] ids = {id};
      return vector == null ? client.deleteAsync(ids) : client.upsertAsync(ids, vector);
    }

    @Override
    public CompletableFuture<Optional<float[]>> get(long id) {
      return client.getAsync(id);
    }
  }
}
