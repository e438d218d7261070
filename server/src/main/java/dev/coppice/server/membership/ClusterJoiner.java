package dev.coppice.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.MapDownload;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.SeedVote;
import dev.coppice.server.message.MembershipMessage.Announcement;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.runtime.Linux;
import dev.coppice.server.runtime.MachineId;
import dev.coppice.server.storage.Disk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the map from the cluster of most seeds, or founds a cluster; see journal/node-identity.md.
 *
 * <p>Only the first seed founds one, and only with {@link #FOUNDING_MARKER}, because an empty disk
 * may be a replaced one. The marker may be from a restored disk, so every seed must have answered
 * that it has no cluster, and no member with the same seeds, or of the marker's own cluster, may
 * have announced itself. The machine remembers the used markers until a reboot, which voids all
 * markers. A new container lacks that record, so a marker also expires.
 */
public final class ClusterJoiner {
  /** Starts the name of the file by which an operator asks for a new cluster. */
  public static final String FOUNDING_MARKER = "found-cluster";

  private static final String FOUNDING_MARKER_PREFIX = FOUNDING_MARKER + "-";

  /** Precedes the cluster id in the name of a file on a disk whose contents were set aside. */
  private static final String REJOIN_MARKER_PREFIX = "rejoin-";

  /** Precedes the lowest recovery version of a map that such a disk's node may join with. */
  private static final String RECOVERY_MARKER_PREFIX = "recovery-";

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The time after {@code init} within which the node must start. */
  private static final int FOUNDING_MARKER_MINUTES = 10;

  private final Rpc rpc;
  private final Disk disk;
  private final NodeRecord self;
  private final List<String> seeds;
  private final ClusterSettings foundingSettings;
  private final Consumer<ClusterMap> onJoined;
  private final long startNanos;
  private final long startMachineNanos;
  private final Map<String, NodeRecord> emptySeeds = new HashMap<>();
  private final Map<String, String> lastReasons = new HashMap<>();

  /** The cluster that the node was a member of before its data was set aside, or 0. */
  private final long formerClusterId;

  /** A map with a lower version is from a node that has yet to learn of its own eviction. */
  private final long minRecoveryVersion;

  /** The seeds of announcers that belong to a cluster which this disk has not founded. */
  private final Set<List<String>> foreignSeedLists = new HashSet<>();

  /** The last node that has announced itself with the same seeds. */
  private @Nullable NodeRecord member;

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
    startMachineNanos = rpc.getScheduler().getMachineNanos();
    formerClusterId = findMarkerIds(REJOIN_MARKER_PREFIX).findFirst().orElse(0);
    minRecoveryVersion = findMarkerIds(RECOVERY_MARKER_PREFIX).findFirst().orElse(0);
  }

  /**
   * Returns a name for the founding marker that also fixes the upper half of the cluster id. A
   * restored marker then recognizes the cluster that it has founded. The lower half is drawn at the
   * founding, so that two clusters from one image differ.
   *
   * @param machineId identifies the only boot during which the marker founds a cluster
   * @param machineNanos the current time on that boot's clock
   */
  public static String createFoundingMarkerName(
      RandomGenerator random, String machineId, long machineNanos) {
    return getFoundingMarkerPrefix(machineId)
        + HexFormat.of().toHexDigits(random.nextInt(1, Integer.MAX_VALUE))
        + "-"
        + HexFormat.of().toHexDigits(machineNanos + MINUTES.toNanos(FOUNDING_MARKER_MINUTES));
  }

  /** Returns the name of a marker for the current boot. */
  public static String createFoundingMarkerName(RandomGenerator random) {
    return createFoundingMarkerName(random, MachineId.read(), Linux.readBootTimeNanos());
  }

  private static String getFoundingMarkerPrefix(String machineId) {
    return FOUNDING_MARKER_PREFIX + HexFormat.of().toHexDigits(machineId.hashCode());
  }

  /**
   * Makes the node of an empty {@code disk} join no other cluster than {@code clusterId}, and take
   * no map below {@code minRecoveryVersion}.
   */
  public static void createRejoinMarkers(Disk disk, long clusterId, long minRecoveryVersion) {
    disk.create(REJOIN_MARKER_PREFIX + Ids.formatClusterId(clusterId)).close();
    disk.create(RECOVERY_MARKER_PREFIX + HexFormat.of().toHexDigits(minRecoveryVersion)).close();
    disk.syncDirectory();
  }

  /** Call it once the node's map is durable. */
  public static void deleteMarkers(Disk disk) {
    findMarkerIds(disk, FOUNDING_MARKER_PREFIX)
        .forEach(markerId -> disk.getCommitPositions().storeUsedMarker((int) markerId));
    disk.list().stream()
        .filter(
            name ->
                Stream.of(FOUNDING_MARKER, REJOIN_MARKER_PREFIX, RECOVERY_MARKER_PREFIX)
                    .anyMatch(name::startsWith))
        .forEach(disk::delete);
  }

  public void start() {
    seeds.forEach(this::askSeed);
  }

  /** Records that a running cluster counts this address among its seeds or members. */
  public void recordAnnouncement(Announcement announcement) {
    if (isDone) {
      return;
    }
    if (formerClusterId != 0) {
      askMember(announcement.node().address(), clusterId -> clusterId == formerClusterId);
    } else if (Set.copyOf(announcement.seeds()).equals(Set.copyOf(seeds))) {
      member = announcement.node();
    } else if (!foreignSeedLists.contains(announcement.seeds())
        && findMarkerIds(FOUNDING_MARKER_PREFIX).findAny().isPresent()) {
      // It may also be a member of another cluster that has had this address before.
      askMember(
          announcement.node().address(),
          clusterId -> {
            foreignSeedLists.add(announcement.seeds());
            return findMarkerIds(FOUNDING_MARKER_PREFIX)
                .anyMatch(markerId -> (int) markerId == clusterId >>> Integer.SIZE);
          });
    }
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
    } else if (join.map() != null
        && join.map().clusterId() == formerClusterId
        && lacksRecovery(join.map())) {
      retryJoin(seed, "it does not know the recovery that has evicted this node");
    } else if (join.map() != null && formerClusterId == 0) {
      joinIfMostSeedsAgree(seed, ClusterMap.create(join.map()));
    } else if (join.map() != null && join.map().clusterId() == formerClusterId) {
      finishJoin(ClusterMap.create(join.map()));
    } else if (formerClusterId != 0) {
      retryJoin(
          seed, "it is no member of this node's cluster " + Ids.formatClusterId(formerClusterId));
    } else {
      emptySeeds.put(seed, join.node());
      retryJoin(seed, "it has no cluster yet");
      if (emptySeeds.keySet().containsAll(seeds) && self.equals(emptySeeds.get(seeds.getFirst()))) {
        foundOrRejoin();
      }
    }
  }

  private void joinIfMostSeedsAgree(String seed, ClusterMap map) {
    SeedVote.askSeeds(
        rpc,
        seeds,
        SeedVote.TIMEOUT_NANOS,
        vote -> {
          vote.recordAnswer(seed, map.getClusterId());
          String missingMajority = vote.describeMissingMajority(map);
          if (missingMajority == null
              || (vote.describeDisagreement() == null && hasMemberWithSameSeeds(map))) {
            finishJoin(map);
          } else {
            retryJoin(seed, requireNonNullElse(vote.describeDisagreement(), missingMajority));
          }
        });
  }

  /** A map does not list the former address of a seed that has moved. */
  private boolean hasMemberWithSameSeeds(ClusterMap map) {
    return member != null && map.getNode(member.nodeId()) != null;
  }

  private void foundOrRejoin() {
    if (member != null) {
      logWaiting("member " + member.address(), "its cluster has the same seeds as this node");
      askMember(member.address(), _ -> true);
    } else if (disk.list().stream().noneMatch(name -> name.startsWith(FOUNDING_MARKER))) {
      logWaiting(
          "a cluster",
          "no seed has one. If this is a new cluster, run `coppice init --data-dir DIR` with this"
              + " node's data directory. Otherwise start a member, or add one to --seeds.");
    } else if (!disk.list().contains(FOUNDING_MARKER)
        && findUnusedMarkerIds().findAny().isEmpty()) {
      logWaiting(
          "a member",
          "this data directory may be a copy from before its node had a cluster, because its `init`"
              + " marker was used, is from another boot, or precedes this start by over "
              + FOUNDING_MARKER_MINUTES
              + " minutes. Start a member of that cluster, or run"
              + " `coppice init --data-dir DIR` again for a new one.");
    } else if (!isAskingMember
        && rpc.getScheduler().nanoTime() - startNanos >= NodeAnnouncer.LISTEN_NANOS) {
      foundCluster(
          seeds.stream().map(seed -> requireNonNull(emptySeeds.get(seed))).distinct().toList());
    }
  }

  /** Joins the member's cluster if {@code isExpected} holds for its id. */
  private void askMember(String address, LongPredicate isExpected) {
    if (!isAskingMember) {
      isAskingMember = true;
      rpc.call(
          address,
          new JoinRequest(/* isProbe= */ false),
          TIMEOUT_NANOS,
          4,
          reply -> {
            isAskingMember = false;
            if (reply instanceof JoinReply join
                && join.map() != null
                && isExpected.test(join.map().clusterId())
                && !lacksRecovery(join.map())) {
              finishJoin(ClusterMap.create(join.map()));
            }
          });
    }
  }

  private boolean lacksRecovery(MapDelta map) {
    return ClusterMap.create(map).getRecovery().version() < minRecoveryVersion;
  }

  private void foundCluster(List<NodeRecord> nodes) {
    LOGGER.info("Creating a new cluster on the seeds {}", seeds);
    long randomId = rpc.getScheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    long clusterId =
        findUnusedMarkerIds()
            .map(markerId -> markerId << Integer.SIZE | Integer.toUnsignedLong((int) randomId))
            .findFirst()
            .orElse(randomId);
    finishJoin(Genesis.createMap(clusterId, foundingSettings, nodes));
  }

  private LongStream findUnusedMarkerIds() {
    String prefix = getFoundingMarkerPrefix(self.machineId());
    return disk.list().stream()
        .filter(name -> name.startsWith(prefix) && startMachineNanos < parseExpiryNanos(name))
        .mapToLong(name -> parseMarkerId(name, prefix))
        .filter(markerId -> !disk.getCommitPositions().isMarkerUsed((int) markerId));
  }

  private LongStream findMarkerIds(String prefix) {
    return findMarkerIds(disk, prefix);
  }

  private static LongStream findMarkerIds(Disk disk, String prefix) {
    return disk.list().stream()
        .filter(name -> name.startsWith(prefix))
        .mapToLong(name -> parseMarkerId(name, prefix));
  }

  private static long parseMarkerId(String name, String prefix) {
    return HexFormat.fromHexDigitsToLong(name.substring(prefix.length()).split("-", 2)[0]);
  }

  private static long parseExpiryNanos(String name) {
    return HexFormat.fromHexDigitsToLong(name.substring(name.lastIndexOf('-') + 1));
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
      MapDownload.completeMap(rpc, map, seeds, () -> onJoined.accept(map));
    }
  }
}
