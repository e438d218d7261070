package dev.coppice.gateway.cluster;

import dev.coppice.client.SearchResult;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations that the gateway forwards, with the contracts of the routing client. */
public interface Cluster extends AutoCloseable {
  /** Returns the collection that this instance addresses, as far as it is known. */
  CollectionSpec getSpec();

  default int getDimension() {
    return getSpec().dimension();
  }

  CompletableFuture<SearchResult> search(Search search);

  CompletableFuture<@Nullable Void> write(Write write, WriteCaller caller);

  CompletableFuture<Optional<float[]>> getVector(long id);

  CompletableFuture<ClusterStatus> getStatus(boolean isSummary);

  @Override
  void close();
}
