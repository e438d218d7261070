package dev.coppice.server.collection;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.server.membership.Genesis;
import dev.coppice.server.message.CatalogMessage.CollectionAnnouncement;
import dev.coppice.server.replica.restart.GroupFounder;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Chooses the id and the nodes of a new collection, and starts its groups. */
final class CollectionFounder {
  private static final long ANNOUNCEMENT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final ClusterMap map;
  private final LongSet stoppingNodeIds = new LongOpenHashSet();

  /** {@code map} is the directory's. */
  CollectionFounder(NodeContext context, ClusterMap map) {
    this.context = context;
    this.map = map;
  }

  /** Records whether a node holds a stop permit, and so would refuse a new group. */
  void recordStopping(long nodeId, boolean isStopping) {
    if (isStopping) {
      stoppingNodeIds.add(nodeId);
    } else {
      stoppingNodeIds.remove(nodeId);
    }
  }

  /** Returns the first record of the next collection. */
  CollectionRecord createRecord(CreateCollection create, long version) {
    CollectionOptions options = create.options();
    long upCount = map.getNodes().stream().filter(node -> node.state() == NodeState.UP).count();
    int shardCount =
        options.shardCount() > 0
            ? options.shardCount()
            : Math.clamp(
                Math.ceilDiv(upCount, 2),
                1,
                Math.min(map.getSettings().shardCount(), Ids.MAX_SHARD_COUNT));
    var spec =
        new CollectionSpec(
            map.getCollections().getIdLimit(),
            options.dimension(),
            options.metric(),
            shardCount,
            options.findPartitionField());
    return CollectionRecord.create(spec, create.name(), options.fields(), version);
  }

  /**
   * Passes the facts of the collection to {@code onDone}, for the directory to commit; none if a
   * chosen node has not answered.
   */
  void prepareCollection(CreateCollection create, long version, Consumer<List<Fact>> onDone) {
    var nodes = new ArrayList<NodeRecord>();
    for (NodeRecord node : map.getNodes()) {
      PeerState peer = context.rpc().getPeer(node.address());
      if (node.state() == NodeState.UP && peer.isUnresponsive(context.nanoTime())) {
        context.rpc().pingPeer(peer);
      } else if (node.state() == NodeState.UP && !stoppingNodeIds.contains(node.nodeId())) {
        nodes.add(node);
      }
    }
    if (nodes.size() < getMinVoterCount()) {
      onDone.accept(List.of());
      return;
    }
    CollectionRecord record = createRecord(create, version);
    Collections.shuffle(nodes, context.scheduler().getRandom());
    var facts = new ArrayList<Fact>();
    facts.add(record);
    facts.addAll(Genesis.createGroups(record.spec(), nodes));
    List<Placement> placements = selectPlacements(facts);
    var remainingCount = new AtomicInteger(placements.size());
    for (Placement placement : placements) {
      GroupFounder.prepareVoters(
          context,
          placement,
          isPrepared -> {
            if (!isPrepared) {
              facts.clear();
            }
            if (remainingCount.decrementAndGet() == 0) {
              onDone.accept(facts);
            }
          });
    }
  }

  /**
   * Returns a majority of the voters that the cluster's members, down or not, can give a group.
   * Demotions leave as many.
   */
  private long getMinVoterCount() {
    long memberCount =
        map.getNodes().stream()
            .filter(node -> node.state() == NodeState.UP || node.state() == NodeState.DOWN)
            .count();
    return Math.min(ClusterSettings.METADATA_VOTER_COUNT, memberCount) / 2 + 1;
  }

  /** Saves the voters the wait for their next report. They also learn the facts from that. */
  void announceCollection(List<Fact> facts, Runnable onDone) {
    List<String> addresses =
        selectPlacements(facts).stream()
            .flatMapToLong(placement -> Arrays.stream(placement.voterNodeIds()))
            .distinct()
            .mapToObj(map::getAddress)
            .filter(Objects::nonNull)
            .toList();
    var remainingCount = new AtomicInteger(addresses.size() + 1);
    Runnable countReply =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            onDone.run();
          }
        };
    var announcement = new CollectionAnnouncement(facts);
    for (String address : addresses) {
      context.rpc().call(address, announcement, ANNOUNCEMENT_TIMEOUT_NANOS, _ -> countReply.run());
    }
    countReply.run();
  }

  private static List<Placement> selectPlacements(List<Fact> facts) {
    return facts.stream().filter(Placement.class::isInstance).map(Placement.class::cast).toList();
  }
}
