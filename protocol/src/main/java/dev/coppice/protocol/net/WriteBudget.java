package dev.coppice.protocol.net;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the write requests that a node has decoded and not answered, wherever they
 * wait. Thread-safe.
 */
final class WriteBudget {
  /** The objects that a request takes apart from its frame's content. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final int SMALL_FRAME_BYTES = 64 << 10;

  /** The budget holds this many requests of {@code maxRequestBytes}. */
  private static final int MAX_REQUEST_COUNT = 3;

  private final long maxRequestBytes;
  private final MemoryBudget budget;

  WriteBudget(NodeMemory memory) {
    maxRequestBytes = memory.getHeapBytes() / 16;
    budget = memory.openAccount(NodeMemory.Priority.REQUEST, MAX_REQUEST_COUNT * maxRequestBytes);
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
    long reserveBytes =
        (isRelayed ? MAX_REQUEST_COUNT * maxRequestBytes / 2 : 0)
            + (frameBytes > SMALL_FRAME_BYTES ? maxRequestBytes / 4 : 0);
    return budget.tryAcquire(frameBytes + REQUEST_OVERHEAD_BYTES, reserveBytes)
        ? null
        : new ErrorReply(
            ErrorCode.OVERLOADED,
            "the node has no memory for the write, and holds %d bytes of unanswered writes"
                .formatted(budget.getUsedBytes()));
  }

  void releaseRequest(int frameBytes) {
    budget.release(frameBytes + REQUEST_OVERHEAD_BYTES);
  }
}
