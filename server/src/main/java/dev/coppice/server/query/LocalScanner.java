package dev.coppice.server.query;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import java.util.function.Consumer;

/** The replicas on the coordinator's own node. */
public interface LocalScanner {
  /** What a scan of a local replica would wait for. */
  enum Readiness {
    /** Only for its queue, so it needs no timeout and no hedge. */
    LEASED,
    /** For a ReadIndex round. */
    NEEDS_BARRIER,
    /** The replica is absent, is being copied or lags. */
    NOT_READY
  }

  Readiness getReadiness(long label, long nowNanos);

  /** Counts queries that were refused before their home scan, so that the planner sees them. */
  void recordDemand(long label, int demandCount);

  /** Starts scans and returns what cancels them. {@code onReply} never runs within this method. */
  Runnable startScan(ScanRequest message, Consumer<Message> onReply);
}
