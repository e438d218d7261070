package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.MembershipMessage.Announcement;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import dev.coppice.server.runtime.NodeConflictException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's record in the map true, and tells others where the node is. It does not need
 * the directory, whose voters may all have new addresses.
 *
 * <p>A node supersedes its record by raising the upper half of the version. The directory only
 * increments the version, when it changes the state.
 */
public final class NodeAnnouncer {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The time within which a seed gets announcements from the running members of its cluster. */
  public static final long LISTEN_NANOS = INTERVAL_NANOS * 5 / 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeAnnouncer.class);
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The announcements per interval that a seed gets from a cluster in which nothing changes. */
  private static final int SEED_ANNOUNCEMENT_COUNT = 20;

  /** The nodes per interval, besides the seeds, that get a record until it is published. */
  private static final int FAN_OUT = 16;

  private final Rpc rpc;
  private final ClusterMap map;
  private final NodeRecord self;
  private final List<String> seeds;
  private final RandomGenerator random;
  private int loggedFeatureLevel;

  public NodeAnnouncer(Rpc rpc, ClusterMap map, NodeRecord self, List<String> seeds) {
    this.rpc = rpc;
    this.map = map;
    this.self = self;
    this.seeds = seeds;
    random = rpc.getScheduler().getRandom();
    loggedFeatureLevel = map.getFeatureLevel();
  }

  /**
   * Starts the periodic work, and runs {@code onChecked} once no other process with this node's id
   * has answered at the recorded address. If one does, the scheduler gets a {@link
   * NodeConflictException}.
   */
  public void start(Runnable onChecked) {
    checkRecord(
        () -> {
          sendAnnouncements();
          onChecked.run();
        });
  }

  /** Returns false if the node is certain to have had its address since it joined. */
  public static boolean hasSupersededRecord(NodeRecord node) {
    return node.version() >>> Integer.SIZE != 0;
  }

  /** Merges the record of a member. A new node is introduced by the directory alone. */
  public void learnAnnouncement(Announcement announcement) {
    if (map.getNode(announcement.node().nodeId()) != null) {
      map.learnFacts(List.of(announcement.node()));
    }
  }

  private void checkRecord(Runnable onDone) {
    // A node that was removed during an upgrade learns of the new level only after it has started.
    UpgradeCheck.checkFeatureLevel(map);
    if (map.getFeatureLevel() > loggedFeatureLevel) {
      loggedFeatureLevel = map.getFeatureLevel();
      LOGGER.info("The upgrade has taken effect, with featureLevel={}", loggedFeatureLevel);
    }
    NodeRecord known = map.getNode(self.nodeId());
    if (known == null || known.address().equals(self.address())) {
      updateRecord();
      onDone.run();
      return;
    }
    rpc.call(
        known.address(),
        new JoinRequest(/* isProbe= */ true),
        PROBE_TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof JoinReply(NodeRecord other, _)
              && other.nodeId() == self.nodeId()
              && !other.address().equals(self.address())) {
            throw new NodeConflictException(
                ("nodeId=%d is also running at %s, so one of the two data directories is a copy;"
                        + " start this node with an empty one")
                    .formatted(self.nodeId(), other.address()));
          }
          LOGGER.info("The node has moved from {} to {}", known.address(), self.address());
          updateRecord();
          onDone.run();
        });
  }

  private void updateRecord() {
    NodeRecord known = map.getNode(self.nodeId());
    if (known == null
        || known.isEvicted()
        || known.equals(self.withVersion(known.version(), known.state()))) {
      return;
    }
    // The random part orders this record against one that an earlier run sent but did not store.
    long version =
        (((known.version() >>> Integer.SIZE) + 1) << Integer.SIZE) + random.nextInt(1 << 30);
    NodeState state = known.state() == NodeState.DRAINING ? known.state() : NodeState.UP;
    map.learnFacts(List.of(self.withVersion(version, state)));
  }

  private void sendAnnouncements() {
    rpc.getScheduler().schedule(INTERVAL_NANOS, () -> checkRecord(this::sendAnnouncements));
    NodeRecord known = map.getNode(self.nodeId());
    if (known == null) {
      return;
    }
    var addresses = new LinkedHashSet<>(seeds);
    if (!map.isPublished(known)) {
      var nodes = new ArrayList<>(map.getNodes());
      Collections.shuffle(nodes, random);
      nodes.stream()
          .filter(node -> node.state() != NodeState.REPLACED)
          .limit(FAN_OUT)
          .forEach(node -> addresses.add(node.address()));
    } else if (random.nextInt(countLiveNodes()) >= SEED_ANNOUNCEMENT_COUNT) {
      return;
    } else {
      // A node that is down may have evicted this one, and not know its new address. Or it may run
      // on a disk from before this one joined.
      List<NodeRecord> downNodes =
          map.getNodes().stream().filter(node -> node.state() == NodeState.DOWN).toList();
      if (!downNodes.isEmpty()) {
        addresses.add(downNodes.get(random.nextInt(downNodes.size())).address());
      }
    }
    addresses.remove(self.address());
    addresses.forEach(address -> rpc.send(address, new Announcement(known, seeds)));
  }

  private int countLiveNodes() {
    return (int)
        Math.max(1, map.getNodes().stream().filter(node -> node.state() == NodeState.UP).count());
  }
}
