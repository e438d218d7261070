package dev.coppice.server.query;

import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.server.departure.PeerCursors;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.runtime.NodeContext;

/**
 * What the queries of one event loop share.
 *
 * @param multiCellShare the share of recent queries whose ball has left the home cell
 */
record CoordinatorState(
    NodeContext context,
    LocalScanner localScanner,
    PeerCursors peerCursors,
    PrunedShares prunedShares,
    MovingAverage multiCellShare) {
  private static final double SMOOTHING_QUERY_COUNT = 64;

  CoordinatorState(NodeContext context, LocalScanner localScanner) {
    this(
        context,
        localScanner,
        new PeerCursors(),
        new PrunedShares(),
        new MovingAverage(0, SMOOTHING_QUERY_COUNT));
  }
}
