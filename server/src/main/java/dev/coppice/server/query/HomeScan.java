package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.OwnerVisitor;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.query.QueryAttempt.RequestedCells;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.ProvisionalReply;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first scan of a query, on a local replica of its home cell. Most queries need no other, and
 * end here. For the rest, and after anything unusual, a {@link QueryExecution} takes the reply
 * over.
 */
final class HomeScan implements Consumer<Message>, OwnerVisitor {
  private static final double[] LOWER_BOUNDS = {0};

  /**
   * From this share of queries with further cells on, the probes that they save outweigh the round
   * trip that the others then make after their scan instead of during it.
   */
  private static final double MIN_MULTI_CELL_SHARE = 1.0 / 3;

  final QueryAttempt attempt;
  final TreeNode leaf;
  final LeafSet expectedLeaves;
  final int demandCount;
  final ProvisionalReply provisionalReply;
  final long startNanos;

  /**
   * The other cells that the ball of the reply meets, if they have been listed and there are any.
   */
  private @Nullable List<CellCandidate> otherCells;

  private HomeScan(
      QueryAttempt attempt,
      TreeNode leaf,
      int demandCount,
      ProvisionalReply provisionalReply,
      long startNanos) {
    this.attempt = attempt;
    this.leaf = leaf;
    this.demandCount = demandCount;
    this.provisionalReply = provisionalReply;
    this.startNanos = startNanos;
    expectedLeaves = attempt.getTree().getOwnedLeaves(leaf.owner());
  }

  /** Starts the scans of {@code attempt}, on whichever node has its home cell. */
  static void start(
      QueryAttempt attempt, int demandCount, ProvisionalReply provisionalReply, long nowNanos) {
    TreeNode leaf = attempt.findHomeLeaf();
    if (attempt.shared().localScanner().getReadiness(leaf.owner()) == LocalScanner.Readiness.READY
        && !attempt.timeouts().isCutOffVoter(leaf.owner(), nowNanos)) {
      new HomeScan(attempt, leaf, demandCount, provisionalReply, nowNanos).startScan();
    } else {
      new QueryExecution(attempt, leaf, demandCount).scanHomeCell(nowNanos);
    }
  }

  private void startScan() {
    SearchRequest message = attempt.message();
    provisionalReply.setExpectsFurtherCells(
        attempt.shared().multiCellShare().getMean() >= MIN_MULTI_CELL_SHARE);
    var _ =
        attempt
            .shared()
            .localScanner()
            .startScan(
                attempt.createScanRequest(
                    requireNonNull(attempt.shared().context().rpc().getLocalAddress()),
                    new RequestedCells(
                        new long[] {leaf.owner()},
                        LOWER_BOUNDS,
                        new long[] {expectedLeaves.getDigest()}),
                    QueryAttempt.computeSquaredRadius(message.maxDistance()),
                    CostClass.estimateFirstScanNanos(message.k()),
                    demandCount,
                    /* isRetry= */ false,
                    startNanos),
                provisionalReply,
                ScanConfirmer.NEW_ROUND,
                this);
  }

  @Override
  public void accept(Message reply) {
    if (!(reply instanceof ScanReply scan)
        || scan.matchingCellIndexes().length == 0
        || !scan.departures().isEmpty()
        || attempt.message().getOptions().payloadSelection() != null) {
      QueryExecution.continueQuery(this, reply, null);
      return;
    }
    attempt.region().findOwners(attempt.getTree(), getSquaredRadius(scan), leaf.id(), this);
    attempt.shared().multiCellShare().addSample(otherCells == null ? 0 : 1, 1);
    if (otherCells != null) {
      QueryExecution.continueQuery(this, scan, otherCells);
    } else if (provisionalReply.isPending()) {
      provisionalReply.setListener(() -> finishQuery(scan));
    } else {
      finishQuery(scan);
    }
  }

  @Override
  public LeafSet getSkippedLeaves(long label) {
    return label == leaf.owner() ? expectedLeaves : LeafSet.EMPTY;
  }

  @Override
  public void visit(long label, double lowerBound) {
    if (otherCells == null) {
      otherCells = new ArrayList<>();
    }
    otherCells.add(new CellCandidate(label, lowerBound, otherCells.size()));
  }

  private double getSquaredRadius(ScanReply scan) {
    int k = attempt.message().k();
    return scan.ids().length == k
        ? scan.squaredDistances()[k - 1]
        : QueryAttempt.computeSquaredRadius(attempt.message().maxDistance());
  }

  private void finishQuery(ScanReply scan) {
    if (provisionalReply.isOutdated() || attempt.hasDroppedBall(getSquaredRadius(scan))) {
      QueryExecution.repeatQuery(this);
      return;
    }
    ClusterMap map = attempt.shared().context().map();
    Admission.Feedback feedback =
        attempt
            .listener()
            .createFeedback(
                CostClass.estimateFirstScanNanos(attempt.message().k()),
                scan.delayNanos(),
                /* isRefused= */ false);
    attempt
        .listener()
        .onReply(
            new SearchReply(
                scan.ids(),
                scan.squaredDistances(),
                /* missingCells= */ LongArrays.EMPTY_ARRAY,
                /* exactWithinDistance= */ Double.POSITIVE_INFINITY,
                /* cellsVisited= */ 1,
                /* nodesVisited= */ 1,
                scan.vectorsScanned(),
                map.getVersion(),
                leaf.owner(),
                map.getCopiesVersion(leaf.owner()),
                feedback.pauseMicros(),
                feedback.congestion(),
                feedback.isOverloaded(),
                feedback.costClass(),
                scan.payloads(),
                scan.profiles(),
                /* isCellLimitReached= */ false));
  }
}
