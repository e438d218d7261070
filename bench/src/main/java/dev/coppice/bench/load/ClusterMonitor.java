package dev.coppice.bench.load;

import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeStats;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the status and the node counters of a cluster, of which any part may be down. */
final class ClusterMonitor {
  private static final long POLL_INTERVAL_NANOS = 500_000_000;

  /** Node reports reach the planner with a delay, so a single status without work proves little. */
  private static final int SETTLED_POLL_COUNT = 5;

  private final CoppiceClient client;

  /** From the last status, so that a slow directory does not delay the node counters. */
  private volatile List<String> addresses = List.of();

  ClusterMonitor(CoppiceClient client) {
    this.client = client;
    var _ = fetchStatus().join();
  }

  /** Returns a future that never fails. */
  CompletableFuture<ClusterSnapshot> takeSnapshot() {
    Map<String, NodeStats> stats = new ConcurrentHashMap<>();
    CompletableFuture<?>[] requests =
        addresses.stream()
            .map(
                address ->
                    client
                        .getNodeStatsAsync(address)
                        .thenAccept(reply -> stats.put(address, reply)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(requests)
        .handle((_, _) -> stats)
        .thenCombine(
            fetchStatus(),
            (replies, status) ->
                new ClusterSnapshot(
                    status.filter(ClusterStatus::isDirectoryAvailable).orElse(null), replies));
  }

  /** Returns whether the cluster had no pending operation before {@code deadlineNanos}. */
  boolean waitUntilSettled(long deadlineNanos) {
    int settledCount = 0;
    while (settledCount < SETTLED_POLL_COUNT && RunClock.getNanos() < deadlineNanos) {
      boolean isSettled =
          fetchStatus()
              .join()
              .filter(
                  status -> status.isDirectoryAvailable() && status.pendingOperationCount() == 0)
              .isPresent();
      settledCount = isSettled ? settledCount + 1 : 0;
      RunClock.sleepUntil(Math.min(deadlineNanos, RunClock.getNanos() + POLL_INTERVAL_NANOS));
    }
    return settledCount > 0;
  }

  private CompletableFuture<Optional<ClusterStatus>> fetchStatus() {
    return client
        .getStatusSummaryAsync()
        .thenApply(
            status -> {
              addresses =
                  status.nodes().stream()
                      .filter(node -> node.state() != NodeState.REPLACED)
                      .map(NodeStatus::address)
                      .toList();
              return Optional.of(status);
            })
        .exceptionally(_ -> Optional.empty());
  }
}
