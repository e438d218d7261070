package dev.coppice.repair.eviction;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.membership.RejoinCondition;
import dev.coppice.server.message.MembershipMessage.EvictionNotice;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.RepairMessage.OpenSwitchNotice;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether a repair has evicted this node, and keeps evicted nodes out of the cluster. */
public final class EvictionService {
  private static final Logger LOGGER = LoggerFactory.getLogger(EvictionService.class);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final RepairFence repairFence;
  private final EvictionCheck evictionCheck;
  private final EvictionNotifier evictionNotifier;
  private final AnnouncerCheck announcerCheck;
  private final HistoryTracker historyTracker;
  private final Runnable onEvicted;
  private boolean isStarted;
  private boolean isEvicted;

  /** The node is evicted, or its map names cells that must not be read. */
  private volatile boolean isFenced;

  /**
   * @param dispatcher receives the requests that {@link #interceptRequest} has held
   * @param onEvicted must stop the node, set its data aside and start a new node
   */
  public EvictionService(
      NodeContext context,
      NodeStore store,
      ReplicaSet replicas,
      Consumer<Request> dispatcher,
      Runnable onEvicted) {
    this.context = context;
    this.replicas = replicas;
    this.onEvicted = onEvicted;
    repairFence = new RepairFence(context);
    evictionCheck = new EvictionCheck(context, dispatcher);
    evictionNotifier = new EvictionNotifier(context, repairFence);
    announcerCheck = new AnnouncerCheck(context, evictionNotifier);
    historyTracker = new HistoryTracker(context, store, evictionNotifier, this::onHistoryChange);
    context.rpc().setHistoryListener(historyTracker);
  }

  public EvictionNotifier getNotifier() {
    return evictionNotifier;
  }

  public HistoryTracker getHistoryTracker() {
    return historyTracker;
  }

  /** Returns true if {@code request} is answered, dropped or held, and must not be dispatched. */
  public boolean interceptRequest(Request request) {
    if (request.getMessage() instanceof EvictionNotice notice) {
      evictionNotifier.handleNotice(notice);
      return true;
    }
    if (request.getMessage() instanceof OpenSwitchNotice notice) {
      evictionCheck.handleNotice(notice);
      return true;
    }
    if (isEvicted || evictionCheck.tryHold(request)) {
      return true;
    }
    // A group whose voters have all returned would commit entries that the switch sets aside.
    if (request.getMessage() instanceof RaftBatch && evictionCheck.isEvictionUndecided()) {
      return true;
    }
    Message refusal = repairFence.findRefusal(request.getMessage(), request.getCollectionId());
    if (refusal != null) {
      request.reply(refusal);
      if (request.getMessage() instanceof NodeReport report) {
        evictionNotifier.sendNotice(report.node().address());
      }
      return true;
    }
    return false;
  }

  /**
   * Returns whether a thread other than the owner may serve a read. That needs an eviction check
   * that no pause has outdated, and no cell that a repair withholds. Thread-safe.
   */
  public boolean admitsReads() {
    return evictionCheck.isValid() && !isFenced;
  }

  public boolean isEvicted() {
    return isEvicted;
  }

  /** Returns whether this evicted node may have acknowledged writes that the cluster lacks. */
  public boolean mayHaveDivergedWrites() {
    MapDelta delta = historyTracker.getEvictingDelta();
    if (delta == null) {
      return hasEvictedShardMajority(
          nodeId ->
              repairFence.isEvicted(nodeId)
                  || repairFence.isOmitted(context.map().getRecovery(), nodeId)
                  || evictionNotifier.isUnlisted(nodeId));
    }
    // A node that is not evicted by name is unknown to the repair, or a copy has taken its place.
    if (delta.getHistory().trustsDisksSince(context.map().getHistory())
        || delta.facts().stream().noneMatch(fact -> evictsByName(fact, context.nodeId()))) {
      return !replicas.getAll().isEmpty();
    }
    return hasEvictedShardMajority(
        nodeId ->
            delta.facts().stream()
                .anyMatch(fact -> evictsByName(fact, nodeId) || omitsNode(fact, nodeId)));
  }

  /** Returns what the successor of this evicted node requires of the map that it joins with. */
  public RejoinCondition getRejoinCondition() {
    ClusterMap map = context.map();
    MapDelta delta = historyTracker.getEvictingDelta();
    return delta == null
        ? new RejoinCondition(
            map.getHistory().getId(),
            RepairVersions.getLowestOfRunCount(map.getRecovery().version()))
        : new RejoinCondition(delta.getHistory().getId(), 0);
  }

  /** Returns the nodes of sibling histories that have recently contacted this node. */
  public List<String> getSiblingAddresses() {
    return historyTracker.getSiblingAddresses();
  }

  /** Only with such a majority can the evicted nodes have acknowledged writes by themselves. */
  private boolean hasEvictedShardMajority(LongPredicate isNodeEvicted) {
    return replicas.getAll().stream()
        .filter(replica -> Ids.isShard(replica.getGroupId()))
        .map(Replica::getVoterNodeIds)
        .anyMatch(
            nodeIds -> 2 * Arrays.stream(nodeIds).filter(isNodeEvicted).count() > nodeIds.length);
  }

  private static boolean evictsByName(Fact fact, long nodeId) {
    return fact instanceof NodeRecord node && node.nodeId() == nodeId && node.isEvicted();
  }

  private static boolean omitsNode(Fact fact, long nodeId) {
    return fact instanceof Fact.Recovery recovery && RepairFence.isOmitted(recovery, nodeId, 0);
  }

  private void onHistoryChange() {
    evictionCheck.recordHistoryChange();
    checkEviction();
  }

  /** Call it for each announcement. The map may lack {@code node}, or its address. */
  public void checkAnnouncer(NodeRecord node, boolean isDirectoryAvailable) {
    if (repairFence.isEvicted(node.nodeId())) {
      evictionNotifier.sendNotice(node.address());
    } else {
      announcerCheck.checkAnnouncer(node, isDirectoryAvailable);
    }
  }

  /** Call it at the start, and after each change of the map. */
  public void checkEviction() {
    // Whether the data must be kept depends on the replicas, which are open once the node has
    // started.
    boolean hasMetDescendant = isStarted && historyTracker.getEvictingDelta() != null;
    boolean wasEvicted = isEvicted;
    isEvicted = wasEvicted || hasMetDescendant || repairFence.isEvicted(context.nodeId());
    isFenced = isEvicted || context.map().getRecovery().unreconciledLabels().length > 0;
    if (isEvicted && !wasEvicted) {
      LOGGER.error(
          "A recovery has evicted this node. It sets its data aside and rejoins as a new node.");
      onEvicted.run();
    }
  }

  /** Call it at the start, and about twice a second. */
  public void tick() {
    isStarted = true;
    checkEviction();
    evictionCheck.tick();
    evictionNotifier.tick();
    repairFence.tick();
  }
}
