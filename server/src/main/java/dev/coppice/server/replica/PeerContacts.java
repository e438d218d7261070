package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** When each node last sent a Raft message to this node, for any group. */
public final class PeerContacts {
  private final NodeContext context;
  private final Long2LongMap lastContactNanos = new Long2LongOpenHashMap();

  PeerContacts(NodeContext context) {
    this.context = context;
  }

  void recordContact(long nodeId) {
    lastContactNanos.put(nodeId, context.nanoTime());
  }

  /** Returns whether the node is this one, or was heard from within {@code intervalNanos}. */
  boolean isActive(long nodeId, long intervalNanos) {
    return nodeId == context.nodeId()
        || (lastContactNanos.containsKey(nodeId)
            && context.nanoTime() - lastContactNanos.get(nodeId) < intervalNanos);
  }

  /** Returns whether the nodes of a majority of the group's voters are active. */
  public boolean hasActiveMajority(long groupId, long intervalNanos) {
    Placement placement = context.map().getPlacement(groupId);
    if (placement == null) {
      return false;
    }
    int activeCount = 0;
    for (long nodeId : placement.voterNodeIds()) {
      activeCount += isActive(nodeId, intervalNanos) ? 1 : 0;
    }
    return activeCount > placement.voterNodeIds().length / 2;
  }
}
