package dev.coppice.client;

import dev.coppice.protocol.status.ClusterStatus;
import java.util.concurrent.CompletableFuture;

/** Gives simulated tests the operator's calls that only {@link CoppiceClient} makes public. */
public final class AdminCalls {
  private AdminCalls() {}

  /** The reply is decoded on another thread. */
  public static CompletableFuture<ClusterStatus> getStatusSummary(ClientCore client) {
    return client.getAdmin().getStatus(/* isSummary= */ true);
  }
}
