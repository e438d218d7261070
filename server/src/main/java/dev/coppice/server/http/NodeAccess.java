package dev.coppice.server.http;

import dev.coppice.client.ClientOptions;
import dev.coppice.protocol.rpc.PauseDetector;
import dev.coppice.protocol.status.NodeStats;
import java.util.concurrent.CompletableFuture;

/** What the HTTP server needs from its node. Every method is thread-safe and does not block. */
public interface NodeAccess {
  /** Returns whether the node has joined a cluster and serves client requests. */
  boolean isReady();

  /** Returns whether the node counts fully in all its groups, so that another may be stopped. */
  boolean isRecovered();

  /** Returns the id of the node's cluster, or 0 if it has not joined one. */
  long getClusterId();

  /** See {@link PauseDetector#mayHaveDelayedInput}. */
  boolean mayHaveDelayedInput();

  /** See {@link PauseDetector#recordSendTime}. */
  void recordSendTime(Object origin, long sendMillis);

  CompletableFuture<NodeStats> getStats();

  /** Returns the options of a client that may read and write through this node. */
  ClientOptions getClientOptions();
}
