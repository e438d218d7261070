package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.CacheMessage.CacheNotice;
import dev.coppice.server.message.HandoffMessage.HandoffReadiness;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Delays the freeze on a node that serves queries, until the recipient's voters and caches can
 * answer at full speed and no copy of the donor would stall at the seal. The donor's copies are
 * asked last: each must apply the seal before it scans again.
 *
 * <p>The recipient's voters first index the staged points. Its caches start only then, so that they
 * copy finished segments.
 *
 * <p>It affects only latency, so each of its two stages has a timeout.
 */
public final class HandoffWarmUp {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** A notice has no reply, and does not reach the caches that join the set after it. */
  private static final long NOTICE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** A donor of this many times the maximum size needs its split more than a low latency. */
  private static final double MAX_DONOR_SIZE = 2.5;

  /**
   * A sample of this many of the donor's caches stands for all, so that the leader's work is
   * bounded.
   */
  private static final int MAX_POLLED_CACHE_COUNT = 8;

  private final NodeContext context;
  private final Cell donor;
  private final Placement recipient;

  private final long startScanNanos;
  private final ReadinessPoll recipientPoll;
  private final ReadinessPoll donorPoll;
  private long deadlineNanos = Long.MAX_VALUE;
  private boolean areCachesStarted;
  private long lastNoticeNanos;

  HandoffWarmUp(NodeContext context, Cell donor, Placement recipient) {
    this.context = context;
    this.donor = donor;
    this.recipient = recipient;

    startScanNanos = context.counters().get(Counter.SCAN_NANOS);
    recipientPoll = new ReadinessPoll(context, nodeId -> isAssigned(recipient.groupId(), nodeId));
    recipientPoll.addNodes(recipient.voterNodeIds());
    donorPoll = new ReadinessPoll(context, nodeId -> isAssigned(donor.getLabel(), nodeId));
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
    return (context.map().getCacheNodeIds(donor.getLabel()).length > 0
            || context.counters().get(Counter.SCAN_NANOS) > startScanNanos)
        && donor.getPoints().getRowCount()
            < MAX_DONOR_SIZE * LeafCollector.getMaxPointCount(context, donor);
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
    if (!areCachesStarted && (isOver || recipientPoll.sendProbe(probe))) {
      areCachesStarted = true;
      startCaches();
      // An oversized donor does not wait, but one whose recipient was slow gives the caches their
      // time.
      deadlineNanos = context.nanoTime() + (isOver && !hasUnreadyCaches() ? 0 : TIMEOUT_NANOS);
      isOver = !isNeeded() || context.nanoTime() >= deadlineNanos;
    } else if (areCachesStarted
        && hasUnreadyCaches()
        && context.nanoTime() - lastNoticeNanos >= NOTICE_INTERVAL_NANOS) {
      startCaches();
    }
    return isOver || (areCachesStarted && !hasUnreadyCaches() && isDonorReady());
  }

  private void startCaches() {
    lastNoticeNanos = context.nanoTime();
    CacheSet cacheSet = context.map().getCacheSet(recipient.groupId());
    if (cacheSet != null) {
      var notice = new CacheNotice(cacheSet, recipient, /* isStaged= */ true);
      notice.streamRecipients(-1).forEach(nodeId -> context.sendToNode(nodeId, notice));
    }
  }

  /** Callers use only the caches that the map lists as ready. */
  private boolean hasUnreadyCaches() {
    CacheSet cacheSet = context.map().getCacheSet(recipient.groupId());
    return cacheSet != null && cacheSet.readyNodeIds().length < cacheSet.nodeIds().length;
  }

  private boolean isDonorReady() {
    Placement placement = context.map().getPlacement(donor.getLabel());
    if (placement != null) {
      donorPoll.addNodes(placement.voterNodeIds());
    }
    donorPoll.addNodes(sampleCaches(donor.getLabel()));
    return donorPoll.sendProbe(new HandoffReadiness(donor.getLabel(), 0));
  }

  /** The map may not list the new cell of a split yet. */
  private boolean isAssigned(long label, long nodeId) {
    Placement placement = context.map().getPlacement(label);
    return placement == null
        || placement.hasNode(nodeId)
        || Arrays.stream(context.map().getCacheNodeIds(label)).anyMatch(each -> each == nodeId);
  }

  /** Returns the last caches of the cell's set, which are the last to get each entry. */
  private long[] sampleCaches(long label) {
    long[] nodeIds = context.map().getCacheNodeIds(label);
    return Arrays.copyOfRange(
        nodeIds, Math.max(0, nodeIds.length - MAX_POLLED_CACHE_COUNT), nodeIds.length);
  }
}
