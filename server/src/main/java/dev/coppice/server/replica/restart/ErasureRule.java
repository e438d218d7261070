package dev.coppice.server.replica.restart;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.RaftNode;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.message.ReplicationMessage.ReplacementNotice;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * Decides whether a voter counts as {@linkplain dev.coppice.raft.RaftHost#isErased erased}. Another
 * node at its address does not suffice: the voter may still run behind a partition, and see the
 * same about this one.
 */
public final class ErasureRule {
  /** Up to this many voters, only a configuration of two can depend on an erased one. */
  private static final int MAX_TIE_BREAK_VOTER_COUNT = 3;

  private final ReplicaSet replicas;
  private final NodeContext context;

  /** The socket ids in the last Raft batch or replacement notice of each node. */
  private final Long2LongMap socketIdsByNodeId = new Long2LongOpenHashMap();

  private long localSocketId;

  public ErasureRule(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
  }

  /** See {@link dev.coppice.node.NodeConfig#socketId}. */
  public void setLocalSocketId(long socketId) {
    localSocketId = socketId;
  }

  public long getLocalSocketId() {
    return localSocketId;
  }

  public void recordSender(RaftBatch batch) {
    if (!batch.packets().isEmpty()) {
      socketIdsByNodeId.put(
          Ids.getNodeId(batch.packets().getFirst().fromMemberId()), batch.socketId());
    }
  }

  public void recordSender(ReplacementNotice notice) {
    socketIdsByNodeId.put(notice.successor().nodeId(), notice.socketId());
  }

  public boolean isErased(Replica replica, long memberId) {
    long nodeId = Ids.getNodeId(memberId);
    OptionalLong successorId = replicas.getContacts().findSuccessor(nodeId);
    if (successorId.isEmpty()) {
      return false;
    }
    if (!socketIdsByNodeId.containsKey(successorId.getAsLong())) {
      requestNotice(replica, memberId, successorId.getAsLong());
    }
    long[] voterNodeIds = Ids.getNodeIds(replica.getRaft().getQuorumVoters());
    return hasStopped(nodeId, successorId.getAsLong())
        || (voterNodeIds.length <= MAX_TIE_BREAK_VOTER_COUNT
            && (losesTie(nodeId, voterNodeIds) || needsOperator(nodeId)));
  }

  /** Two processes cannot listen on one socket, and a restarted voter can replace no other. */
  private boolean hasStopped(long nodeId, long successorId) {
    long socketId = socketIdsByNodeId.get(nodeId);
    return socketId != 0 && socketId == socketIdsByNodeId.get(successorId);
  }

  /**
   * Two voters that have recovered together know each other's addresses, and so agree on which is
   * the higher one. A successor has that of its predecessor.
   */
  private boolean losesTie(long nodeId, long[] voterNodeIds) {
    String address = getRecordedAddress(nodeId);
    return address.compareTo(getRecordedAddress(context.nodeId())) > 0
        && Arrays.stream(voterNodeIds)
            .allMatch(voterNodeId -> address.compareTo(getRecordedAddress(voterNodeId)) >= 0);
  }

  /**
   * A voter that has not heard from the only other one since its restart is recovering. It can lead
   * only once an operator has trusted its disk, and so declared that the other is gone.
   */
  private boolean needsOperator(long nodeId) {
    return !socketIdsByNodeId.containsKey(nodeId) && !replicas.store.isFirstRun();
  }

  private String getRecordedAddress(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node == null ? "" : node.address();
  }

  /** The directory may have replaced the voter before any message for it reached the successor. */
  private void requestNotice(Replica replica, long memberId, long successorId) {
    RaftNode raft = replica.getRaft();
    var ping = new RaftMessage.Ping(raft.getTerm());
    var packet = new RaftPacket(replica.getGroupId(), raft.getMemberId(), memberId, ping);
    context.sendToNode(successorId, new RaftBatch(List.of(packet), localSocketId));
  }
}
