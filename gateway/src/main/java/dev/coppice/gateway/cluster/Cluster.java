package dev.coppice.gateway.cluster;

import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.SearchResult;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations that the gateway forwards, with the contracts of the routing client. */
public interface Cluster extends AutoCloseable {
  /** Returns the collection that this instance addresses, as far as it is known. */
  CollectionRecord getRecord();

  default CollectionSpec getSpec() {
    return getRecord().spec();
  }

  /** Returns the fields of that collection, as far as they are known. */
  default Fields getFields() {
    return getRecord().fields().declared();
  }

  /**
   * Binds a filter on the calling thread, so that the I/O thread, which all requests share, need
   * not. Returns the size of its condition.
   */
  default long prepareFilter(@Nullable Filter filter) {
    try {
      return filter == null ? 0 : filter.bind(getFields()).estimateBytes();
    } catch (IllegalArgumentException _) {
      // The request itself reports this, unless later fields accept the filter.
      return 0;
    }
  }

  /** Returns the latest known binding of the name by which this instance addresses it. */
  NameBinding getBinding();

  /** Yields the collection that the name stands for now, as one of its ID shards confirms. */
  CompletableFuture<CollectionRecord> confirmRecord();

  /** Yields the collection that the name stands for once {@code records} are known too. */
  CompletableFuture<CollectionRecord> learnRecords(List<CollectionRecord> records);

  /** The same once the map has all facts up to {@code version}, which any node may supply. */
  CompletableFuture<CollectionRecord> learnMapVersion(long version);

  /** Yields false if {@link #listFormerTargets} would find none. It sends no message. */
  CompletableFuture<Boolean> mayHaveFormerTargets();

  /** Yields all existing collections that the name has left, for which it may update the map. */
  CompletableFuture<List<CollectionRecord>> listFormerTargets();

  /**
   * Runs {@code call} on an instance that addresses the collection or alias {@code name}. If it
   * throws an invalid argument, it may run again, with later settings of the collection.
   */
  <T> CompletableFuture<T> callCollection(
      String name, Function<Cluster, CompletableFuture<T>> call);

  CompletableFuture<@Nullable Void> changeCatalog(CatalogOperation operation, CatalogCaller caller);

  CompletableFuture<List<CollectionInfo>> listCollections();

  CompletableFuture<CollectionInfo> describeCollection(String name);

  default int getDimension() {
    return getSpec().dimension();
  }

  CompletableFuture<SearchResult> search(Search search);

  CompletableFuture<@Nullable Void> write(Write write, WriteCaller caller);

  /** Yields one point or none. */
  CompletableFuture<PointBatch> getPoint(long id);

  CompletableFuture<PointBatch> getPoints(long[] ids, Projection projection, LookupCaller caller);

  CompletableFuture<Long> countPoints(@Nullable Filter filter, LookupCaller caller);

  CompletableFuture<PointPage> scrollPoints(Scroll scroll, LookupCaller caller);

  CompletableFuture<ClusterStatus> getStatus(boolean isSummary);

  @Override
  void close();
}
