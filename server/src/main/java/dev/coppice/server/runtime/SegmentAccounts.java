package dev.coppice.server.runtime;

import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.SegmentStorage;
import dev.coppice.index.segment.HeapAccount;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;

/** Charges the heap of segments to the node's budget. */
public final class SegmentAccounts {
  private record Account(MemoryBudget budget) implements HeapAccount {
    @Override
    public long getFreeBytes() {
      return budget.getFreeBytes();
    }

    @Override
    public boolean tryAcquire(long byteCount) {
      return budget.tryAcquire(byteCount);
    }

    @Override
    public void addBytes(long byteCount) {
      budget.charge(byteCount);
    }
  }

  private SegmentAccounts() {}

  /**
   * Codes count as state, because a segment that opens without them stays slower long after a peak
   * of requests has ended.
   */
  public static SegmentCatalog createCatalog(SegmentStorage storage, NodeMemory memory) {
    long shareBytes = memory.getHeapBytes() / SegmentCatalog.HEAP_SHARE_DIVISOR;
    return new SegmentCatalog(
        storage,
        new Account(memory.openAccount(Priority.STATE, shareBytes)),
        new Account(memory.openAccount(Priority.CACHE, shareBytes)));
  }
}
