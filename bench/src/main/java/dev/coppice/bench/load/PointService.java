package dev.coppice.bench.load;

import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.message.CoppiceException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests that load consists of. Every future completes, at the latest by a timeout. */
interface PointService {
  CompletableFuture<SearchResult> search(Query query);

  /** Returns the filter that {@link #search} adds to each query. */
  default IdFilter getFilter() {
    return IdFilter.ALL;
  }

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

  /** Sends the requests through a routing client, and without a {@code filter} no payloads. */
  record Remote(CoppiceClient client, @Nullable IdFilter filter) implements PointService {
    @Override
    public IdFilter getFilter() {
      return filter == null ? IdFilter.ALL : filter;
    }

    @Override
    public CompletableFuture<SearchResult> search(Query query) {
      return client.searchAsync(getFilter().applyTo(query));
    }

    @Override
    public CompletableFuture<@Nullable Void> write(long id, float @Nullable [] vector) {
      long[] ids = {id};
      if (vector == null) {
        return client.deleteAsync(ids, null, WriteCaller.WAITING);
      }
      // The load generator waits for each write until its future completes.
      return filter == null
          ? client.upsertAsync(ids, vector, null, WriteCaller.WAITING)
          : client.upsertAsync(IdFilter.createUpsert(ids, vector), null, WriteCaller.WAITING);
    }

    @Override
    public CompletableFuture<Optional<float[]>> get(long id) {
      return client.getAsync(id);
    }
  }
}
