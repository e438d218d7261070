package dev.coppice.server.query.admission;

import dev.coppice.protocol.net.MemoryBudget;

/**
 * Charges the queries of one event loop to the node's budget. It acquires memory in blocks, so that
 * most queries touch nothing that other threads use.
 */
public final class QueryMemory {
  private static final int BLOCK_BYTES = 128 << 10;

  private final MemoryBudget budget;
  private long freeBytes;

  public QueryMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Large queries leave a quarter of the account to the others, and to the scans of other nodes.
   */
  public boolean tryAcquire(long byteCount) {
    if (byteCount > freeBytes) {
      long addedBytes = Math.max(BLOCK_BYTES, byteCount);
      if (!budget.tryAcquire(addedBytes, addedBytes > BLOCK_BYTES ? budget.getMaxBytes() / 4 : 0)) {
        return false;
      }
      freeBytes += addedBytes;
    }
    freeBytes -= byteCount;
    return true;
  }

  public void release(long byteCount) {
    freeBytes += byteCount;
    if (freeBytes > 2 * BLOCK_BYTES) {
      budget.release(freeBytes - BLOCK_BYTES);
      freeBytes = BLOCK_BYTES;
    }
  }
}
