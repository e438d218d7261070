package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.NodeMessage.HandoffReadiness;
import dev.coppice.server.message.NodeMessage.HandoffReply;
import dev.coppice.server.message.NodeMessage.HandoffStatus;
import dev.coppice.server.message.NodeMessage.OperationOrder;
import dev.coppice.server.message.Operation.Reconfigure;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** A donor of this many times the maximum size needs its split more than a smooth takeover. */
  private static final double MAX_DONOR_SIZE = 1.75;

  private final NodeContext context;
  private final Cell donor;
  private final Placement recipient;
  private final long[] learnerNodeIds;
  private final long startScanCount;
  private final LongSet unreadyNodeIds = new LongLinkedOpenHashSet();
  private final LongSet probedNodeIds = new LongLinkedOpenHashSet();
  private long deadlineNanos = Long.MAX_VALUE;
  private boolean areLearnersOrdered;

  RecipientWarmUp(NodeContext context, Cell donor, Placement recipient, long[] learnerNodeIds) {
    this.context = context;
    this.donor = donor;
    this.recipient = recipient;
    this.learnerNodeIds = learnerNodeIds;
    startScanCount = donor.getLoad().getOfferedScanCount();
  }

  /**
   * Answers a {@link HandoffReadiness}, which also announces queries: the staged points get their
   * index from then on. {@code replica} is null if none is serving here.
   */
  public static HandoffReply answerProbe(NodeContext context, @Nullable Replica replica) {
    if (replica == null
        || !(replica.getMachine() instanceof Cell cell)
        || cell.getIncoming() == null) {
      return new HandoffReply(HandoffStatus.REFUSED);
    }
    PointStore staged = cell.getHandoffPoints();
    staged.expectSearches();
    boolean isReady =
        staged.getBufferedRowCount()
            < MAX_BUFFERED_FLUSH_COUNT * context.tuning().store().flushRowCount();
    return new HandoffReply(isReady ? HandoffStatus.ACCEPTED : HandoffStatus.REFUSED);
  }

  /**
   * Tells the voters, during the copy, to index what they receive if the donor is being queried.
   */
  void announceQueries() {
    if (isNeeded()) {
      for (long nodeId : recipient.voterNodeIds()) {
        context.sendToNode(nodeId, new HandoffReadiness(recipient.groupId()));
      }
    }
  }

  /** Takes the next step after the copy, and returns whether the warm-up has ended. */
  boolean advance() {
    if (deadlineNanos == Long.MAX_VALUE) {
      deadlineNanos = context.nanoTime() + TIMEOUT_NANOS;
      unreadyNodeIds.addAll(LongArrayList.wrap(recipient.voterNodeIds()));
    }
    boolean isOver = context.nanoTime() >= deadlineNanos || !isNeeded();
    if (!areLearnersOrdered && (unreadyNodeIds.isEmpty() || isOver)) {
      areLearnersOrdered = true;
      orderLearners();
    }
    if (isOver || unreadyNodeIds.isEmpty()) {
      return true;
    }
    for (long nodeId : unreadyNodeIds.toLongArray()) {
      probe(nodeId);
    }
    return false;
  }

  private boolean isNeeded() {
    return (learnerNodeIds.length > 0 || donor.getLoad().getOfferedScanCount() > startScanCount)
        && donor.getPoints().getRowCount() < MAX_DONOR_SIZE * context.getSettings().maxCellSize();
  }

  private void orderLearners() {
    if (learnerNodeIds.length == 0) {
      return;
    }
    // The donor may have been given more read replicas since the split was ordered.
    var nodeIds = new LongLinkedOpenHashSet(learnerNodeIds);
    Placement placement = context.map().getPlacement(donor.getLabel());
    if (placement != null) {
      nodeIds.addAll(LongArrayList.wrap(placement.learnerNodeIds()));
    }
    nodeIds.removeAll(LongArrayList.wrap(recipient.voterNodeIds()));
    unreadyNodeIds.addAll(nodeIds);
    var order =
        new OperationOrder(
            new Reconfigure(
                recipient.groupId(), recipient.voterNodeIds(), nodeIds.toLongArray(), 0));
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
