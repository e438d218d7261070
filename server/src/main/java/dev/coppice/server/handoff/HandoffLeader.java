package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BallOverlap;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.SplitPlan;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.Activate;
import dev.coppice.server.cell.CellCommand.Discard;
import dev.coppice.server.cell.CellCommand.Reshape;
import dev.coppice.server.cell.CellCommand.Stage;
import dev.coppice.server.cell.CellCommand.StageChunk;
import dev.coppice.server.cell.CellLeader;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.cell.OutgoingHandoff;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.HandoffMessage.HandoffChunk;
import dev.coppice.server.message.HandoffMessage.HandoffInquiry;
import dev.coppice.server.message.HandoffMessage.HandoffOffer;
import dev.coppice.server.message.HandoffMessage.HandoffRelease;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStage;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.HandoffMessage.OverlapTransferRequest;
import dev.coppice.server.message.HandoffMessage.PointSampleReply;
import dev.coppice.server.message.HandoffMessage.PointSampleRequest;
import dev.coppice.server.message.HandoffMessage.QuerySampleUpdate;
import dev.coppice.server.message.HandoffMessage.StartRebuild;
import dev.coppice.server.message.HandoffMessage.SubtreeSampleRequest;
import dev.coppice.server.message.HandoffMessage.SubtreeTransferRequest;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a cell's leader role that starts, drives and receives handoffs. */
public final class HandoffLeader implements CellLeader.Operations {

  private static final long INQUIRY_DELAY_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final Replica replica;
  private final Cell cell;
  private final Runnable onOperationEnded;
  private final OperationStarter starter;
  private @Nullable DonorDriver driver;

  private long lastStagingNanos;
  private boolean isInquiring;
  private boolean isClosed;

  public HandoffLeader(NodeContext context, Replica replica, Runnable onOperationEnded) {
    this.context = context;
    this.replica = replica;
    this.cell = (Cell) replica.getMachine();
    this.onOperationEnded = onOperationEnded;
    starter = new OperationStarter(context, replica, cell, () -> isClosed, this::onStartEnded);
    lastStagingNanos = context.nanoTime();
    // An earlier leader's copy cannot be continued, because its log tail was in its memory.
    OutgoingHandoff inherited = cell.getOutgoing();
    if (inherited != null) {
      driver = new DonorDriver(context, replica, inherited, this::onHandoffEnded);
      context.scheduler().defer(driver::resumeHandoff);
    }
  }

  @Override
  public boolean isBusy() {
    return starter.isBusy() || driver != null || cell.hasUnfinishedWork();
  }

