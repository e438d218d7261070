package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds the cluster of most seeds, because another cluster may have reused a seed's address. */
public final class SeedVote {
  private static final int MAX_SEED_COUNT = 5;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final int seedCount;
  private final Map<String, Long> clusterIdsBySeed = new LinkedHashMap<>();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private int replyCount;

  private SeedVote(int seedCount) {
    this.seedCount = seedCount;
  }

  /**
   * Returns the cluster id that more than half of the answers name, or 0 if no seed names one. It
   * fails with a {@link CoppiceException} otherwise. {@code rpc} must not be bound to a cluster.
   */
  public static CompletableFuture<Long> findClusterId(Rpc rpc, List<String> seeds) {
    List<String> askedSeeds = seeds.stream().distinct().limit(MAX_SEED_COUNT).toList();
    var vote = new SeedVote(askedSeeds.size());
    for (String seed : askedSeeds) {
      rpc.call(seed, new PingRequest(), TIMEOUT_NANOS, 2, reply -> vote.countReply(seed, reply));
    }
    return vote.result;
  }

  private void countReply(String seed, Message reply) {
    if (reply instanceof PingReply(long clusterId) && clusterId != 0) {
      clusterIdsBySeed.put(seed, clusterId);
    }
    boolean isComplete = ++replyCount == seedCount;
    int voterCount = isComplete ? clusterIdsBySeed.size() : seedCount;
    for (long clusterId : clusterIdsBySeed.values()) {
      if (2 * Collections.frequency(clusterIdsBySeed.values(), clusterId) > voterCount) {
        result.complete(clusterId);
        return;
      }
    }
    if (isComplete && clusterIdsBySeed.isEmpty()) {
      result.complete(0L);
    } else if (isComplete) {
      result.completeExceptionally(
          new CoppiceException(
              ErrorCode.INVALID_ARGUMENT,
              clusterIdsBySeed.entrySet().stream()
                  .map(entry -> entry.getKey() + " to " + Ids.formatClusterId(entry.getValue()))
                  .collect(joining(", ", "the seeds belong to different clusters: ", ""))));
    }
  }
}
