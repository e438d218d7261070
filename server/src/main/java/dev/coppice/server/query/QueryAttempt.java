package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.departure.QueryWindow;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.runtime.NodeContext;

/**
 * What the scans of one attempt to answer a query share.
 *
 * @param window counts the departures from the start of the attempt
 * @param ballChangeCount does the same for dropped balls
 * @param roundCount see {@link LocalScanner#getRoundCount}
 */
record QueryAttempt(
    CoordinatorState shared,
    int collectionId,
    long routeVersion,
    SearchRequest message,
    QueryListener listener,
    QueryRegion region,
    long deadlineNanos,
    CellTimeouts timeouts,
    QueryWindow window,
    long ballChangeCount,
    long roundCount) {
  /**
   * The reply goes out at this share of the client's timeout, so that a partial result arrives in
   * time.
   */
  private static final double REPLY_TIME_SHARE = 0.9;

  static QueryAttempt create(
      CoordinatorState shared,
      int collectionId,
      long routeVersion,
      SearchRequest message,
      QueryListener listener,
      long nowNanos) {
    NodeContext context = shared.context();
    ClusterMap map = context.map();
    CollectionSpec collection = map.getCollections().getRecord(collectionId).spec();
    long deadlineNanos =
        nowNanos + (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis()));
    return new QueryAttempt(
        shared,
        collectionId,
        routeVersion,
        message,
        listener,
        QueryRegion.create(collection, message.vector(), message.getOptions().filter()),
        deadlineNanos,
        new CellTimeouts(context, message, deadlineNanos),
        new QueryWindow(context, shared.peerCursors()),
        map.getTree(collectionId).getBallChangeCount(),
        shared.localScanner().getRoundCount());
  }

  /** Returns an attempt that needs only the departures and dropped balls from now on. */
  QueryAttempt createSuccessor() {
    return new QueryAttempt(
        shared,
        collectionId,
        routeVersion,
        message,
        listener,
        region,
        deadlineNanos,
        timeouts,
        window.createNextWindow(),
        getTree().getBallChangeCount(),
        shared.localScanner().getRoundCount());
  }

  RoutingTree getTree() {
    return shared.context().map().getTree(collectionId);
  }

  TreeNode findHomeLeaf() {
    return getTree().resolveLikelyLeaf(region.getHomeVector(), message.likelyLeafId());
  }

  /** Returns the largest value whose square root, as reported to the user, is within the limit. */
  static double computeSquaredRadius(double maxDistance) {
    double squaredRadius = maxDistance * maxDistance;
    while (Double.isFinite(squaredRadius) && Math.sqrt(Math.nextUp(squaredRadius)) <= maxDistance) {
      squaredRadius = Math.nextUp(squaredRadius);
    }
    return squaredRadius;
  }

  /** A dropped ball enlarges other leaves, which a read from before that does not cover. */
  boolean hasDroppedBall(double squaredRadius) {
    RoutingTree tree = getTree();
    return tree.getBallChangeCount() != ballChangeCount
        && region.hasEnlargedLeaves(tree, ballChangeCount, squaredRadius);
  }

  /** {@code queryNanos} is the estimated CPU time of the query's scans so far. */
  ScanRequest createScanRequest(
      String address,
      RequestedCells cells,
      double squaredRadius,
      long queryNanos,
      int demandCount,
      boolean isRetry,
      long nowNanos) {
    int costClass = CostClass.classify(queryNanos, message);
    return new ScanRequest(
        cells.labels(),
        cells.lowerBounds(),
        message.vector(),
        message.k(),
        squaredRadius,
        /* lookbackNanos= */ 0,
        deadlineNanos - nowNanos,
        costClass,
        isRetry ? 0 : demandCount,
        isRetry,
        /* isLeaseForbidden= */ true,
        window.getCursors(address),
        message.options(),
        cells.leafDigests());
  }

  /** The components of a {@link ScanRequest} that have an element for each cell. */
  record RequestedCells(long[] labels, double[] lowerBounds, long[] leafDigests) {}
}
