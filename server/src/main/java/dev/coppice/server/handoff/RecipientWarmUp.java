package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.NodeMessage.HandoffReadiness;
import dev.coppice.server.message.NodeMessage.HandoffReply;
import dev.coppice.server.message.NodeMessage.HandoffStatus;
import dev.coppice.server.message.NodeMessage.OperationOrder;
import dev.coppice.server.message.Operation.Reconfigure;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the recipient of a handoff for the donor's queries, between the copy and the seal. The
 * voters first index the staged points. The read replicas are added only then, so that they copy
 * finished segments from each other instead of receiving every point from the leader.
 *
 * <p>It affects only latency, so it ends after a timeout whatever state the recipient is in.
 */
public final class RecipientWarmUp {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A replica is ready while fewer than this many flushes' worth of staged rows lack an index. */
  private static final int MAX_BUFFERED_FLUSH_COUNT = 2;

  private final NodeContext context;
  private final Placement recipient;
  private final long[] learnerNodeIds;
  private final long deadlineNanos;
  private final LongSet unreadyNodeIds;
  private final LongSet probedNodeIds = new LongLinkedOpenHashSet();
  private boolean areLearnersOrdered;

  RecipientWarmUp(NodeContext context, Placement recipient, long[] learnerNodeIds) {
    this.context = context;
    this.recipient = recipient;
    this.learnerNodeIds = learnerNodeIds;
    deadlineNanos = context.nanoTime() + TIMEOUT_NANOS;
    unreadyNodeIds = new LongLinkedOpenHashSet(recipient.voterNodeIds());
  }

  /** Answers a {@link HandoffReadiness}; {@code replica} is null if none is serving here. */
  public static HandoffReply checkReadiness(NodeContext context, @Nullable Replica replica) {
    boolean isReady =
        replica != null
            && replica.getMachine() instanceof Cell cell
            && cell.getIncoming() != null
            && cell.getHandoffPoints().getBufferedRowCount()
                < MAX_BUFFERED_FLUSH_COUNT * context.tuning().store().flushRowCount();
    return new HandoffReply(isReady ? HandoffStatus.ACCEPTED : HandoffStatus.REFUSED);
  }

  /** Takes the next step, and returns whether the warm-up has ended. */
  boolean advance() {
    boolean isLate = context.nanoTime() >= deadlineNanos;
    if (!areLearnersOrdered && (unreadyNodeIds.isEmpty() || isLate)) {
      areLearnersOrdered = true;
      orderLearners();
    }
    for (long nodeId : unreadyNodeIds.toLongArray()) {
      probe(nodeId);
    }
    return unreadyNodeIds.isEmpty() || isLate;
  }

  private void orderLearners() {
    if (learnerNodeIds.length == 0) {
      return;
    }
    unreadyNodeIds.addAll(new LongLinkedOpenHashSet(learnerNodeIds));
    var order =
        new OperationOrder(
            new Reconfigure(recipient.groupId(), recipient.voterNodeIds(), learnerNodeIds, 0));
    for (long nodeId : recipient.voterNodeIds()) {
      context.sendToNode(nodeId, order); // Only the leader acts on it.
    }
  }

  private void probe(long nodeId) {
    String address = context.map().getAddress(nodeId);
    if (address == null) {
      unreadyNodeIds.remove(nodeId);
    } else if (probedNodeIds.add(nodeId)) {
      context
          .rpc()
          .call(
              address,
              new HandoffReadiness(recipient.groupId()),
              PROBE_TIMEOUT_NANOS,
              reply -> {
                probedNodeIds.remove(nodeId);
                // A node that does not answer is not worth waiting for.
                if (!DonorDriver.hasStatus(reply, HandoffStatus.REFUSED)) {
                  unreadyNodeIds.remove(nodeId);
                }
              });
    }
  }
}