  @Override
  public long getUnsplittablePointCount() {
    return starter.getUnsplittablePointCount();
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case HandoffStage stage
          when (cell.isImportFilling() || starter.isPlanningDrain())
              && cell.getIncoming() == null
              && cell.getRegions().leafIds().length > 0 ->
          request.reply(new HandoffReply(cell.rejectAttempt(stage.attempt())));
      case HandoffStage stage -> proposeStaging(new Stage(stage.attempt()), request);
      case HandoffOffer _ -> {
        boolean isAccepted = !starter.isPlanningDrain() && starter.getQueue().tryReserve();
        request.reply(
            new HandoffReply(isAccepted ? HandoffStatus.ACCEPTED : HandoffStatus.REFUSED));
      }
      case HandoffChunk chunk ->
          proposeStaging(
              new StageChunk(chunk.attempt(), chunk.chunkIndex(), chunk.changes()), request);
      case HandoffActivate activate -> proposeActivation(activate, request);
      case HandoffRelease release -> endIncoming(release.attempt(), request::reply);
      case HandoffInquiry inquiry -> replica.read(request, () -> answerInquiry(inquiry, request));
      case PartitionRequest partition -> proposePartition(partition, request);
      case PointSampleRequest sample ->
          new CellSampler(context, cell)
              .samplePoints(
                  sample,
                  result ->
                      request.reply(
                          result
                              .<Message>map(PointSampleReply::new)
                              .orElse(new HandoffReply(HandoffStatus.REFUSED))));
      case StartRebuild start when !isBusy() ->
          starter.startRebuild(start.plan(), start.lastImportId(), request::reply);
      case StartRebuild _, SubtreeSampleRequest _, SubtreeTransferRequest _, QuerySampleUpdate _ ->
          request.reply(new HandoffReply(HandoffStatus.REFUSED));
      case OverlapTransferRequest transfer ->
          startTransfer(request, transfer.collectorLabel(), planTransfer(transfer));
      case OperationOrder order -> {
        if (!isBusy()) {

          starter.start(order.operation());
        }
      }
      default ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT,
              "a cell does not handle " + request.getMessage().getClass().getSimpleName());
    }
  }

  @Override
  public void tick() {
    Cell.IncomingHandoff incoming = cell.getIncoming();
    if (incoming != null
        && !isInquiring
        && context.nanoTime() - lastStagingNanos > INQUIRY_DELAY_NANOS) {
      queryAttemptState(incoming.attempt());
    }
    if (cell.isAbandoned() && !isBusy()) {
      starter.startRetirement();
    }
    continueRebuild();
  }

  private void continueRebuild() {
    if (!isClosed && !isBusy()) {
      starter.continueRebuild();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    cell.setProposalListener(_ -> {});
    if (driver != null) {
      driver.stop();
    }
  }

  private SplitPlan planTransfer(OverlapTransferRequest transfer) {
    CellRegions regions = cell.getRegions();
    return BallOverlap.planTransfer(
        transfer.overlaps(), regions.pathNodes(), cell.getLabel(), regions.nextNodeId());
  }

  private void startTransfer(Request request, long collectorLabel, SplitPlan plan) {
    if (!isBusy()) {

      starter.startTransfer(plan, collectorLabel);
    }
    request.reply(new OkReply());
  }

  private void proposeStaging(CellCommand command, Request request) {
    lastStagingNanos = context.nanoTime();
    replica.propose(command.encode(), request::reply);
  }

  private void proposeActivation(HandoffActivate activate, Request request) {
    lastStagingNanos = context.nanoTime();
    replica.propose(
        new Activate(
                activate.attempt(),
                activate.chunkCount(),
                activate.transfer(),
                activate.departures(),
                activate.isReadOnly())
            .encode(),
        reply -> {
          request.reply(reply);
          onOperationEnded.run();
        });
  }

  private void endIncoming(HandoffAttempt attempt, Consumer<Message> onReply) {
    Cell.IncomingHandoff incoming = cell.getIncoming();
    boolean isMerge =
        incoming != null
            && incoming.isActivated()
            && incoming.readOnlyLeafIds().length < cell.getRegions().leafIds().length;
    replica.propose(
        new Discard(attempt).encode(),
        reply -> {
          onReply.accept(reply);
          starter.getQueue().endReservation();
          if (!isClosed && isMerge) {
            collapseSubtrees();
          }
          continueRebuild();
          onOperationEnded.run();
        });
  }

  /** Collapses each subtree that a merge has made wholly owned, which keeps the tree bounded. */
  private void collapseSubtrees() {
    CellRegions regions = cell.getRegions();
    List<TreeNode> nodes = LeafCollector.planCollapse(context, cell);
    if (!nodes.isEmpty()) {
      context.counters().increment(Counter.SUBTREES_REBUILT);
      replica.propose(new Reshape(regions.epoch(), nodes, List.of()).encode(), _ -> {});
    }
  }

  private void proposePartition(PartitionRequest partition, Request request) {
    CellRegions regions = cell.getRegions();
    if (!regions.ownsLeaf(TreeNode.ROOT_ID)) {
      request.reply(new OkReply());
      return;
    }
    BulkPlan plan =
        new BulkPlan(partition.nodes(), partition.leafGroups())
            .rebase(regions.pathNodes().getFirst(), cell.getLabel(), regions.nextNodeId());
    replica.propose(
        new Reshape(regions.epoch(), plan.nodes(), plan.leafGroups()).encode(),
        reply -> {
          request.reply(reply instanceof ErrorReply ? reply : new OkReply());
          onOperationEnded.run();
        });
  }

  private void answerInquiry(HandoffInquiry inquiry, Request request) {
    OutgoingHandoff outgoing = ((Cell) replica.getMachine()).getOutgoing();
    boolean isOpen = outgoing != null && outgoing.handoffId() == inquiry.handoffId();
    request.reply(new HandoffReply(isOpen ? HandoffStatus.ACCEPTED : HandoffStatus.REFUSED));
  }

  /**
   * Asks an unresponsive donor whether the handoff is open. A donor finishes only after the
   * activation, and once its seal is committed. A handoff that is closed there was therefore
   * aborted if it is still staged here, and may take writes if it is activated.
   */
  private void queryAttemptState(HandoffAttempt attempt) {
    isInquiring = true;
    context
        .caller()
        .callLeader(
            attempt.donorLabel(),
            () -> new HandoffInquiry(attempt.donorLabel(), attempt.handoffId()),
            context.nanoTime() + INQUIRY_DELAY_NANOS,
            outcome -> {
              isInquiring = false;
              lastStagingNanos = context.nanoTime();
              boolean isClosedAtDonor =
                  outcome.reply() instanceof RedirectReply
                      || DonorDriver.hasStatus(outcome.reply(), HandoffStatus.REFUSED);
              if (isClosedAtDonor && !isClosed) {
                endIncoming(attempt, _ -> {});
              }
            });
  }

  private void onStartEnded() {
    OutgoingHandoff outgoing = cell.getOutgoing();
    if (outgoing != null && driver == null && !isClosed) {
      context.counters().increment(Counter.HANDOFFS_BEGUN);
      driver = new DonorDriver(context, replica, outgoing, this::onHandoffEnded);
      driver.start();
    } else {
      continueOperation();
    }
  }

  private void onHandoffEnded() {
    driver = null;
    continueOperation();
  }

  private void continueOperation() {
    if (isClosed || !starter.startQueuedHandoff()) {
      continueRebuild();
      onOperationEnded.run();
    }
  }
}
