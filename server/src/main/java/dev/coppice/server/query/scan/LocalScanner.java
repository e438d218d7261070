package dev.coppice.server.query.scan;

import dev.coppice.protocol.message.Message;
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
}
