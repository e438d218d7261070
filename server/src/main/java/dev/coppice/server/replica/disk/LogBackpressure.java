package dev.coppice.server.replica.disk;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.HandoffMessage.HandoffChunk;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops new log entries while the disk is full or too slow for the WAL or the flushes. Reads are
 * not affected.
 */
public final class LogBackpressure {
  /** The replica that a message is for, and its node. */
  public interface ReplicaState {
    /** See {@link MemoryUsage#isBufferFull}. */
    boolean isBufferFull();

    /** See {@link LogTruncator#isUrgent}. */
    boolean isTruncationUrgent();

    /** See {@link ReserveMonitor#getRestriction}. */
    WriteRestriction getNodeRestriction();

    /** See {@link ReserveMonitor#canAppendInsertions}. */
    boolean canAppendInsertions();

    /** See {@link ReserveMonitor#canStartDeletes}. */
    boolean canStartDeletes();

    /** See {@link ReserveMonitor#canAppendDeletes}. */
    boolean canAppendDeletes();

    /** See {@link VoterMonitor#isRestricted}. */
    boolean isGroupRestricted(WriteRestriction restriction);

    boolean isActiveVoter();

    /** See {@link StateMachine#hasInsertions}. */
    boolean hasInsertions(byte[] command);

    /**
     * Returns false for an append after a dropped one, whose rejection would make the leader resend
     * both at once.
     */
    boolean matchesLog(RaftMessage.AppendRequest append);
  }

  private final WriteAheadLog wal;
  private final long maxPendingBytes;
  private final BooleanSupplier isDiskFull;

  public LogBackpressure(WriteAheadLog wal, long maxPendingBytes, BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
    this.maxPendingBytes = maxPendingBytes;
    this.wal = wal;
  }

  /** Returns whether a leader must refuse {@code request}, because it leads to a log entry. */
  public boolean shouldRefuse(Message request, ReplicaState replica) {
    boolean isLogFull = wal.isStalled() || isBacklogFull();
    boolean mustWait =
        isLogFull
            || replica.isTruncationUrgent()
            || (isDiskFull.getAsBoolean() ? !replica.canStartDeletes() : replica.isBufferFull());
    return switch (request) {
      case WriteRequest write -> mustWait || (!write.isDelete() && isDiskFull.getAsBoolean());
      case HandoffChunk _ ->
          mustWait
              || isDiskFull.getAsBoolean()
              || replica.isGroupRestricted(WriteRestriction.UPSERTS);
      case CellWrite write ->
          mustWait || (!write.changes().insertions().isEmpty() && refusesInsertions(replica));
      case QuorumProbe _ -> isLogFull;
      default -> false;
    };
  }

  private static boolean refusesInsertions(ReplicaState replica) {
    return replica.getNodeRestriction().includes(WriteRestriction.INSERTIONS)
        || replica.isGroupRestricted(WriteRestriction.INSERTIONS);
  }

  public ErrorReply createError(long groupId) {
    return new ErrorReply(
        ErrorCode.OVERLOADED,
        "the leader of %s cannot store more writes; its disk is full or too slow (pendingBytes=%d)"
            .formatted(Ids.formatGroup(groupId), wal.getPendingBytes()));
  }

  /** Returns whether to ignore {@code message}, which its sender repeats if it is still needed. */
  public boolean shouldDrop(RaftMessage message, @Nullable ReplicaState replica) {
    return switch (message) {
      // A candidate that cannot persist its term sends nothing until it can.
      case RaftMessage.TimeoutNow _ -> wal.isStalled() || isDiskFull.getAsBoolean();
      case RaftMessage.AppendRequest append ->
          !append.entries().isEmpty()
              && (isBacklogFull() || (replica != null && mustAwaitFlush(append, replica)));
      default -> false;
    };
  }

  /** Returns whether a follower has room for any entries. */
  public boolean canAppend(ReplicaState replica) {
    return !isBacklogFull() && !lacksRoom(replica);
  }

  private static boolean lacksRoom(ReplicaState replica) {
    return replica.isBufferFull()
        || replica.isTruncationUrgent()
        || replica.getNodeRestriction() != WriteRestriction.NONE;
  }

  private boolean mustAwaitFlush(RaftMessage.AppendRequest append, ReplicaState replica) {
    return lacksRoom(replica)
        && (!replica.matchesLog(append)
            || !append.entries().stream()
                .allMatch(entry -> canAppendWithoutFlush(entry.command(), replica)));
  }

  /**
   * A full disk allows no flush, and a dropped entry blocks every later delete, election and
   * membership change. So an active voter spends its reserve on the insertions in its leader's log.
   */
  private boolean canAppendWithoutFlush(byte[] command, ReplicaState replica) {
    if (command.length == 0) {
      return true;
    }
    if (!isDiskFull.getAsBoolean() || replica.isTruncationUrgent() || !replica.canAppendDeletes()) {
      return false;
    }
    return replica.isActiveVoter()
        ? replica.canAppendInsertions() || !replica.hasInsertions(command)
        : !replica.getNodeRestriction().includes(WriteRestriction.INSERTIONS)
            && !replica.hasInsertions(command);
  }

  private boolean isBacklogFull() {
    return wal.getPendingBytes() > maxPendingBytes;
  }
}
