package dev.coppice.gateway.cluster;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.SearchResult;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A cluster that is reached through the routing client. */
public record ClientCluster(CoppiceClient client) implements Cluster {
  @Override
  public CollectionSpec getSpec() {
    return client.getSettings().getDefaultCollection();
  }

  @Override
  public CompletableFuture<SearchResult> search(Search search) {
    float[] vector = search.vector();
    return vector == null
        ? client.searchByIdAsync(search.id(), search.timeout(), search::createQuery)
        : client.searchAsync(search.createQuery(vector));
  }

  @Override
  public CompletableFuture<@Nullable Void> write(Write write, WriteCaller caller) {
    return switch (write) {
      case Write.Upsert upsert ->
          client.upsertAsync(upsert.ids(), upsert.vectors(), upsert.identity(), caller);
      case Write.Delete delete -> client.deleteAsync(delete.ids(), delete.identity(), caller);
    };
  }

  @Override
  public CompletableFuture<Optional<float[]>> getVector(long id) {
    return client.getAsync(id);
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus(boolean isSummary) {
    return isSummary ? client.getStatusSummaryAsync() : client.getStatusAsync();
  }

  @Override
  public void close() {
    client.close();
  }
}
