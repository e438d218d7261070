package dev.coppice.server.membership;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.NodeMessage.JoinReply;
import dev.coppice.server.message.NodeMessage.JoinRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the map from a seed. The first seed founds a cluster only once every other seed has answered
 * that it has none, so a first seed that lost its disk joins like any other node.
 */
public final class ClusterJoiner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Rpc rpc;
  private final NodeRecord self;
  private final List<String> seeds;
  private final @Nullable ClusterSettings foundingSettings;
  private final Consumer<ClusterMap> onJoined;
  private final Map<String, NodeRecord> waitingSeeds = new LinkedHashMap<>();
  private final Map<String, String> lastReasons = new HashMap<>();
  private boolean isDone;

  /** {@code foundingSettings} is null if this node must not found a cluster. */
  public ClusterJoiner(
      Rpc rpc,
      NodeRecord self,
      List<String> seeds,
      @Nullable ClusterSettings foundingSettings,
      Consumer<ClusterMap> onJoined) {
    this.rpc = rpc;
    this.self = self;
    this.seeds = seeds;
    this.foundingSettings = foundingSettings;
    this.onJoined = onJoined;
  }

  public void start() {
    seeds.forEach(this::askSeed);
  }

  private void askSeed(String seed) {
    if (!isDone) {
      rpc.call(seed, new JoinRequest(), SECONDS.toNanos(5), 4, reply -> handleReply(seed, reply));
    }
  }

  private void handleReply(String seed, Message reply) {
    if (isDone) {
      return;
    }
    if (reply instanceof JoinReply join) {
      if (join.map() != null) {
        finish(ClusterMap.create(join.map()));
        return;
      }
      waitingSeeds.put(seed, join.node());
      if (foundingSettings != null
          && waitingSeeds.keySet().containsAll(seeds)
          && self.equals(waitingSeeds.get(seeds.getFirst()))) {
        finish(createGenesis(foundingSettings));
        return;
      }
    }
    logWaiting(seed, reply);
    rpc.getScheduler().schedule(RETRY_DELAY_NANOS, () -> askSeed(seed));
  }

  /** Tells the operator why the node has not joined, once for each change of the reason. */
  private void logWaiting(String seed, Message reply) {
    String reason = reply instanceof JoinReply ? "it has no cluster yet" : "it is unreachable";
    if (!rpc.isLocal(seed) && !reason.equals(lastReasons.put(seed, reason))) {
      LOGGER.info("Waiting for seed {}: {}", seed, reason);
    }
  }

  private void finish(ClusterMap map) {
    isDone = true;
    onJoined.accept(map);
  }

  private ClusterMap createGenesis(ClusterSettings settings) {
    List<NodeRecord> nodes =
        seeds.stream().map(seed -> requireNonNull(waitingSeeds.get(seed))).distinct().toList();
    var facts = new ArrayList<Fact>(nodes);
    facts.add(new Region(TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.FIRST_LABEL)));
    facts.add(createPlacement(Ids.DIRECTORY, nodes, 0, METADATA_VOTER_COUNT));
    facts.add(createPlacement(Ids.FIRST_LABEL, nodes, 1, CELL_VOTER_COUNT));
    for (int shardIndex = 0; shardIndex < settings.shardCount(); shardIndex++) {
      facts.add(
          createPlacement(
              Ids.getShardGroupId(shardIndex), nodes, shardIndex, METADATA_VOTER_COUNT));
    }
    var map = new ClusterMap(rpc.getScheduler().getRandom().nextLong(1, Long.MAX_VALUE), settings);
    map.learn(facts);
    return map;
  }

  private static Placement createPlacement(
      long groupId, List<NodeRecord> nodes, int firstIndex, int voterCount) {
    long[] voters =
        IntStream.range(0, Math.min(voterCount, nodes.size()))
            .mapToLong(index -> nodes.get((firstIndex + index) % nodes.size()).nodeId())
            .toArray();
    return new Placement(groupId, 1, voters, new long[0]);
  }
}
