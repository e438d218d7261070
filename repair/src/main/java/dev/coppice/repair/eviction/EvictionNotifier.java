package dev.coppice.repair.eviction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.MembershipMessage.EvictionNotice;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notifies evicted nodes of their eviction. Those that have missed it in their {@link
 * EvictionCheck} can form a cluster that never contacts this one. The notices never end, because an
 * old disk can return at any time.
 */
public final class EvictionNotifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(EvictionNotifier.class);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** The mean number of nodes that send a notice in one interval. */
  private static final int SENDER_COUNT = 4;

  /** The most addresses that a node notifies in one interval. */
  private static final int MAX_ADDRESS_COUNT = 16;

  private final NodeContext context;
  private final ClusterMap map;
  private final RepairFence repairFence;
  private long nextSendNanos;
  private long nextLogNanos;

  /** The members that the notice of this node's eviction has listed, or none. */
  private long[] remainingNodeIds = {};

  EvictionNotifier(NodeContext context, RepairFence repairFence) {
    this.context = context;
    this.repairFence = repairFence;
    map = context.map();
    nextSendNanos = context.nanoTime();
    nextLogNanos = context.nanoTime();
  }

  void tick() {
    if (context.nanoTime() < nextSendNanos) {
      return;
    }
    nextSendNanos = context.nanoTime() + INTERVAL_NANOS;
    var nodes = new ArrayList<>(map.getNodes().stream().filter(NodeRecord::isEvicted).toList());
    if (nodes.isEmpty()) {
      return;
    }
    RandomGenerator random = context.scheduler().getRandom();
    int liveCount = findNodeIds(node -> node.state() == NodeState.UP).length;
    if (random.nextInt(Math.max(1, liveCount)) < SENDER_COUNT) {
      Collections.shuffle(nodes, random);
      nodes.stream()
          .map(NodeRecord::address)
          .distinct()
          .limit(MAX_ADDRESS_COUNT)
          .forEach(this::sendNotice);
    }
  }

  public void sendNotice(String address) {
    var notice =
        new EvictionNotice(
            context.nodeId(),
            findNodeIds(NodeRecord::isEvicted),
            findNodeIds(node -> !node.isEvicted()),
            map.getRecovery(),
            requireNonNull(context.rpc().getLocalAddress()));
    context.rpc().send(address, notice);
  }

  /**
   * Handles a notice of the same history, so of evictions by 0.6.0, which started no history.
   * Merges them, unless this node's cluster has evicted the sender's. After repairs on both sides
   * of a partition, all nodes would otherwise set their data aside.
   */
  void handleNotice(EvictionNotice notice) {
    List<NodeRecord> members = findNodes(notice.memberNodeIds());
    NodeRecord sender = map.getNode(notice.senderNodeId());
    List<NodeRecord> evictedNodes = findNodes(notice.evictedNodeIds());
    boolean isSenderEvicted =
        sender == null
            ? !members.isEmpty() && members.stream().allMatch(NodeRecord::isEvicted)
            : sender.isEvicted();
    if (!isSenderEvicted) {
      var facts = new ArrayList<Fact>();
      evictedNodes.stream()
          .filter(node -> !node.isEvicted())
          .forEach(node -> facts.add(node.createEvicted()));
      Recovery recovery = notice.recovery();
      boolean isOmitted = recovery != null && repairFence.isOmitted(recovery, context.nodeId());
      if (isOmitted) {
        facts.add(recovery);
      }
      if (isOmitted || LongArrayList.wrap(notice.evictedNodeIds()).contains(context.nodeId())) {
        remainingNodeIds = notice.memberNodeIds();
      }
      map.learnFacts(facts);
    } else if (context.nanoTime() >= nextLogNanos
        && evictedNodes.stream().anyMatch(node -> node.nodeId() == context.nodeId())) {
      nextLogNanos = context.nanoTime() + LOG_INTERVAL_NANOS;
      LOGGER.error(
          "Two recoveries have evicted each other's nodes, so nodeId={} runs in a separate cluster."
              + " Stop the nodes of one of the two clusters, and erase their data directories.",
          notice.senderNodeId());
    }
  }

  /**
   * Returns whether a notice has evicted this node, and its sender had no member {@code nodeId}.
   */
  boolean isUnlisted(long nodeId) {
    return remainingNodeIds.length > 0 && !LongArrayList.wrap(remainingNodeIds).contains(nodeId);
  }

  private long[] findNodeIds(Predicate<NodeRecord> filter) {
    return map.getNodes().stream().filter(filter).mapToLong(NodeRecord::nodeId).toArray();
  }

  private List<NodeRecord> findNodes(long[] nodeIds) {
    return Arrays.stream(nodeIds).mapToObj(map::getNode).filter(Objects::nonNull).toList();
  }
}
