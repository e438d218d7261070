package dev.coppice.server.query.scan;

import dev.coppice.payload.Condition;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas on the coordinator's own node. */
public interface LocalScanner {
  /** What a scan of a local replica would wait for. */
  enum Readiness {
    /** For a confirmation and its queue. A first attempt is redirected if the former stalls. */
    READY,
    /** For the owner thread, which may hold it for any time. */
    UNPUBLISHED,
    /** The replica is absent, is being copied or lags. */
    NOT_READY
  }

  Readiness getReadiness(long label);

  /** See {@link ScanConfirmer#getRoundCount}. */
  long getRoundCount();

  /** Returns about the mean size of a cell's payloads, or 0 without a local copy of the cell. */
  long estimatePayloadBytes(long label);

  /** Counts queries that were refused before their home scan, so that the planner sees them. */
  void recordDemand(long label, int demandCount);

  /**
   * Starts scans and returns what cancels them. {@code onReply} never runs within this method.
   *
   * @param provisionalReply null if only a confirmed reply may reach {@code onReply}
   * @param earlierRoundCount an earlier {@link #getRoundCount}, if the scans need only reflect the
   *     writes from before that call, or else {@link ScanConfirmer#NEW_ROUND}
   */
  Runnable startScan(
      ScanRequest message,
      @Nullable ProvisionalReply provisionalReply,
      long earlierRoundCount,
      Consumer<Message> onReply);

  /**
   * Serves a coordinator's request. The filter in one from another node is a copy, and is charged.
   */
  default void serveScan(ScanRequest message, Request request, MemoryBudget budget) {
    Condition filter = request.isLocal() ? null : message.getOptions().filter();
    if (filter == null) {
      startScan(message, null, ScanConfirmer.NEW_ROUND, request::reply);
      return;
    }
    long byteCount = filter.estimateBytes();
    if (!budget.tryAcquire(byteCount)) {
      request.replyError(ErrorCode.OVERLOADED, "other searches hold the node's memory for filters");
      return;
    }
    startScan(
        message,
        null,
        ScanConfirmer.NEW_ROUND,
        reply -> {
          budget.release(byteCount);
          request.reply(reply);
        });
  }
}
