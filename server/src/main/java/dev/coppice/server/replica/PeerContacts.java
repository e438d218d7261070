package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.server.message.ReplicationMessage.BatchStamp;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.ReplacementNotice;
import dev.coppice.server.replica.restart.InstanceCheck;
import dev.coppice.server.runtime.NodeConflictException;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.CommitPositions;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** What this node has recently heard from the others, whatever the group. */
public final class PeerContacts {
  /** Without the directory, idle groups probe a node that has sent nothing for this long. */
  private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(2);

  private record Run(long runId, long firstContactNanos) {}

  private final NodeContext context;
  final InstanceCheck instanceCheck;
  private final Long2LongMap lastContactNanos = new Long2LongOpenHashMap();
  private final Long2ObjectMap<Run> runsByNodeId = new Long2ObjectOpenHashMap<>();

  /** The nodes that have answered a message for another node at their address. */
  private final Map<String, Long> successorIdsByAddress = new HashMap<>();

  private boolean isDirectoryAvailable = true;

  PeerContacts(NodeContext context) {
    this.context = context;
    instanceCheck = new InstanceCheck(context.caches().recentWrites().getRunId());
  }

  public void setDirectoryAvailable(boolean isAvailable) {
    isDirectoryAvailable = isAvailable;
  }

  /** Returns whether the node is silent, and no directory would mark it as down. */
  public boolean needsProbe(long nodeId) {
    return !isDirectoryAvailable && !isActive(nodeId, MAX_SILENCE_NANOS);
  }

  void recordContact(long nodeId) {
    lastContactNanos.put(nodeId, context.nanoTime());
    if (!successorIdsByAddress.isEmpty()) {
      successorIdsByAddress.computeIfPresent(
          context.map().getAddress(nodeId),
          (_, successorId) -> successorId == nodeId ? successorId : null);
    }
  }

  /**
   * Sends also to a replaced node that has returned. The directory registers it again, but may need
   * its vote first.
   */
  void sendBatch(long nodeId, RaftBatch unstamped) {
    var batch =
        new RaftBatch(unstamped.packets(), unstamped.socketId(), instanceCheck.createStamp(nodeId));
    NodeRecord node = context.map().getNode(nodeId);
    if (node != null
        && node.state() == NodeState.REPLACED
        && !node.isEvicted()
        && (isActive(nodeId, context.tuning().raft().maxElectionTimeoutNanos())
            || successorIdsByAddress.getOrDefault(node.address(), 0L) == nodeId)) {
      context.rpc().send(node.address(), batch);
    } else {
      context.sendToNode(nodeId, batch);
    }
  }

  /** Throws a {@link NodeConflictException} if the sender knows another instance of this run. */
  public void checkInstance(RaftBatch batch, CommitPositions positions) {
    BatchStamp stamp = batch.stamp();
    if (stamp == null || batch.packets().isEmpty()) {
      return;
    }
    long nodeId = Ids.getNodeId(batch.packets().getFirst().fromMemberId());
    Run run = runsByNodeId.get(nodeId);
    if (run == null || run.runId() != stamp.runId()) {
      runsByNodeId.put(nodeId, new Run(stamp.runId(), context.nanoTime()));
    }
    if (instanceCheck.detectOtherInstance(nodeId, stamp)) {
      positions.invalidateSyncPosition();
      throw new NodeConflictException(
          "another node has received messages of this run that this process has not sent, so it is"
              + " a clone or was resumed from a memory snapshot; restart it only if no other"
              + " instance runs");
    }
  }

  /**
   * Returns whether the first Raft batch of the node's last run arrived after {@code timeNanos}.
   */
  public boolean hasStartedSince(long nodeId, long timeNanos) {
    Run run = runsByNodeId.get(nodeId);
    return run != null && run.firstContactNanos() - timeNanos > 0;
  }

  /** Returns the size of the messages that the transport holds for the node. */
  long getUnsentBytes(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node == null ? 0 : context.rpc().getUnsentBytes(node.address());
  }

  /** Records what the directory may be unable to publish, because it needs the replaced node. */
  public void recordReplacement(ReplacementNotice notice) {
    successorIdsByAddress.put(notice.successor().address(), notice.successor().nodeId());
    context.map().learnFacts(List.of(notice.successor()));
  }

  /** Returns the node that has taken over the address of {@code nodeId}. */
  public OptionalLong findSuccessor(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    if (node == null) {
      return OptionalLong.empty();
    }
    long successorId = successorIdsByAddress.getOrDefault(node.address(), nodeId);
    // The successor may be an earlier holder of the address, which the map lists as replaced.
    NodeRecord successor = context.map().getNode(successorId);
    if (successorId != nodeId
        && successor != null
        && !successor.isEvicted()
        && successor.address().equals(node.address())) {
      return OptionalLong.of(successorId);
    }
    return node.state() != NodeState.REPLACED
        ? OptionalLong.empty()
        : context.map().getNodes().stream()
            .filter(
                other ->
                    other.address().equals(node.address()) && other.state() != NodeState.REPLACED)
            .mapToLong(NodeRecord::nodeId)
            .findFirst();
  }

  /** Returns whether the node is this one, or was heard from within {@code intervalNanos}. */
  public boolean isActive(long nodeId, long intervalNanos) {
    return nodeId == context.nodeId()
        || (lastContactNanos.containsKey(nodeId)
            && context.nanoTime() - lastContactNanos.get(nodeId) < intervalNanos);
  }

  /** Returns whether the group's voters that are active or answer requests are a minority. */
  public boolean lacksResponsiveMajority(long groupId, long intervalNanos) {
    Placement placement = context.map().getPlacement(groupId);
    return placement != null
        && !hasMajority(
            placement, nodeId -> isActive(nodeId, intervalNanos) || isResponsive(nodeId));
  }

  private boolean isResponsive(long nodeId) {
    String address = context.map().getAddress(nodeId);
    return address != null && !context.rpc().getPeer(address).isUnresponsive(context.nanoTime());
  }

  private static boolean hasMajority(Placement placement, LongPredicate isCounted) {
    int count = 0;
    long[] voterNodeIds = placement.getActiveVoterNodeIds();
    for (long nodeId : voterNodeIds) {
      count += isCounted.test(nodeId) ? 1 : 0;
    }
    return count > voterNodeIds.length / 2;
  }
}
