package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongPredicate;

/** What this node has recently heard from the others, whatever the group. */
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
    return placement != null && hasMajority(placement, nodeId -> isActive(nodeId, intervalNanos));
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
    for (long nodeId : placement.voterNodeIds()) {
      count += isCounted.test(nodeId) ? 1 : 0;
    }
    return count > placement.voterNodeIds().length / 2;
  }
}
