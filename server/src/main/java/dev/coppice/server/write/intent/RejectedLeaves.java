package dev.coppice.server.write.intent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.write.intent.CellMonitor.Health;
import java.util.HashMap;
import java.util.Map;

/**
 * The leaves whose cells keep rejecting writes, as they do during a frozen handoff. Such a cell has
 * its majority, so {@link CellMonitor} finds it available.
 */
public final class RejectedLeaves {
  public static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(3);

  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** A retry delays a write by at most this fraction of the time that the leaf was read-only. */
  private static final int RETRY_DELAY_DIVISOR = 16;

  /** How long a rejection counts, which covers the next retry. */
  static final long VALIDITY_NANOS = 3 * MAX_RETRY_DELAY_NANOS;

  /** A slow handoff is not a stuck one, so writes wait for a request's default timeout. */
  static final long MAX_WAIT_NANOS = SECONDS.toNanos(10);

  private record Rejections(long label, long firstNanos, long lastNanos) {}

  private final Scheduler scheduler;
  private final Map<LeafKey, Rejections> rejectionsByLeaf = new HashMap<>();

  public RejectedLeaves(Scheduler scheduler) {
    this.scheduler = scheduler;
    scheduler.scheduleRepeating(
        MINUTES.toNanos(1), () -> rejectionsByLeaf.values().removeIf(this::isExpired));
  }

  /** Returns the delay before the rejected step is sent again. */
  public long recordRejection(TreeNode leaf) {
    long nowNanos = scheduler.nanoTime();
    long durationNanos = getDurationNanos(leaf);
    rejectionsByLeaf.put(
        LeafKey.create(leaf), new Rejections(leaf.owner(), nowNanos - durationNanos, nowNanos));
    return computeRetryDelayNanos(durationNanos);
  }

  /** Returns the delay for a leaf that has been read-only for {@code durationNanos}. */
  static long computeRetryDelayNanos(long durationNanos) {
    // Powers of two, so that the steps of many leaves still share batches.
    return Math.clamp(
        Long.highestOneBit(durationNanos / RETRY_DELAY_DIVISOR),
        MIN_RETRY_DELAY_NANOS,
        MAX_RETRY_DELAY_NANOS);
  }

  public void recordAcceptance(TreeNode leaf) {
    rejectionsByLeaf.remove(LeafKey.create(leaf));
  }

  /** Returns whether a new intent for {@code leaf} may open, must wait, or is refused. */
  public Health checkHealth(TreeNode leaf) {
    long durationNanos = getDurationNanos(leaf);
    if (durationNanos < CellMonitor.AVAILABLE_NANOS) {
      return Health.AVAILABLE;
    }
    return durationNanos < MAX_WAIT_NANOS ? Health.UNDECIDED : Health.UNAVAILABLE;
  }

  private long getDurationNanos(TreeNode leaf) {
    Rejections rejections = rejectionsByLeaf.get(LeafKey.create(leaf));
    return rejections == null || rejections.label() != leaf.owner() || isExpired(rejections)
        ? 0
        : scheduler.nanoTime() - rejections.firstNanos();
  }

  private boolean isExpired(Rejections rejections) {
    return scheduler.nanoTime() - rejections.lastNanos() > VALIDITY_NANOS;
  }
}
