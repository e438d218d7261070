package dev.coppice.protocol.map;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The clusters to which the seeds belong. Another cluster may have reused a seed's address, and
 * that seed may be the only one that answers.
 */
public final class SeedVote {
  public static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final List<String> seeds;

  /** The answers; 0 for a seed that has no cluster yet. */
  private final Map<String, Long> clusterIdsBySeed = new LinkedHashMap<>();

  private int replyCount;
  private boolean isDecided;
  private Runnable onComplete = () -> {};

  private SeedVote(List<String> seeds) {
    this.seeds = seeds;
  }

  /**
   * Asks every seed. {@code onDecided} runs once most seeds have named one cluster, or all calls
   * have ended. {@code rpc} must not be bound to a cluster.
   */
  public static void askSeeds(
      Rpc rpc, List<String> seeds, long timeoutNanos, Consumer<SeedVote> onDecided) {
    var vote = new SeedVote(seeds.stream().distinct().toList());
    for (String seed : vote.seeds) {
      rpc.call(
          seed,
          new PingRequest(),
          timeoutNanos,
          2,
          reply -> vote.countReply(seed, reply, onDecided));
    }
  }

  /** Runs {@code task} once all calls have ended, possibly at once. It replaces an earlier task. */
  public void runWhenComplete(Runnable task) {
    onComplete = task;
    if (replyCount == seeds.size()) {
      task.run();
    }
  }

  /** Records that {@code seed} has sent the map of a cluster. */
  public void recordAnswer(String seed, long clusterId) {
    clusterIdsBySeed.put(seed, clusterId);
  }

  /** Names the seeds' clusters if there are several, and returns null otherwise. */
  public @Nullable String describeDisagreement() {
    return clusterIdsBySeed.values().stream().filter(id -> id != 0).distinct().count() < 2
        ? null
        : clusterIdsBySeed.entrySet().stream()
            .filter(entry -> entry.getValue() != 0)
            .map(entry -> entry.getKey() + " to " + Ids.formatClusterId(entry.getValue()))
            .collect(joining(", ", "the seeds belong to different clusters: ", ""));
  }

  /**
   * Returns null if more than half of the seeds belong to the cluster of {@code map}, and otherwise
   * a description of the others. A seed that has not answered belongs to it if the map has its
   * address. Seeds that have answered that they have no cluster do not count.
   */
  public @Nullable String describeMissingMajority(ClusterMap map) {
    Set<String> addresses = map.getNodes().stream().map(NodeRecord::address).collect(toSet());
    List<String> countedSeeds =
        seeds.stream().filter(seed -> clusterIdsBySeed.getOrDefault(seed, -1L) != 0).toList();
    List<String> otherSeeds =
        countedSeeds.stream()
            .filter(
                seed ->
                    clusterIdsBySeed.containsKey(seed)
                        ? clusterIdsBySeed.get(seed) != map.getClusterId()
                        : !addresses.contains(seed))
            .toList();
    return 2 * otherSeeds.size() < countedSeeds.size()
        ? null
        : ("cluster %s may be the wrong one: the seeds %s do not answer as its members, and its map"
                + " does not list them")
            .formatted(Ids.formatClusterId(map.getClusterId()), otherSeeds);
  }

  private void countReply(String seed, Message reply, Consumer<SeedVote> onDecided) {
    boolean hasMajority = false;
    if (reply instanceof PingReply ping) {
      long clusterId = ping.clusterId();
      recordAnswer(seed, clusterId);
      hasMajority =
          clusterId != 0
              && 2 * Collections.frequency(clusterIdsBySeed.values(), clusterId) > seeds.size();
    }
    boolean isComplete = ++replyCount == seeds.size();
    if (!isDecided && (hasMajority || isComplete)) {
      isDecided = true;
      onDecided.accept(this);
    } else if (isComplete) {
      onComplete.run();
    }
  }
}
