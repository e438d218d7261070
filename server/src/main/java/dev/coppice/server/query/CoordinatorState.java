package dev.coppice.server.query;

import dev.coppice.server.departure.PeerCursors;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.runtime.NodeContext;

/** What the queries of one event loop share. */
record CoordinatorState(
    NodeContext context,
    LocalScanner localScanner,
    PeerCursors peerCursors,
    PrunedShares prunedShares) {
  CoordinatorState(NodeContext context, LocalScanner localScanner) {
    this(context, localScanner, new PeerCursors(), new PrunedShares());
  }
}
