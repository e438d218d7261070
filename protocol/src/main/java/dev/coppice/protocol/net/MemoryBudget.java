package dev.coppice.protocol.net;

/** A limit on the bytes that a set of connections holds together. */
final class MemoryBudget {
  private long availableBytes;

  MemoryBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  boolean tryAcquire(long byteCount) {
    if (byteCount > availableBytes) {
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }

  void release(long byteCount) {
    availableBytes += byteCount;
  }
}
