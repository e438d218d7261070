package dev.coppice.protocol.net;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the write requests that a node has decoded and not answered, wherever they
 * wait. Thread-safe.
 */
public final class WriteBudget {
  /** The objects that a request takes apart from its frame's content. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final int SMALL_FRAME_BYTES = 64 << 10;

  private static final long MIN_BUDGET_BYTES = 24 << 20;

  private final long maxRequestBytes;
  private final long maxBytes;
  private final MemoryBudget budget;

  public WriteBudget(long heapBytes) {
    maxRequestBytes = heapBytes / 16;
    maxBytes = Math.max(heapBytes / 32 * 3, Math.min(MIN_BUDGET_BYTES, 3 * maxRequestBytes));
    budget = new MemoryBudget(maxBytes);
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /**
   * Charges a request and returns null, or returns its refusal. Relayed writes leave half of the
   * budget to the node's own ID shards, and large writes leave a part to small ones.
   */
  @Nullable ErrorReply chargeRequest(int frameBytes, boolean isRelayed) {
    if (frameBytes > maxRequestBytes) {
      return new ErrorReply(
          ErrorCode.TOO_LARGE,
          "the write has %d bytes for one ID shard; this node's heap size allows %d"
              .formatted(frameBytes, maxRequestBytes));
    }
    long smallReserveBytes = maxBytes / 12;
    // A relayed write of maxRequestBytes exceeds its half, but must fit a budget that is nearly
    // free.
    long reserveBytes =
        Math.min(
            (isRelayed ? maxBytes / 2 : 0)
                + (frameBytes > SMALL_FRAME_BYTES ? smallReserveBytes : 0),
            maxBytes - frameBytes - smallReserveBytes);
    return budget.tryAcquire(frameBytes + REQUEST_OVERHEAD_BYTES, reserveBytes)
        ? null
        : new ErrorReply(
            ErrorCode.OVERLOADED,
            "the node holds %d bytes of unanswered writes".formatted(budget.getUsedBytes()));
  }

  void releaseRequest(int frameBytes) {
    budget.release(frameBytes + REQUEST_OVERHEAD_BYTES);
  }
}
