package dev.coppice.gateway.cluster;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.SearchResult;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster that is reached through the routing client. */
public record ClientCluster(CoppiceClient client, CollectionRecord record) implements Cluster {
  public ClientCluster(CoppiceClient client) {
    this(client, CollectionRecord.createDefault(client.getSettings()));
  }

  @Override
  public CollectionSpec getSpec() {
    return record.spec();
  }

  @Override
  public Fields getFields() {
    return record.fields().declared();
  }

  @Override
  public <T> CompletableFuture<T> callCollection(
      String name, Function<Cluster, CompletableFuture<T>> call) {
    CoppiceClient collection = client.getCollection(name);
    return collection.callWithRecord(current -> call.apply(new ClientCluster(collection, current)));
  }

  @Override
  public CompletableFuture<@Nullable Void> changeCatalog(CatalogOperation operation) {
    return client.changeCatalogAsync(operation);
  }

  @Override
  public CompletableFuture<List<CollectionInfo>> listCollections() {
    return client.listCollectionsAsync();
  }

  @Override
  public CompletableFuture<CollectionInfo> describeCollection(String name) {
    return client.getCollection(name).describeCollectionAsync();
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
