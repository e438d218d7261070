package dev.coppice.gateway.cluster;

import dev.coppice.client.ClientOptions;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.NodeStats;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the HTTP server needs from its node. Every method is thread-safe and does not block. */
public interface NodeAccess {
  /** Returns whether the node has joined a cluster and serves client requests. */
  boolean isReady();

  /** Returns whether the node counts fully in all its groups, so that another may be stopped. */
  boolean isRecovered();

  /** Returns whether the node reaches neither the directory nor a majority of any of its groups. */
  boolean isIsolated();

  /** Returns whether the node has found that it stalls or loses packets. */
  boolean isSlow();

  /** Returns the node's copy of the cluster's health, or null if the node is not ready. */
  @Nullable ClusterHealth getClusterHealth();

  /** Counts a request for data that failed through no fault of its caller. */
  void recordFailure();

  /** Returns the id of the node's cluster, or 0 if it has not joined one. */
  long getClusterId();

  /** Returns null if the node is not ready. */
  @Nullable TokenIssuer getTokenIssuer();

  CompletableFuture<NodeStats> getStats();

  /** Fails with the cause unless every group keeps a majority if the node stops now. */
  CompletableFuture<@Nullable Void> requestStopPermit();

  /** Returns the budget to which HTTP requests are charged. */
  default NodeMemory getMemory() {
    return NodeMemory.createDefault();
  }

  /** Returns the help text of a counter in {@link #getStats}. */
  String describeCounter(String name);

  /** Returns the options of a client that may read and write through this node. */
  ClientOptions getClientOptions();
}
