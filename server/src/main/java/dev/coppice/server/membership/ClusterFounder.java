package dev.coppice.server.membership;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an empty node may follow an operator's request to found a cluster.
 *
 * <p>Only the first seed founds one, so that concurrent requests create one cluster. An empty disk
 * may be a replaced one, so every seed must have answered that it is empty, and no member with the
 * same seeds may have announced itself.
 */
final class ClusterFounder {
  private final Scheduler scheduler;
  private final NodeRecord self;
  private final List<String> seeds;
  private final ClusterSettings settings;
  private final long startNanos;
  private final Map<String, NodeRecord> emptySeeds = new HashMap<>();

  ClusterFounder(
      Scheduler scheduler, NodeRecord self, List<String> seeds, ClusterSettings settings) {
    this.scheduler = scheduler;
    this.self = self;
    this.seeds = seeds;
    this.settings = settings;
    startNanos = scheduler.nanoTime();
  }

  void recordEmptySeed(String seed, NodeRecord node) {
    emptySeeds.put(seed, node);
  }

  void forgetSeed(String seed) {
    emptySeeds.remove(seed);
  }

  /** Returns whether this node is the first seed, and the last answer of each seed was "empty". */
  boolean isFirstOfEmptySeeds() {
    return emptySeeds.keySet().containsAll(seeds) && self.equals(emptySeeds.get(seeds.getFirst()));
  }

  /**
   * Returns why this node may not found a cluster now, or null if it may.
   *
   * @param member a node that has announced itself with the same seeds, if any
   */
  @Nullable String findObstacle(@Nullable NodeRecord member) {
    if (member != null) {
      return ("%s is a member of a cluster with the same seeds. For a new cluster, stop the nodes"
              + " of that one and restart the seeds")
          .formatted(member.address());
    }
    List<String> otherSeeds = seeds.stream().filter(seed -> !emptySeeds.containsKey(seed)).toList();
    if (!otherSeeds.isEmpty()) {
      return "the seeds %s have not told it that they are empty. Check that it reaches them"
          .formatted(otherSeeds);
    }
    if (!isFirstOfEmptySeeds()) {
      return "it is not the first of its seeds " + seeds;
    }
    return scheduler.nanoTime() - startNanos < NodeAnnouncer.LISTEN_NANOS
        ? "it has just started, and still listens for the members of an existing cluster"
        : null;
  }

  /** Returns the first map of a new cluster. Call it only if there is no obstacle. */
  ClusterMap createMap() {
    return Genesis.createMap(
        scheduler.getRandom().nextLong(1, Long.MAX_VALUE),
        settings,
        seeds.stream().map(seed -> requireNonNull(emptySeeds.get(seed))).distinct().toList());
  }
}
