package dev.coppice.server.membership;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.map.MapDownload;
import dev.coppice.protocol.map.SeedVote;
import dev.coppice.protocol.message.AdminMessage.InitReply;
import dev.coppice.protocol.message.AdminMessage.InitRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.MembershipMessage.Announcement;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.storage.Disk;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the map from the cluster of most seeds, or founds a cluster if an operator has asked for one
 * and {@link ClusterFounder} allows it. No file on the disk can ask for that, because a copy of the
 * file would found a second cluster.
 */
public final class ClusterJoiner {
  /** Precedes the cluster id in the name of a file on a disk whose contents were set aside. */
  private static final String REJOIN_MARKER_PREFIX = "rejoin-";

  /** Precedes the lowest recovery version of a map that such a disk's node may join with. */
  private static final String RECOVERY_MARKER_PREFIX = "recovery-";

  /** Precedes the id of the history that this map must include. */
  private static final String HISTORY_MARKER_PREFIX = "history-";

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterJoiner.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Rpc rpc;
  private final Disk disk;
  private final NodeRecord self;
  private final List<String> seeds;
  private final ClusterFounder founder;
  private final StandaloneRule standaloneRule;
  private final Consumer<ClusterMap> onJoined;
  private final Map<String, String> lastReasons = new HashMap<>();

  /** The cluster that the node was a member of before its data was set aside, or 0. */
  private final long formerClusterId;

  private final RejoinCondition rejoinCondition;

  /** The last node that has announced itself with the same seeds. */
  private @Nullable NodeRecord member;

  private boolean hasWaitingNode;
  private boolean isAskingMember;
  private boolean isDone;

  public ClusterJoiner(
      Rpc rpc,
      Disk disk,
      NodeRecord self,
      List<String> seeds,
      ClusterSettings foundingSettings,
      StandaloneRule standaloneRule,
      Consumer<ClusterMap> onJoined) {
    this.rpc = rpc;
    this.disk = disk;
    this.self = self;
    this.seeds = seeds;
    founder = new ClusterFounder(rpc.getScheduler(), self, seeds, foundingSettings);
    this.standaloneRule = standaloneRule;
    this.onJoined = onJoined;
    formerClusterId = findMarkerIds(REJOIN_MARKER_PREFIX).findFirst().orElse(0);
    rejoinCondition =
        new RejoinCondition(
            findMarkerIds(HISTORY_MARKER_PREFIX).findFirst().orElse(0),
            findMarkerIds(RECOVERY_MARKER_PREFIX).findFirst().orElse(0));
  }

  /**
   * Makes the node of an empty {@code disk} join no other cluster than {@code clusterId}, and take
   * only a map that meets {@code condition}.
   */
  public static void createRejoinMarkers(Disk disk, long clusterId, RejoinCondition condition) {
    disk.create(REJOIN_MARKER_PREFIX + Ids.formatClusterId(clusterId)).close();
    disk.create(RECOVERY_MARKER_PREFIX + HexFormat.of().toHexDigits(condition.minRecoveryVersion()))
        .close();
    disk.create(HISTORY_MARKER_PREFIX + HexFormat.of().toHexDigits(condition.historyId())).close();
    disk.syncDirectory();
  }

  static boolean isRejoinMarker(String fileName) {
    return fileName.startsWith(REJOIN_MARKER_PREFIX);
  }

  /** Call it once the node's map is durable. */
  public static void deleteMarkers(Disk disk) {
    disk.list().stream()
        .filter(
            name ->
                Stream.of(REJOIN_MARKER_PREFIX, RECOVERY_MARKER_PREFIX, HISTORY_MARKER_PREFIX)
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
    }
  }

  /** Records a request that is no probe. Once it knows itself, an only seed sends only probes. */
  public void recordJoinRequest() {
    hasWaitingNode |= founder.isFirstOfEmptySeeds();
  }

  /** Founds a cluster at once if {@code request} asks for that and nothing prevents it. */
  public InitReply answerInit(InitRequest request) {
    if (formerClusterId != 0) {
      return InitReply.createForMember(self.nodeId(), formerClusterId);
    }
    String obstacle = isDone ? "it is joining a cluster" : founder.findObstacle(member);
    if (obstacle == null && request.isDryRun()) {
      obstacle = "the request is a dry run";
    } else if (obstacle == null) {
      foundCluster();
    }
    return new InitReply(self.nodeId(), 0, seeds, requireNonNullElse(obstacle, ""));
  }

  private void askSeed(String seed) {
    if (!isDone) {
      var request =
          new JoinRequest(
              /* isProbe= */ standaloneRule.isStandalone() && founder.isFirstOfEmptySeeds());
      rpc.call(seed, request, TIMEOUT_NANOS, 4, reply -> handleReply(seed, reply));
    }
  }

  private void handleReply(String seed, Message reply) {
    if (isDone) {
      return;
    }
    founder.forgetSeed(seed);
    if (reply instanceof ErrorReply error && error.code() == ErrorCode.CONFLICT) {
      retryJoin(seed, error.message());
    } else if (!(reply instanceof JoinReply join)) {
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
      founder.recordEmptySeed(seed, join.node());
      retryJoin(seed, "it has no cluster yet");
      if (founder.isFirstOfEmptySeeds()) {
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
    } else if (!disk.isFoundingPermitted()) {
      logWaiting(
          "a cluster",
          ("no seed has one. If this is a new cluster, run `coppice init --seeds %s`, or as the"
               + " user %s on this machine `coppice init --data-dir DIR`. Otherwise start a member,"
               + " or add one to --seeds.")
              .formatted(String.join(",", seeds), System.getProperty("user.name")));
    } else if (founder.findObstacle(member) == null) {
      foundCluster();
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
    return !rejoinCondition.isMetBy(ClusterMap.create(map));
  }

  private void foundCluster() {
    LOGGER.info("Creating a new cluster on the seeds {}", seeds);
    standaloneRule.recordFounding(rpc.getScheduler().nanoTime());
    if (hasWaitingNode) {
      standaloneRule.recordOtherNodes();
    }
    finishJoin(founder.createMap());
  }

  private LongStream findMarkerIds(String prefix) {
    return disk.list().stream()
        .filter(name -> name.startsWith(prefix))
        .mapToLong(name -> HexFormat.fromHexDigitsToLong(name.substring(prefix.length())));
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
