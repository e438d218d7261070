package dev.coppice.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.ClientMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.SeedVote;
import dev.coppice.server.message.NodeMessage.Announcement;
import dev.coppice.server.message.NodeMessage.JoinReply;
import dev.coppice.server.message.NodeMessage.JoinRequest;
import dev.coppice.server.storage.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the map from the cluster of most seeds, or founds a cluster; see journal/node-identity.md.
 *
 * <p>Only the first seed founds one, and only once every seed has answered that it has none. An
 * empty disk may be a replaced one, so it also needs {@link #FOUNDING_MARKER}, or else more empty
 * seeds than any group can lose, and no announcement from a member of an existing cluster.
 */
public final class ClusterJoiner {
  /** The file by which an operator asks for a new cluster. It is deleted once the node has one. */
  public static final String FOUNDING_MARKER = "found-cluster";

  /** Exists on a disk whose earlier contents were set aside. */
  public static final String REJOIN_MARKER = "rejoin";

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long LISTEN_NANOS = NodeAnnouncer.INTERVAL_NANOS * 5 / 2;
  private static final int MIN_UNMARKED_SEED_COUNT = ClusterSettings.METADATA_VOTER_COUNT / 2 + 1;

  private final Rpc rpc;
  private final Disk disk;
  private final NodeRecord self;
  private final List<String> seeds;
  private final ClusterSettings foundingSettings;
  private final Consumer<ClusterMap> onJoined;
  private final long startNanos;
  private final Map<String, NodeRecord> emptySeeds = new HashMap<>();
  private final Map<String, String> lastReasons = new HashMap<>();
  private @Nullable Announcement announcement;
  private boolean isAskingMember;
  private boolean isDone;

  public ClusterJoiner(
      Rpc rpc,
      Disk disk,
      NodeRecord self,
      List<String> seeds,
      ClusterSettings foundingSettings,
      Consumer<ClusterMap> onJoined) {
    this.rpc = rpc;
    this.disk = disk;
    this.self = self;
    this.seeds = seeds;
    this.foundingSettings = foundingSettings;
    this.onJoined = onJoined;
    startNanos = rpc.getScheduler().nanoTime();
  }

  public void start() {
    seeds.forEach(this::askSeed);
  }

  /** Records that a running cluster counts this address among its seeds or members. */
  public void recordAnnouncement(Announcement newAnnouncement) {
    announcement = newAnnouncement;
  }

  private void askSeed(String seed) {
    if (!isDone) {
      var request = new JoinRequest(/* isProbe= */ false);
      rpc.call(seed, request, TIMEOUT_NANOS, 4, reply -> handleReply(seed, reply));
    }
  }

  private void handleReply(String seed, Message reply) {
    if (isDone) {
      return;
    }
    emptySeeds.remove(seed);
    if (!(reply instanceof JoinReply join)) {
      retryJoin(seed, "it is unreachable");
    } else if (join.map() != null) {
      joinIfMostSeedsAgree(seed, join.map());
    } else {
      emptySeeds.put(seed, join.node());
      retryJoin(seed, "it has no cluster yet");
      if (emptySeeds.keySet().containsAll(seeds) && self.equals(emptySeeds.get(seeds.getFirst()))) {
        foundOrRejoin();
      }
    }
  }

  private void joinIfMostSeedsAgree(String seed, MapDelta map) {
    var _ =
        SeedVote.findClusterId(rpc, seeds)
            .whenComplete(
                // The callback is deferred because a future would swallow its exceptions.
                (clusterId, failure) ->
                    rpc.getScheduler()
                        .defer(
                            () -> {
                              if (failure != null) {
                                retryJoin(seed, String.valueOf(failure.getMessage()));
                              } else if (clusterId == 0 || clusterId == map.clusterId()) {
                                finishJoin(ClusterMap.create(map));
                              } else {
                                retryJoin(seed, "it belongs to another cluster than most seeds");
                              }
                            }));
  }

  private void foundOrRejoin() {
    List<NodeRecord> nodes =
        seeds.stream().map(seed -> requireNonNull(emptySeeds.get(seed))).distinct().toList();
    List<String> fileNames = disk.list();
    if (fileNames.contains(FOUNDING_MARKER)) {
      foundCluster(nodes);
    } else if (announcement != null && announcement.seeds().equals(seeds)) {
      askMember(announcement.node().address());
    } else if (announcement != null
        || fileNames.contains(REJOIN_MARKER)
        || nodes.size() < MIN_UNMARKED_SEED_COUNT) {
      logWaiting(
          "a cluster",
          "no seed has one. If this is a new cluster, run `coppice init --data-dir DIR` with this"
              + " node's data directory. Otherwise start a member, or add one to --seeds.");
    } else if (rpc.getScheduler().nanoTime() - startNanos >= LISTEN_NANOS) {
      foundCluster(nodes);
    }
  }

  private void askMember(String address) {
    if (!isAskingMember) {
      isAskingMember = true;
      rpc.call(
          address,
          new JoinRequest(/* isProbe= */ false),
          TIMEOUT_NANOS,
          reply -> {
            isAskingMember = false;
            if (reply instanceof JoinReply join && join.map() != null) {
              finishJoin(ClusterMap.create(join.map()));
            }
          });
    }
  }

  private void foundCluster(List<NodeRecord> nodes) {
    LOGGER.info("Creating a new cluster on the seeds {}", seeds);
    long clusterId = rpc.getScheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    finishJoin(Genesis.createMap(clusterId, foundingSettings, nodes));
  }

  private void retryJoin(String seed, String reason) {
    if (!rpc.isLocal(seed)) {
      logWaiting("seed " + seed, reason);
    }
    rpc.getScheduler().schedule(RETRY_DELAY_NANOS, () -> askSeed(seed));
  }

  /** Tells the operator why the node has not joined, once for each change of the reason. */
  private void logWaiting(String subject, String reason) {
    if (!isDone && !reason.equals(lastReasons.put(subject, reason))) {
      LOGGER.info("Waiting for {}: {}", subject, reason);
    }
  }

  private void finishJoin(ClusterMap map) {
    if (!isDone) {
      isDone = true;
      onJoined.accept(map);
    }
  }
}
