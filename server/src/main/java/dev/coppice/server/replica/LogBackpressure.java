package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.Entry;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.HandoffChunk;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Stops new log entries while the disk is full or too slow for the WAL or the flushes. Reads are
 * not affected.
 */
final class LogBackpressure {

  private final WriteAheadLog wal;
  private final long maxPendingBytes;
  private final BooleanSupplier isDiskFull;
  private final BooleanSupplier hasReserveSpace;

  LogBackpressure(
      WriteAheadLog wal,
      long maxPendingBytes,
      BooleanSupplier isDiskFull,
      BooleanSupplier hasReserveSpace) {
    this.hasReserveSpace = hasReserveSpace;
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

  /**
   * Returns whether to ignore {@code message}, which its sender repeats if it is still needed.
   *
   * @param matchesLog false for an append after a dropped one, whose rejection would make the
   *     leader resend both at once
   */
  boolean shouldDrop(
      RaftMessage message, boolean isBufferFull, Predicate<RaftMessage.AppendRequest> matchesLog) {
    return switch (message) {
      // A candidate that cannot persist its term sends nothing until it can.
      case RaftMessage.TimeoutNow _ -> wal.isStalled() || isDiskFull.getAsBoolean();
      case RaftMessage.AppendRequest append ->
          !append.entries().isEmpty()
              && (isBacklogFull()
                  || (isBufferFull && (mustAwaitFlush(append) || !matchesLog.test(append))));
      default -> false;
    };
  }

  /**
   * A new leader serves no reads until it has committed an empty entry, and with it the uncommitted
   * entries of earlier terms. A full disk allows no flush, so these may exceed the buffer's limit.
   */
  private boolean mustAwaitFlush(RaftMessage.AppendRequest append) {
    boolean hasCommand = false;
    for (Entry entry : append.entries()) {
      if (entry.command().length > 0) {
        if (entry.term() == append.term() || entry.index() <= append.commitIndex()) {
          return true;
        }
        hasCommand = true;
      }
    }
    return hasCommand && !(isDiskFull.getAsBoolean() && hasReserveSpace.getAsBoolean());
  }

  private boolean isBacklogFull() {
    return wal.getPendingBytes() > maxPendingBytes;
  }
}
