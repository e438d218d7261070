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

/** Bounds the backlog of a WAL whose disk is full or too slow. Reads are not affected. */
final class LogBackpressure {

  private final WriteAheadLog wal;
  private final long maxPendingBytes;

  LogBackpressure(WriteAheadLog wal, long maxPendingBytes) {
    this.maxPendingBytes = maxPendingBytes;
    this.wal = wal;
  }

  /** Returns whether a leader must refuse {@code request}, because it leads to a log entry. */
  boolean shouldRefuse(Message request) {
    return (wal.isStalled() || isBacklogFull())
        && (request instanceof WriteRequest
            || request instanceof CellWrite
            || request instanceof QuorumProbe
            || request instanceof HandoffChunk);
  }

  ErrorReply createError(long groupId) {
    return new ErrorReply(
        ErrorCode.OVERLOADED,
        "the leader of %s cannot write its log; its disk is full or too slow (pendingBytes=%d)"
            .formatted(Ids.formatGroup(groupId), wal.getPendingBytes()));
  }

  /** Returns whether to ignore {@code message}, which its sender repeats if it is still needed. */
  boolean shouldDrop(RaftMessage message) {
    return switch (message) {
      // A candidate that cannot persist its term is silent until it can.
      case RaftMessage.TimeoutNow _ -> wal.isStalled();
      case RaftMessage.AppendRequest append -> !append.entries().isEmpty() && isBacklogFull();
      default -> false;
    };
  }

  private boolean isBacklogFull() {
    return wal.getPendingBytes() > maxPendingBytes;
  }
}
