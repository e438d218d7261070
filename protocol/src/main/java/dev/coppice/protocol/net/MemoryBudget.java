package dev.coppice.protocol.net;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the bytes that a set of connections holds together. Thread-safe. */
public final class MemoryBudget {
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean tryAcquire(long byteCount) {
    return tryAcquire(byteCount, 0);
  }

  /** Acquires {@code byteCount} bytes, unless fewer than {@code reserveBytes} would remain. */
  public boolean tryAcquire(long byteCount, long reserveBytes) {
    long maxUsedBytes = maxBytes - reserveBytes - byteCount;
    return usedBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes)
        <= maxUsedBytes;
  }

  public void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
