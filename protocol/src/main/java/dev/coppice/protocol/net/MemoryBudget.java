package dev.coppice.protocol.net;

import dev.coppice.protocol.net.NodeMemory.Priority;
import java.util.concurrent.atomic.AtomicLong;

/** An account of a {@link NodeMemory}: the bytes that one kind of holder takes. Thread-safe. */
public final class MemoryBudget {
  /** This fraction of the share is available whatever the other accounts hold. */
  private static final int GUARANTEED_SHARE_DIVISOR = 16;

  private final long maxBytes;
  private final NodeMemory node;
  private final Priority priority;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Creates a budget that only {@code maxBytes} limits. */
  public MemoryBudget(long maxBytes) {
    this(maxBytes, new NodeMemory(Long.MAX_VALUE), Priority.STATE);
  }

  MemoryBudget(long maxBytes, NodeMemory node, Priority priority) {
    this.maxBytes = maxBytes;
    this.node = node;
    this.priority = priority;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns about the most that {@link #tryAcquire} would grant now. */
  public long getFreeBytes() {
    long used = usedBytes.get();
    long grantedBytes = Math.max(getGuaranteedBytes() - used, node.getFreeBytes(priority));
    return Math.max(0, Math.min(maxBytes - used, grantedBytes));
  }

  public boolean tryAcquire(long byteCount) {
    return tryAcquire(byteCount, 0);
  }

  /**
   * Acquires {@code byteCount} bytes, unless fewer than {@code reserveBytes} of the share would
   * remain, or the node's total would pass the ceiling.
   */
  public boolean tryAcquire(long byteCount, long reserveBytes) {
    long maxUsedBytes = maxBytes - reserveBytes - byteCount;
    long oldBytes =
        usedBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes);
    if (oldBytes > maxUsedBytes) {
      return false;
    }
    if (byteCount == 0 || oldBytes + byteCount <= getGuaranteedBytes()) {
      node.addBytes(byteCount);
    } else if (!node.tryAddBytes(byteCount, priority)) {
      usedBytes.addAndGet(-byteCount);
      return false;
    }
    return true;
  }

  /** Charges memory that cannot be refused, such as that of a committed entry. */
  public void charge(long byteCount) {
    usedBytes.addAndGet(byteCount);
    node.addBytes(byteCount);
  }

  public void release(long byteCount) {
    charge(-byteCount);
  }

  /** Replaces the charge of a holder that measures its own size. */
  public void setUsedBytes(long byteCount) {
    node.addBytes(byteCount - usedBytes.getAndSet(byteCount));
  }

  private long getGuaranteedBytes() {
    return priority == Priority.CACHE ? 0 : maxBytes / GUARANTEED_SHARE_DIVISOR;
  }
}
