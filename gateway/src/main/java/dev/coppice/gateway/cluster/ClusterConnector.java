package dev.coppice.gateway.cluster;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the cluster on first use, so that a node that gets no HTTP requests holds no routing
 * client. After a failed attempt the next request tries again. Thread-safe.
 */
public final class ClusterConnector implements AutoCloseable {
  private final NodeAccess node;
  private final Supplier<Cluster> connectBlocking;
  private @Nullable CompletableFuture<Cluster> connection;
  private boolean isClosed;

  public ClusterConnector(NodeAccess node, Supplier<Cluster> connectBlocking) {
    this.node = node;
    this.connectBlocking = connectBlocking;
  }

  public static CoppiceException createNotReadyException() {
    return new CoppiceException(ErrorCode.UNAVAILABLE, "the node is not ready; try another node");
  }

  public static CoppiceException createIsolatedException() {
    return new CoppiceException(
        ErrorCode.UNAVAILABLE, "the node reaches no majority of any of its groups");
  }

  /** Returns whether the open calls of {@link #callShards} must start no further attempt. */
  public boolean isIsolated() {
    return node.isIsolated();
  }

  /**
   * As {@link #callCollection}, for a call that needs ID shards. A node that is cut off refuses it,
   * so that the caller has its time for another node.
   */
  public <T> CompletableFuture<T> callShards(
      String name, Function<Cluster, CompletableFuture<T>> call) {
    return node.isIsolated()
        ? CompletableFuture.failedFuture(createIsolatedException())
        : callCollection(name, call);
  }

  /** See {@link Cluster#callCollection}. It fails with {@code UNAVAILABLE} without a cluster. */
  public <T> CompletableFuture<T> callCollection(
      String name, Function<Cluster, CompletableFuture<T>> call) {
    return connectCluster().thenCompose(cluster -> cluster.callCollection(name, call));
  }

  /** Returns the cluster, for a request that concerns no collection's points. */
  public synchronized CompletableFuture<Cluster> connectCluster() {
    if (isClosed || !node.isReady()) {
      return CompletableFuture.failedFuture(createNotReadyException());
    }
    if (connection == null || connection.isCompletedExceptionally()) {
      connection =
          CompletableFuture.supplyAsync(
              this::connect, task -> Thread.ofPlatform().name("http-connect").daemon().start(task));
    }
    return connection;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    disconnect();
  }

  /** Closes the client. The next request connects to the cluster that the node has by then. */
  public synchronized void disconnect() {
    if (connection != null) {
      var _ = connection.thenAccept(Cluster::close);
      connection = null;
    }
  }

  private Cluster connect() {
    try {
      return connectBlocking.get();
    } catch (CoppiceException e) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE, "the node cannot reach the cluster: " + e.getMessage());
    }
  }
}
