package dev.coppice.server.query;

import dev.coppice.geometry.LeafSet;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.rpc.PeerState;
import dev.coppice.server.query.scan.LocalScanner;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a query knows of one cell. */
final class CellRead {
  final long label;

  /** No needed point of the cell is nearer than this. */
  double lowerBound;

  /** The leaves that the cell owned in the state that was read. */
  LeafSet leaves = LeafSet.EMPTY;

  /** {@link #leaves} had all leaves of the cell in the coordinator's tree. */
  boolean isComplete;

  /** The scan that returned {@link #leaves}. Scans are numbered from 1. */
  int scanNumber;

  /** The scan that has not returned yet, or 0. Its hedges and retries have the same number. */
  int inFlightScanNumber;

  /** When the cell first turned out to be retired, or 0. */
  long firstRedirectNanos;

  boolean isSynced;
  @Nullable String address;
  @Nullable ErrorReply failure;

  // The attempts of the scan in flight.
  final List<PeerState> triedPeers = new ArrayList<>(0);
  long startNanos;
  long deadlineNanos;
  int openAttemptCount;
  int noReplyCount;
  int refusalCount;
  boolean isRetry;
  LocalScanner.Readiness localReadiness = LocalScanner.Readiness.NOT_READY;

  /** The latest cover has skipped a replica because of its load. */
  boolean hasOverloadedReplica;

  CellRead(long label) {
    this.label = label;
  }
}
