package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.LongUnaryOperator;

/**
 * Bounds the bytes of log entries that the leaders of a node have sent and no socket has taken.
 * Each receiver's copy takes direct memory until then, so a limit per receiver would not bound the
 * total.
 */
final class AppendBudget {
  /** Keeps a few stalled receivers from using up the budget. */
  private static final int NODE_LIMIT_DIVISOR = 16;

  private static final long MIN_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final long limitBytes;
  private final LongUnaryOperator getUnsentBytes;

  /** Upper bounds, which are lowered only when they would delay an append. */
  private final Long2LongLinkedOpenHashMap chargedBytesByNodeId = new Long2LongLinkedOpenHashMap();

  private long totalBytes;
  private long nextRefreshNanos = Long.MIN_VALUE;

  /** {@code getUnsentBytes} maps a node id to the size of all that waits to be sent to it. */
  AppendBudget(Scheduler scheduler, long limitBytes, LongUnaryOperator getUnsentBytes) {
    this.scheduler = scheduler;
    this.limitBytes = limitBytes;
    this.getUnsentBytes = getUnsentBytes;
  }

  /** Returns whether one more append may be sent. Learners leave half of the budget to voters. */
  boolean canSend(long nodeId, boolean isVoter) {
    if (!isBelowLimits(nodeId, isVoter) && scheduler.nanoTime() >= nextRefreshNanos) {
      nextRefreshNanos = scheduler.nanoTime() + MIN_REFRESH_INTERVAL_NANOS;
      releaseSentBytes();
    }
    return isBelowLimits(nodeId, isVoter);
  }

  void chargeBytes(long nodeId, long byteCount) {
    if (byteCount > 0) {
      chargedBytesByNodeId.addTo(nodeId, byteCount);
      totalBytes += byteCount;
    }
  }

  private boolean isBelowLimits(long nodeId, boolean isVoter) {
    return totalBytes <= (isVoter ? limitBytes : limitBytes / 2)
        && chargedBytesByNodeId.get(nodeId) <= limitBytes / NODE_LIMIT_DIVISOR;
  }

  private void releaseSentBytes() {
    totalBytes = 0;
    for (var entry : chargedBytesByNodeId.long2LongEntrySet()) {
      long byteCount =
          Math.min(entry.getLongValue(), getUnsentBytes.applyAsLong(entry.getLongKey()));
      entry.setValue(byteCount);
      totalBytes += byteCount;
    }
    chargedBytesByNodeId.values().removeIf((long byteCount) -> byteCount == 0);
  }
}
