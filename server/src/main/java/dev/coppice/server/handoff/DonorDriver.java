package dev.coppice.server.handoff;

import static dev.coppice.protocol.runtime.Invariants.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellCommand.Abort;
import dev.coppice.server.cell.CellCommand.Finish;
import dev.coppice.server.cell.CellCommand.Freeze;
import dev.coppice.server.cell.CellCommand.Seal;
import dev.coppice.server.cell.MovingPoints;
import dev.coppice.server.cell.OutgoingHandoff;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffActivate;
import dev.coppice.server.message.HandoffMessage.HandoffChunk;
import dev.coppice.server.message.HandoffMessage.HandoffRelease;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStage;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.ReplicationMessage.CreateGroup;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one handoff on the donor's leader: stage, copy the points, warm up, copy the changes made
 * meanwhile, freeze, copy the last changes, activate, seal, release, finish. Scans never wait: the
 * donor answers them until the seal, and the recipient from the activation on.
 *
 * <p>Before the freeze any failure aborts the handoff. After it the driver retries for as long as
 * it leads, and a later leader copies the frozen points again.
 */
final class DonorDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(DonorDriver.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private static final long WARM_UP_POLL_NANOS = MILLISECONDS.toNanos(40);

  /** A copy that takes longer, or falls further behind, is abandoned. */
  private static final long MAX_COPY_NANOS = MINUTES.toNanos(5);

  private static final int MAX_TAIL_CHUNK_COUNT = 1024;
  private static final int MAX_PENDING_CHUNK_COUNT = 16;

  /** The recipient's replicas apply a chunk on their event loops, in about 2 ms for this size. */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /** One chunk per interval takes about a tenth of a core on each voter of the recipient. */
  private static final long PACED_CHUNK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The interval shrinks so that a copy of the whole donor would take at most this long. */
  private static final long MAX_PACED_COPY_NANOS = SECONDS.toNanos(4);

  /** The chunks by which a ready replica of the recipient may lag. */
  private static final int MAX_READY_LAG_CHUNK_COUNT = 3;

  private final NodeContext context;
  private final Replica replica;
  private final Cell cell;
  private final OutgoingHandoff handoff;
  private final HandoffAttempt attempt;
  private final long recipientLabel;
  private final Runnable onEnded;
  private final int chunkBytes;
  private final int maxChangeCount;
  private final long startNanos;

  /** The changes to moving leaves since the snapshot, in chunks, oldest first. */
  private final Deque<PointChanges> tail = new ArrayDeque<>();

  private final RequestPipeline pipeline =
      new RequestPipeline(this::callRecipient, this::handleFinalReply);
  private @Nullable PointStream stream;

  /** Null for a frozen handoff of an earlier leader, whose leaves are read-only until it ends. */
  private @Nullable HandoffWarmUp warmUp;

  /** The value of the node's departure counter before {@code Stage} was sent. */
  private long stageDepartureValue;

  private int chunkCount;

  /** The size of the payloads in the last chunk of the tail. */
  private long tailPayloadBytes;

  private long copyEndNanos;
  private long freezeStartNanos;
  private boolean isFreezeProposed;
  private boolean isFrozen;
  private boolean isStopped;

  DonorDriver(NodeContext context, Replica replica, OutgoingHandoff handoff, Runnable onEnded) {
    this.context = context;
    this.replica = replica;
    this.cell = (Cell) replica.getMachine();
    this.handoff = handoff;
    this.onEnded = onEnded;
    attempt = new HandoffAttempt(cell.getLabel(), handoff.handoffId(), replica.getTerm());
    recipientLabel = handoff.recipient().groupId();
    chunkBytes = Math.min(MAX_CHUNK_BYTES, context.tuning().chunkBytes());
    maxChangeCount = PointChanges.getMaxCount(chunkBytes, cell.getCollection().dimension());
    startNanos = context.nanoTime();
    copyEndNanos = startNanos;
    freezeStartNanos = startNanos;
  }

  static boolean hasStatus(Message reply, HandoffStatus status) {
    return reply instanceof HandoffReply handoffReply && handoffReply.status() == status;
  }

  /** Runs a handoff that this leader began. */
  void start() {
    if (handoff.recipient().version() == 1) {
      for (long nodeId : handoff.recipient().voterNodeIds()) {
        context.sendToNode(nodeId, new CreateGroup(handoff.recipient()));
      }
    }
    stream =
        new PointStream(
            context,
            cell.getPoints(),
            requireNonNull(cell.getMovingPoints()).getPredicate(),
            this::handleCorruptFile);
    cell.setChangeListener(this::recordChanges);
    warmUp = new HandoffWarmUp(context, cell, handoff.recipient());
    sendStage();
  }

  /** Ends a handoff that an earlier leader began. */
  void resumeHandoff() {
    if (isStopped) {
      return;
    }
    if (handoff.canAbort()) {
      endHandoff(new Abort(handoff.handoffId()));
      return;
    }
    isFreezeProposed = true;
    isFrozen = true;
    context.counters().increment(Counter.HANDOFFS_RESUMED);
    openFrozenStream();
    sendStage();
  }

  void stop() {
    isStopped = true;
    cell.setChangeListener(_ -> {});
    if (stream != null) {
      stream.close();
    }
  }

  private void openFrozenStream() {
    MovingPoints movingPoints = cell.getMovingPoints();
    stream =
        movingPoints == null
            ? new PointStream(
                context, cell.getHandoffPoints(), (_, _) -> true, this::handleCorruptFile)
            : new PointStream(
                context, cell.getPoints(), movingPoints.getPredicate(), this::handleCorruptFile);
  }

  /**
   * The replica is dropped, which stops this driver, unless a compaction has replaced {@code
   * fileId} since the stream's snapshot. A frozen copy then restarts; the recipient ignores the
   * rows that it has already staged.
   */
  private void handleCorruptFile(long fileId) {
    cell.reportCorruptFile(fileId);
    if (isStopped) {
      return;
    }
    if (isFrozen) {
      requireNonNull(stream).close();
      openFrozenStream();
      copyPoints();
    } else {
      endHandoff(new Abort(handoff.handoffId()));
    }
  }

  private void recordChanges(PointChanges changes) {
    for (PointChanges.Insertion insertion : changes.insertions()) {
      if (handoff.movesLeaf(insertion.leafId())) {
        getOpenTailChunk().insertions().add(insertion);
        tailPayloadBytes += insertion.payload().length;
      }
    }
    for (PointChanges.Removal removal : changes.removals()) {
      if (handoff.movesLeaf(removal.leafId())) {
        getOpenTailChunk()
            .removals()
            .add(new PointChanges.Removal(removal.id(), removal.version(), removal.leafId(), null));
      }
    }
  }

  private PointChanges getOpenTailChunk() {
    if (tail.isEmpty()
        || tail.getLast().getCount() == maxChangeCount
        || tailPayloadBytes >= chunkBytes) {
      tailPayloadBytes = 0;
      tail.add(PointChanges.createMutable());
    }
    context.counters().increment(Counter.HANDOFF_TAIL_CHANGES);
    return tail.getLast();
  }

  private void sendStage() {
    stageDepartureValue = context.caches().departureCounter().getCursor().value();
    pipeline.send(new HandoffStage(recipientLabel, attempt));
    pipeline.whenPendingBelow(1, this::copyPoints);
  }

  /**
   * A copy is paced if the donor or its node is queried, so that it yields to the queries. Any
   * other copy reads a whole window at a time, because a leader that is saturated by writes has few
   * turns per second.
   */
  private void copyPoints() {
    if (isStopped) {
      return;
    }
    boolean isPaced = warmUp != null && warmUp.isNeeded();
    long nextReadNanos = context.nanoTime() + (isPaced ? computeChunkIntervalNanos() : 0);
    Runnable continueCopy =
        () ->
            context
                .scheduler()
                .schedule(Math.max(0, nextReadNanos - context.nanoTime()), this::copyPoints);
    requireNonNull(stream)
        .readChunks(
            isPaced ? 1 : MAX_PENDING_CHUNK_COUNT,
            maxChangeCount,
            chunkBytes,
            chunks -> {
              if (chunks.isEmpty()) {
                copyEndNanos = context.nanoTime();
                pipeline.whenPendingBelow(1, this::waitForWarmUp);
              } else {
                sendChunks(chunks, MAX_PENDING_CHUNK_COUNT, continueCopy);
              }
            });
  }

  private long computeChunkIntervalNanos() {
    PointStore points = cell.getPoints();
    return Math.min(
        PACED_CHUNK_INTERVAL_NANOS,
        Math.min(
            MAX_PACED_COPY_NANOS * maxChangeCount / Math.max(1, points.getRowCount()),
            MAX_PACED_COPY_NANOS * chunkBytes / Math.max(1, points.getPayloadBytes())));
  }

  /** Keeps the recipient up to date until the warm-up has ended. */
  private void waitForWarmUp() {
    if (isStopped) {
      return;
    }
    Runnable pollLater =
        () -> context.scheduler().schedule(WARM_UP_POLL_NANOS, this::waitForWarmUp);
    if (warmUp == null || warmUp.advanceWarmUp(chunkCount - MAX_READY_LAG_CHUNK_COUNT)) {
      copyTail();
    } else if (tail.isEmpty()) {
      pollLater.run();
    } else {
      PointChanges chunk = tail.remove();
      sendChunks(
          List.of(chunk),
          MAX_READY_LAG_CHUNK_COUNT,
          tail.isEmpty() ? pollLater : this::waitForWarmUp);
    }
  }

  private void copyTail() {
    if (!isFrozen && tail.size() <= 1) {
      // An empty chunk shows that the recipient can commit now, which keeps the pause short.
      sendChunks(
          List.of(tail.isEmpty() ? PointChanges.createMutable() : tail.remove()),
          1,
          this::proposeFreeze);
    } else if (!tail.isEmpty()) {
      sendChunks(List.of(tail.remove()), MAX_PENDING_CHUNK_COUNT, this::copyTail);
    } else {
      pipeline.send(
          new HandoffActivate(
              recipientLabel,
              attempt,
              chunkCount,
              cell.createTransfer(),
              createDepartureHistory(),
              true));
      pipeline.whenPendingBelow(
          1, () -> checkState(false, "an activation was merely accepted", attempt));
    }
  }

  private DepartureHistory createDepartureHistory() {
    return cell.getDepartures().createHistory(stageDepartureValue);
  }

  private void proposeFreeze() {
    if (tail.size() > MAX_PENDING_CHUNK_COUNT) {
      // The tail has grown during the wait for the recipient. Writes pause for at most one window.
      copyTail();
      return;
    }
    isFreezeProposed = true;
    freezeStartNanos = context.nanoTime();
    if (!tail.isEmpty()) {
      // The recipient commits these changes while the donor commits the freeze.
      pipeline.send(createChunkRequest(tail.remove()));
    }
    replica.propose(
        new Freeze(handoff.handoffId()).encode(),
        reply -> {
          if (!isStopped) {
            checkState(hasStatus(reply, HandoffStatus.ACCEPTED), "the freeze was refused", attempt);
            isFrozen = true;
            copyTail();
          }
        });
  }

  /**
   * Sends {@code chunks}, and runs {@code next} once fewer than {@code limit} are unacknowledged.
   */
  private void sendChunks(List<PointChanges> chunks, int limit, Runnable next) {
    if (!isFrozen
        && (context.nanoTime() - startNanos > MAX_COPY_NANOS
            || tail.size() > MAX_TAIL_CHUNK_COUNT)) {
      endHandoff(new Abort(handoff.handoffId()));
      return;
    }
    chunks.forEach(chunk -> pipeline.send(createChunkRequest(chunk)));
    pipeline.whenPendingBelow(limit, next);
  }

  private HandoffChunk createChunkRequest(PointChanges changes) {
    context
        .counters()
        .add(
            Counter.COPIED_BYTES,
            (long) changes.insertions().size() * Float.BYTES * cell.getCollection().dimension()
                + changes.getPayloadBytes());
    return new HandoffChunk(recipientLabel, attempt, chunkCount++, changes);
  }

  private void callRecipient(Message request, Consumer<Message> onReply) {
    if (isStopped) {
      return;
    }
    context
        .caller()
        .callLeader(
            recipientLabel,
            () -> request,
            context.nanoTime() + CALL_TIMEOUT_NANOS,
            outcome -> {
              if (!isStopped) {
                onReply.accept(outcome.reply());
              }
            });
  }

  private void handleFinalReply(Message reply) {
    if (!isFreezeProposed) {
      endHandoff(new Abort(handoff.handoffId()));
    } else if (isFrozen
        && (hasStatus(reply, HandoffStatus.ACTIVATED) || reply instanceof RedirectReply)) {
      // A recipient cannot retire while it stages a frozen handoff, so a retired one has activated
      // it.
      proposeSeal();
    } else {
      // A refusal means that a later leader has taken over; this one soon learns that.
      context.scheduler().schedule(RETRY_DELAY_NANOS, pipeline::resendRequests);
    }
  }

  /**
   * The reply to the seal, even to a repeated one, shows that no later query reads the leaves here.
   */
  private void proposeSeal() {
    replica.propose(
        new Seal(handoff.handoffId()).encode(),
        reply -> {
          if (!isStopped && reply instanceof HandoffReply) {
            // If this call fails, the recipient learns of the end from its inquiry.
            callRecipient(new HandoffRelease(recipientLabel, attempt), _ -> {});
            endHandoff(new Finish(handoff.handoffId()));
          }
        });
  }

  private void endHandoff(CellCommand command) {
    stop();
    LOGGER.info(
        "Handoff from cell {} to cell {}: {} after {} chunks and {} ms, {} ms of them for the"
            + " copy and {} ms since the freeze",
        cell.getLabel(),
        recipientLabel,
        command.getClass().getSimpleName(),
        chunkCount,
        NANOSECONDS.toMillis(context.nanoTime() - startNanos),
        NANOSECONDS.toMillis(copyEndNanos - startNanos),
        isFrozen ? NANOSECONDS.toMillis(context.nanoTime() - freezeStartNanos) : 0);
    replica.propose(command.encode(), _ -> onEnded.run());
  }
}
