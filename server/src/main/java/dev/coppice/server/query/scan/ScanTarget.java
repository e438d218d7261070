package dev.coppice.server.query.scan;

import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.server.cell.CellLoad;
import org.jspecify.annotations.Nullable;

/**
 * A local replica of a cell, as one event loop may scan it. Scans of equal targets share passes.
 */
interface ScanTarget {
  /**
   * Returns a state that is at least as new as at any earlier confirmation, or null if the replica
   * can no longer be read.
   */
  @Nullable CellView acquireView();

  CellLoad getLoad();

  /** Returns an index that every later view has applied. */
  long getAppliedIndex();

  /** Returns whether the replica can no longer be read. That is permanent. */
  boolean isClosed();

  /** Returns the outcome of a scan for which {@link #acquireView} has returned null. */
  ClientMessage createReadFailure();

  /** Passes a scan to {@code scheduler}. */
  default void enqueueScan(ScanScheduler scheduler, QueuedScan scan) {
    scheduler.add(this, scan);
  }
}
