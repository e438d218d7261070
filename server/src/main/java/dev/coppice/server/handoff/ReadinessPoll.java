package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.message.HandoffMessage.HandoffReadiness;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/**
 * Asks replicas of one cell whether they are ready for a seal, until each has been, has not
 * answered or has left the cell. Only a few probes are in flight, because they cost the donor's
 * busy leader CPU.
 */
final class ReadinessPoll {
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final int MAX_PROBE_COUNT = 3;

  private final NodeContext context;
  private final LongPredicate isAssigned;
  private final LongSet knownNodeIds = new LongOpenHashSet();
  private final LongArrayFIFOQueue unreadyNodeIds = new LongArrayFIFOQueue();
  private int probeCount;

  /**
   * @param isAssigned whether a node should still have a copy; any other would refuse forever
   */
  ReadinessPoll(NodeContext context, LongPredicate isAssigned) {
    this.context = context;
    this.isAssigned = isAssigned;
  }

  /** Adds the nodes that the poll has not had before. */
  void addNodes(long[] nodeIds) {
    for (long nodeId : nodeIds) {
      if (knownNodeIds.add(nodeId)) {
        unreadyNodeIds.enqueue(nodeId);
      }
    }
  }

  /** Sends {@code probe} to the next unready nodes, and returns whether none is left. */
  boolean sendProbe(HandoffReadiness probe) {
    while (probeCount < MAX_PROBE_COUNT && !unreadyNodeIds.isEmpty()) {
      probeNextNode(probe);
    }
    return probeCount == 0;
  }

  private void probeNextNode(HandoffReadiness probe) {
    long nodeId = unreadyNodeIds.dequeueLong();
    String address = context.map().getAddress(nodeId);
    if (address == null || !isAssigned.test(nodeId)) {
      return;
    }
    probeCount++;
    context
        .rpc()
        .call(
            address,
            probe,
            PROBE_TIMEOUT_NANOS,
            reply -> {
              probeCount--;
              if (DonorDriver.hasStatus(reply, HandoffStatus.REFUSED)) {
                unreadyNodeIds.enqueue(nodeId);
              } else if (!unreadyNodeIds.isEmpty()) {
                probeNextNode(probe);
              }
            });
  }
}
