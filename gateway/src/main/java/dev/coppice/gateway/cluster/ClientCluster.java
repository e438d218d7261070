package dev.coppice.gateway.cluster;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.SearchResult;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster that is reached through the routing client. */
public record ClientCluster(CoppiceClient client, CollectionRecord record) implements Cluster {
  public ClientCluster(CoppiceClient client) {
    this(client, CollectionRecord.createDefault(client.getSettings()));
  }

  @Override
  public CollectionRecord getRecord() {
    return record;
  }

  @Override
  public NameBinding getBinding() {
    return client.getLastBinding();
  }

  @Override
  public CompletableFuture<CollectionRecord> confirmRecord() {
    return client.confirmRecordAsync();
  }

  @Override
  public CompletableFuture<CollectionRecord> learnRecords(List<CollectionRecord> records) {
    return client.learnRecordsAsync(records);
  }

  @Override
  public CompletableFuture<CollectionRecord> learnMapVersion(long version) {
    return client.learnMapVersionAsync(version);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveFormerTargets() {
    return client.mayHaveFormerTargetsAsync();
  }

  @Override
  public CompletableFuture<List<CollectionRecord>> listFormerTargets() {
    return client.listFormerTargetsAsync();
  }

  @Override
  public <T> CompletableFuture<T> callCollection(
      String name, Function<Cluster, CompletableFuture<T>> call) {
    CoppiceClient collection = client.getCollection(name);
    return collection.callWithRecord(current -> call.apply(new ClientCluster(collection, current)));
  }

  @Override
  public CompletableFuture<@Nullable Void> changeCatalog(
      CatalogOperation operation, CatalogCaller caller) {
    return client.changeCatalogAsync(operation, caller);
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
          client.upsertAsync(
              new PointBatch(upsert.ids(), upsert.vectors(), upsert.payloads()),
              upsert.identity(),
              caller);
      case Write.PayloadUpdate update ->
          client.updatePayloadsAsync(
              new PointBatch(update.ids(), new float[0], update.payloads()),
              update.identity(),
              caller,
              update.missingIds());
      case Write.FilteredDelete delete ->
          client
              .deleteAsync(delete.filter(), caller, delete.deletedCount()::addAndGet)
              .<@Nullable Void>thenApply(_ -> null);
      case Write.Delete delete -> client.deleteAsync(delete.ids(), delete.identity(), caller);
    };
  }

  @Override
  public CompletableFuture<PointBatch> getPoint(long id) {
    return client.getPointAsync(id);
  }

  @Override
  public CompletableFuture<PointBatch> getPoints(
      long[] ids, Projection projection, LookupCaller caller) {
    return client.getPointsAsync(ids, projection, caller);
  }

  @Override
  public CompletableFuture<Long> countPoints(@Nullable Filter filter, LookupCaller caller) {
    return client.countPointsAsync(filter, caller);
  }

  @Override
  public CompletableFuture<PointPage> scrollPoints(Scroll scroll, LookupCaller caller) {
    return client.scrollPointsAsync(scroll, caller);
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
