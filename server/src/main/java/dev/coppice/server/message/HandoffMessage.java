package dev.coppice.server.message;

import dev.coppice.geometry.partition.BallOverlap;
import dev.coppice.geometry.partition.PointSample;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.geometry.partition.RebuildPlan;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** The transfer of leaves between cells, and the samples from which it is planned. */
public sealed interface HandoffMessage extends NodeMessage {
  /** Starts one attempt to copy a handoff's points, and discards those of earlier attempts. */
  record HandoffStage(long groupId, HandoffAttempt attempt)
      implements HandoffMessage, LeaderRequest {}

  /** Adds chunk number {@code chunkIndex} to the staged points. */
  record HandoffChunk(long groupId, HandoffAttempt attempt, int chunkIndex, PointChanges changes)
      implements HandoffMessage, LeaderRequest {}

  /** Makes the recipient the owner, provided that it has staged {@code chunkCount} chunks. */
  record HandoffActivate(
      long groupId,
      HandoffAttempt attempt,
      int chunkCount,
      LeafTransfer transfer,
      DepartureHistory departures,
      boolean isReadOnly)
      implements HandoffMessage, LeaderRequest {}

  /** Tells the recipient that no replica of the donor serves the leaves, so it may take writes. */
  record HandoffRelease(long groupId, HandoffAttempt attempt)
      implements HandoffMessage, LeaderRequest {}

  /** Asks the donor whether a handoff is still open; the answer is accepted or refused. */
  record HandoffInquiry(long groupId, long handoffId) implements HandoffMessage, LeaderRequest {}

  /**
   * Asks any replica of a donor or recipient whether it is ready for the seal.
   *
   * @param minChunkCount the chunks that a recipient must have staged
   */
  record HandoffReadiness(long label, int minChunkCount) implements HandoffMessage {}

  /** The reply to each handoff request. */
  record HandoffReply(HandoffStatus status) implements HandoffMessage {}

  /** The state of a handoff after a request. */
  enum HandoffStatus {
    ACCEPTED,
    REFUSED,
    ACTIVATED
  }

  /** Asks a cell whether it would accept a {@link HandoffStage} now. */
  @Added
  record HandoffOffer(long groupId) implements HandoffMessage, LeaderRequest {}

  /** Asks a cell for samples with these shares of its points. */
  @Added
  record PointSampleRequest(long groupId, double pointRate, double queryRate)
      implements HandoffMessage, LeaderRequest {}

  /** The reply to a {@link PointSampleRequest}. */
  @Added
  record PointSampleReply(PointSample sample) implements HandoffMessage {}

  /**
   * Asks the owner of the tree's last leaf to make {@code plan} the successor of the root.
   *
   * @param lastImportId that of an import which has ended, or 0; a later one prevents the start
   */
  @Added
  record StartRebuild(long groupId, RebuildPlan plan, long lastImportId)
      implements HandoffMessage, LeaderRequest {}

  /**
   * Asks a cell to hand over the parts of its leaves that the collector needs to drop unused balls.
   * A busy cell ignores it; the reply is the same.
   */
  record OverlapTransferRequest(long groupId, List<BallOverlap> overlaps, long collectorLabel)
      implements HandoffMessage, LeaderRequest {}

  /** Only release 0.6.0 sends it, and leaders refuse it. */
  record SubtreeSampleRequest(long groupId, long subtreeId)
      implements HandoffMessage, LeaderRequest {}

  /** Only release 0.6.0 sends it. */
  record SubtreeSampleReply(PointSample sample) implements HandoffMessage {}

  /** Only release 0.6.0 sends it, and leaders refuse it. */
  record SubtreeTransferRequest(long groupId, long subtreeId, long collectorLabel)
      implements HandoffMessage, LeaderRequest {}

  /** Only release 0.6.0 sends it, and leaders refuse it. */
  record QuerySampleUpdate(long groupId, List<QueryBall> queries)
      implements HandoffMessage, LeaderRequest {}
}
