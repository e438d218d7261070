package dev.coppice.server.runtime;

import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;

/**
 * Bounds the heap of the payloads that searches hold. A search reserves twice its limit: for its
 * neighbors, and for those that it is merging with them. Thread-safe.
 */
public final class PayloadBudget {
  private static final long MAX_BYTES = 192 << 20;

  /** Searches with a higher limit leave a quarter of the budget to the others. */
  private static final int MAX_SMALL_LIMIT_BYTES = 256 << 10;

  private final long maxBytes;
  private final MemoryBudget budget;

  public PayloadBudget(NodeMemory memory) {
    maxBytes = Math.min(MAX_BYTES, memory.getHeapBytes() / 8);
    budget = memory.openAccount(NodeMemory.Priority.REQUEST, maxBytes);
  }

  /** Returns the highest limit that a search can have. */
  public int getMaxLimitBytes() {
    return (int) Math.min(PayloadSelection.MAX_RESULT_BYTES, maxBytes / 4);
  }

  public long getUsedBytes() {
    return budget.getUsedBytes();
  }

  public boolean tryReserve(int limitBytes) {
    return budget.tryAcquire(
        2L * limitBytes, limitBytes > MAX_SMALL_LIMIT_BYTES ? maxBytes / 4 : 0);
  }

  public void release(int limitBytes) {
    budget.release(2L * limitBytes);
  }
}
