package dev.coppice.client;

import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.protocol.status.ClusterStatus;
import java.util.concurrent.CompletableFuture;

/** Gives simulated tests the operator's calls that only {@link CoppiceClient} makes public. */
public final class AdminCalls {
  private AdminCalls() {}

  /** Grafts {@code plan}, and does not wait for its cells. */
  public static CompletableFuture<Void> partition(ClientCore client, BulkPlan plan) {
    return client.getAdmin().partition(plan);
  }

  public static CompletableFuture<Integer> countCells(ClientCore client) {
    return client.getAdmin().countLeafOwners();
  }

  /** The reply is decoded on another thread. */
  public static CompletableFuture<ClusterStatus> getStatusSummary(ClientCore client) {
    return client.getAdmin().getStatus(/* isSummary= */ true);
  }
}
