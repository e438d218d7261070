package dev.coppice.server.query;

import static dev.coppice.protocol.message.Limits.MAX_CELL_WAIT_NANOS;
import static dev.coppice.protocol.message.Limits.MIN_CELL_WAIT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ReplicaSelector;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Decides when a cell that gives one query no answer counts as unavailable. */
final class CellTimeouts {
  /** A coordinator that may be cut off gives up after this time, and leaves the rest to another. */
  private static final long CUT_OFF_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);

  final long timeoutNanos;

  private final NodeContext context;
  private final boolean willRetry;
  private final long queryDeadlineNanos;

  /** A filter can outlast the wait for a cell. A query that accepts a partial result takes that. */
  final boolean awaitsSlowScans;

  /** The earliest deadline of a read that has failed, which later rounds and restarts share. */
  private long outageDeadlineNanos;

  CellTimeouts(NodeContext context, SearchRequest message, long queryDeadlineNanos) {
    this.context = context;
    willRetry = message.willRetry();
    this.queryDeadlineNanos = queryDeadlineNanos;
    awaitsSlowScans = message.getOptions().filter() != null && !message.allowPartial();
    timeoutNanos =
        message.cellTimeoutMillis() <= 0
            ? MAX_CELL_WAIT_NANOS
            : Math.min(MAX_CELL_WAIT_NANOS, MILLISECONDS.toNanos(message.cellTimeoutMillis()));
    outageDeadlineNanos = queryDeadlineNanos;
  }

  /** Returns the time for a read that starts now. */
  long getTimeoutNanos(long nowNanos) {
    return Math.min(timeoutNanos, Math.max(MIN_CELL_WAIT_NANOS, outageDeadlineNanos - nowNanos));
  }

  /** Returns the time for which a scan request that is sent now stays open. */
  long getRequestTimeoutNanos(long nowNanos) {
    return Math.min(
        queryDeadlineNanos - nowNanos, awaitsSlowScans ? Long.MAX_VALUE : MAX_CELL_WAIT_NANOS);
  }

  /**
   * Prolongs a read whose first request is open at a responsive node. That node would have reported
   * a cell that cannot serve, so it is still scanning.
   */
  void extendSlowRead(CellRead read, long nowNanos) {
    if (awaitsSlowScans
        && nowNanos + CUT_OFF_TIMEOUT_NANOS > read.deadlineNanos
        && reachesMajority(read.label, nowNanos)) {
      read.deadlineNanos = Math.min(queryDeadlineNanos, nowNanos + CUT_OFF_TIMEOUT_NANOS);
    }
  }

  /** Shortens the later reads, because the cell of {@code read} is unavailable. */
  void recordOutage(CellRead read) {
    outageDeadlineNanos = Math.min(outageDeadlineNanos, read.deadlineNanos);
  }

  /** Returns whether {@code read} must end, which shortens the reads of later rounds. */
  boolean pollExpiry(CellRead read, long nowNanos) {
    boolean isExpired =
        nowNanos >= read.deadlineNanos
            || (willRetry
                && nowNanos - read.startNanos >= CUT_OFF_TIMEOUT_NANOS
                && !reachesMajority(read.label, nowNanos));
    if (isExpired) {
      recordOutage(read);
    }
    return isExpired;
  }

  /**
   * Returns whether the client has a further attempt, and this node is a voter of the cell whose
   * other active voters have been unresponsive for as long as {@link #pollExpiry} would wait. Other
   * nodes could not tell that from a hot cell whose voters have no time for their handshakes.
   */
  boolean isCutOffVoter(long label, long nowNanos) {
    Placement placement = willRetry ? context.map().getPlacement(label) : null;
    if (placement == null
        || !LongArrayList.wrap(placement.voterNodeIds()).contains(context.nodeId())) {
      return false;
    }
    boolean hasOtherVoter = false;
    for (long nodeId : placement.getActiveVoterNodeIds()) {
      if (nodeId != context.nodeId()) {
        String address = context.map().getAddress(nodeId);
        if (address == null
            || !context.rpc().getPeer(address).isUnresponsiveFor(CUT_OFF_TIMEOUT_NANOS, nowNanos)) {
          return false;
        }
        hasOtherVoter = true;
      }
    }
    // This also pings the voters, whose return nothing else may show.
    return hasOtherVoter && !reachesMajority(label, nowNanos);
  }

  private boolean reachesMajority(long label, long nowNanos) {
    Placement placement = context.map().getPlacement(label);
    long[] voterNodeIds = placement == null ? new long[0] : placement.getActiveVoterNodeIds();
    ReplicaSelector selector = context.caller().getSelector();
    long responsiveCount =
        Arrays.stream(voterNodeIds)
            .filter(nodeId -> selector.findResponsivePeer(nodeId, nowNanos) != null)
            .count();
    return 2 * responsiveCount > voterNodeIds.length;
  }
}
