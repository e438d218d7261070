package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.HandoffChunk;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.function.BooleanSupplier;

/**
 * Stops new log entries while the disk is full or too slow for the WAL or the flushes. Reads are
 * not affected.
 */
final class LogBackpressure {

  private final WriteAheadLog wal;
  private final long maxPendingBytes;
  private final BooleanSupplier isDiskFull;

  LogBackpressure(WriteAheadLog wal, long maxPendingBytes, BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
    this.maxPendingBytes = maxPendingBytes;
    this.wal = wal;
  }

  /**
   * Returns whether a leader must refuse {@code request}, because it leads to a log entry.
   *
   * @param isBufferFull see {@link MemoryUsage#isBufferFull}
   */
  boolean shouldRefuse(Message request, boolean isBufferFull) {
    boolean isLogFull = wal.isStalled() || isBacklogFull();
    return switch (request) {
      case WriteRequest write when write.vectors().length > 0 && isDiskFull.getAsBoolean() -> true;
      case HandoffChunk _ when isDiskFull.getAsBoolean() -> true;
      case WriteRequest _, CellWrite _, HandoffChunk _ -> isLogFull || isBufferFull;
      case QuorumProbe _ -> isLogFull;
      default -> false;
    };
  }

  ErrorReply createError(long groupId) {
    return new ErrorReply(
        ErrorCode.OVERLOADED,
        "the leader of %s cannot store more writes; its disk is full or too slow (pendingBytes=%d)"
            .formatted(Ids.formatGroup(groupId), wal.getPendingBytes()));
  }

  /** Returns whether to ignore {@code message}, which its sender repeats if it is still needed. */
  boolean shouldDrop(RaftMessage message, boolean isBufferFull) {
    return switch (message) {
      // A candidate that cannot persist its term sends nothing until it can.
      case RaftMessage.TimeoutNow _ -> wal.isStalled() || isDiskFull.getAsBoolean();
      case RaftMessage.AppendRequest append ->
          !append.entries().isEmpty() && (isBufferFull || isBacklogFull());
      default -> false;
    };
  }

  private boolean isBacklogFull() {
    return wal.getPendingBytes() > maxPendingBytes;
  }
}
