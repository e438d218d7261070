package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.HandoffMessage.HandoffReadiness;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Delays the freeze on a node that serves queries, until every replica of the recipient can answer
 * at full speed and none of the donor would stall at the seal.
 *
 * <p>The recipient's voters first index the staged points. Its read replicas are added only then,
 * so that they copy finished segments from each other instead of receiving every point from the
 * leader. The donor's replicas are asked last: each must apply the seal before it scans again.
 *
 * <p>It affects only latency, so each of its two stages has a timeout.
 */
public final class HandoffWarmUp {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** A donor of this many times the maximum size needs its split more than a low latency. */
  private static final double MAX_DONOR_SIZE = 2.5;

  private final NodeContext context;
  private final Cell donor;
  private final Placement recipient;

  /** The read replicas that the planner chose for a new cell; null for any other recipient. */
  private final long @Nullable [] learnerNodeIds;

  private final long startScanNanos;
  private final ReadinessPoll recipientPoll;
  private final ReadinessPoll donorPoll;
  private long deadlineNanos = Long.MAX_VALUE;
  private boolean areLearnersOrdered;

  HandoffWarmUp(
      NodeContext context, Cell donor, Placement recipient, long @Nullable [] learnerNodeIds) {
    this.context = context;
    this.donor = donor;
    this.recipient = recipient;
    this.learnerNodeIds = learnerNodeIds;
    startScanNanos = context.counters().get(Counter.SCAN_NANOS);
    recipientPoll = new ReadinessPoll(context);
    recipientPoll.addNodes(recipient.voterNodeIds());
    donorPoll = new ReadinessPoll(context);
  }

  /** Answers {@code probe}. {@code replica} is null if none is serving on this node. */
  public static HandoffReply answerProbe(HandoffReadiness probe, @Nullable GroupCopy replica) {
    boolean isReady =
        replica != null
            && replica.getMachine() instanceof Cell cell
            && cell.prepareForSeal(probe.minChunkCount());
    return new HandoffReply(isReady ? HandoffStatus.ACCEPTED : HandoffStatus.REFUSED);
  }

  /** Returns whether the handoff should take longer to protect the queries of the donor's node. */
  boolean isNeeded() {
    return (selectLearners().length > 0
            || context.counters().get(Counter.SCAN_NANOS) > startScanNanos)
        && donor.getPoints().getRowCount() < MAX_DONOR_SIZE * context.getSettings().maxCellSize();
  }

  /**
   * Takes the next step after the copy, and returns whether the warm-up has ended.
   *
   * @param minChunkCount the chunks that a ready replica of the recipient has staged
   */
  boolean advanceWarmUp(int minChunkCount) {
    deadlineNanos = Math.min(deadlineNanos, context.nanoTime() + TIMEOUT_NANOS);
    boolean isOver = context.nanoTime() >= deadlineNanos || !isNeeded();
    var probe = new HandoffReadiness(recipient.groupId(), minChunkCount);
    if (!areLearnersOrdered && (isOver || recipientPoll.sendProbe(probe))) {
      areLearnersOrdered = true;
      deadlineNanos = isOver ? deadlineNanos : context.nanoTime() + TIMEOUT_NANOS;
      orderLearners();
    }
    return isOver || (areLearnersOrdered && recipientPoll.sendProbe(probe) && isDonorReady());
  }

  private boolean isDonorReady() {
    Placement placement = context.map().getPlacement(donor.getLabel());
    if (placement != null) {
      donorPoll.addNodes(placement.voterNodeIds());
      donorPoll.addNodes(placement.learnerNodeIds());
    }
    return donorPoll.sendProbe(new HandoffReadiness(donor.getLabel(), 0));
  }

  /**
   * The queries of a hot cell mostly need both halves, so the new cell goes to every node of a
   * donor with read replicas, including those that were added after the split was ordered.
   */
  private long[] selectLearners() {
    if (learnerNodeIds == null) {
      return new long[0];
    }
    var nodeIds = new LongLinkedOpenHashSet(learnerNodeIds);
    Placement placement = context.map().getPlacement(donor.getLabel());
    if (placement != null && placement.learnerNodeIds().length > 0) {
      nodeIds.addAll(LongArrayList.wrap(placement.voterNodeIds()));
      nodeIds.addAll(LongArrayList.wrap(placement.learnerNodeIds()));
    }
    nodeIds.removeAll(LongArrayList.wrap(recipient.voterNodeIds()));
    return nodeIds.toLongArray();
  }

  private void orderLearners() {
    long[] nodeIds = selectLearners();
    if (nodeIds.length == 0) {
      return;
    }
    recipientPoll.addNodes(nodeIds);
    var order =
        new OperationOrder(
            new Reconfigure(recipient.groupId(), recipient.voterNodeIds(), nodeIds, 0));
    for (long nodeId : recipient.voterNodeIds()) {
      context.sendToNode(nodeId, order); // Only the leader acts on it.
    }
  }
}
