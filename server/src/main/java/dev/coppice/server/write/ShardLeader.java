package dev.coppice.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.idshard.ShardBatch;
import dev.coppice.server.message.CatalogMessage.RecordUpdate;
import dev.coppice.server.message.TokenMessage.ShardToken;
import dev.coppice.server.message.TokenMessage.TokenRefresh;
import dev.coppice.server.message.TokenMessage.TokenReply;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.admission.AdmissionBudget;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.CellWindows;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader role of an ID shard. It commits a batch of intents, has the cells apply them, and then
 * acknowledges. A new leader first resumes the intents that are open.
 */
public final class ShardLeader implements LeaderRole, ShardView, IntentTask.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardLeader.class);

  /** Completions wait this long for a batch that would be proposed anyway. */
  private static final long COMPLETION_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** After its own outage, a node needs this long to reach the cells that were up all along. */
  private static final long RECONNECT_NANOS = MILLISECONDS.toNanos(300);

  /** The period of empty batches while the age of the sessions decides on refusals. */
  private static final long SESSION_CLOCK_PERIOD_NANOS = MINUTES.toNanos(1);

  private final NodeContext context;
  private final Replica replica;
  private final IdShard shard;
  private final CellWriter cellWriter;
  private final AdmissionBudget budget;
  private final Executor batchExecutor;
  private final IdReservations reservations;
  private final RecordUpdates recordUpdates;
  private final Deque<PendingWrite> waitingWrites = new ArrayDeque<>(0);

  /** The requests that left the queue and may not have been answered. */
  private final List<PendingWrite> acceptedWrites = new ArrayList<>();

  private final Long2ObjectMap<IntentTask> openTasks = new Long2ObjectOpenHashMap<>(0);
  private final LongArrayList completedVersions = new LongArrayList();

  /** One instance, so that a probe has this leader as a listener only once. */
  private final Runnable batchTrigger = this::scheduleBatch;

  private @Nullable BatchBuilder batchInFlight;
  private Scheduler.@Nullable Timer completionTimer;
  private long lastBatchNanos;
  private long confirmedForwardNumber;
  private boolean isBatchScheduled;
  private boolean isCompletionDue;

  private boolean refusesUpserts;
  private boolean isClosed;

  /** The leaders of a node share {@code batchExecutor}, which bounds their time in one turn. */
  public ShardLeader(
      NodeContext context,
      Replica replica,
      CellWriter cellWriter,
      AdmissionBudget budget,
      Executor batchExecutor) {
    this.batchExecutor = batchExecutor;
    this.budget = budget;
    this.context = context;
    this.replica = replica;
    this.shard = (IdShard) replica.getMachine();
    this.cellWriter = cellWriter;
    recordUpdates = new RecordUpdates(context, replica);
    reservations = new IdReservations(context.scheduler(), batchTrigger);
    lastBatchNanos = context.nanoTime();

    context.counters().add(Counter.INTENTS_RESUMED, shard.getOpenIntents().size());
    shard.getOpenIntents().forEach(this::startTask);
    shard.setIntentListener(this::startTask);
  }

  @Override
  public void handleRequest(Request request) {
    switch (request.getMessage()) {
      case WriteRequest message -> {
        waitingWrites.add(new PendingWrite(context, this, message, request, this::getProposedIds));
        scheduleBatch();
      }
      case RecordUpdate update -> {
        recordUpdates.addRequest(update, request);
        scheduleBatch();
      }
      case TokenRefresh _ -> {
        WriteToken token = shard.getOrder().createToken(WriteToken.UNKNOWN_START);
        request.reply(new TokenReply(List.of(new ShardToken(shard.getShardIndex(), token))));
      }
      default ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT,
              "an ID shard does not handle " + request.getMessage().getClass().getSimpleName());
    }
  }

  @Override
  public void tick() {
    recordUpdates.tick();
    acceptedWrites.removeIf(PendingWrite::isAnswered);
    if (context.nanoTime() - lastBatchNanos > SESSION_CLOCK_PERIOD_NANOS
        // A batch proves to a later repair that the refill has ended.
        && !context.map().getRecovery().isRebuilding(replica.getGroupId())
        && (shard.hasLostSessions()
            || shard.getSessions().getHeapBytes() >= getSessionLimitBytes())) {
      isCompletionDue = true;
      scheduleBatch();
    }
    if (!waitingWrites.isEmpty()) {
      // A leader that is cut off steps down only if it has something to confirm.
      replica.read(_ -> {});
      scheduleBatch();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    recordUpdates.close();
    shard.setIntentListener(_ -> {});
    openTasks.values().forEach(cellWriter.getBacklog()::removeTask);
    openTasks.values().forEach(cellWriter.getWindows()::removeStep);
    var unknown = new ErrorReply(ErrorCode.OUTCOME_UNKNOWN, "the ID shard's leader changed");
    acceptedWrites.forEach(write -> write.sendReply(unknown));
    for (PendingWrite write : waitingWrites) {
      boolean mayHaveEffect = write.hasAcceptedRows() || getProposedIds(write.message).length > 0;
      write.sendReply(mayHaveEffect ? unknown : new RedirectReply(0, null));
    }
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public Watermark createWatermark(long version) {
    return shard.createWatermark(version);
  }

  @Override
  public CollectionSpec getCollection() {
    return shard.getCollection();
  }

  @Override
  public IdShard getShard() {
    return shard;
  }

  @Override
  public IdReservations getReservations() {
    return reservations;
  }

  @Override
  public long getSessionLimitBytes() {
    return budget.getSessionLimitBytes(shard.getCollection(), shard.getSessions().getHeapBytes());
  }

  @Override
  public @Nullable IntentTask getOpenTask(long id) {
    return openTasks.get(id);
  }

  @Override
  public Health checkCellHealth(long label, long arrivalNanos) {
    return cellWriter.getMonitor().checkHealth(label, arrivalNanos, batchTrigger);
  }

  @Override
  public boolean refusesUpserts(long label) {
    return refusesUpserts || cellWriter.getMonitor().refusesUpserts(label);
  }

  @Override
  public boolean checkCellBacklog(long label, double maxUtilization, long maxDelayNanos) {
    CellWindows windows = cellWriter.getWindows();
    boolean hasBacklog =
        (windows.getUtilization(label) > maxUtilization
                || windows.getDelayNanos(label) > maxDelayNanos)
            // Deletes bypass the insertions that wait for disk space.
            && !cellWriter.getMonitor().refusesUpserts(label);
    if (hasBacklog) {
      windows.addListener(label, batchTrigger);
    }
    return hasBacklog;
  }

  @Override
  public boolean isCellStalled(long label) {
    return cellWriter.getMonitor().isStalled(label);
  }

  @Override
  public Health checkLeafHealth(TreeNode leaf) {
    Health health = cellWriter.checkLeafHealth(leaf, batchTrigger);
    return health == Health.AVAILABLE && !budget.hasRoom(leaf) ? Health.UNDECIDED : health;
  }

  @Override
  public void confirmQuorum(Consumer<Boolean> onDone) {
    replica.read(
        hasQuorum ->
            context
                .scheduler()
                .schedule(
                    RECONNECT_NANOS,
                    () -> {
                      onDone.accept(hasQuorum);
                      scheduleBatch();
                    }));
  }

  private void scheduleBatch() {
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      batchExecutor.execute(this::buildBatch);
    }
  }

  @Override
  public void onTaskDone(IntentTask task) {
    openTasks.remove(task.intent.id());
    cellWriter.getBacklog().removeTask(task);
    context.counters().increment(Counter.POINTS_WRITTEN);
    if (completedVersions.isEmpty()) {
      completionTimer =
          context
              .scheduler()
              .schedule(
                  COMPLETION_DELAY_NANOS,
                  () -> {
                    isCompletionDue = true;
                    scheduleBatch();
                  });
    }
    completedVersions.add(task.intent.version());
    // The completions of a large batch do not wait, because every replica holds their vectors.
    isCompletionDue |=
        openTasks.isEmpty()
            && (budget.hasWaitingShards()
                || 2 * completedVersions.size()
                    >= BatchBuilder.getMaxRowCount(context, getCollection()));
    if (isCompletionDue || !waitingWrites.isEmpty()) {
      scheduleBatch();
    }
  }

  /**
   * Either a successor has completed the intent, or the shard has lost the log in which its version
   * completed. A read tells which, because it reflects every completion that a cell can know.
   */
  @Override
  public void onStepFenced(IntentTask task) {
    if (isClosed) {
      return;
    }
    replica.read(
        isCurrent -> {
          // After the term, a snapshot may have replaced the state machine that this role knows.
          if (isCurrent && !isClosed && shard.isOpen(task.intent)) {
            context.scheduler().defer(() -> haltAfterRollback(task.intent));
          } else {
            cellWriter.submitTask(task);
          }
        });
  }

  @Override
  public boolean checkRoute(IntentTask task, long forwardNumber) {
    if (forwardNumber <= confirmedForwardNumber) {
      return true;
    }
    context.counters().increment(Counter.ROUTES_CONFIRMED);
    context
        .scheduler()
        .defer(
            () ->
                replica.read(
                    isCurrent -> {
                      if (isCurrent) {
                        confirmedForwardNumber = Math.max(confirmedForwardNumber, forwardNumber);
                      }
                      cellWriter.submitTask(task);
                    }));
    return false;
  }

  private void haltAfterRollback(Intent intent) {
    if (!replica.isHalted()) {
      LOGGER.error(
          "ID shard {} has been rolled back: a cell knows version={} as completed, but the shard"
              + " has assigned it again.",
          shard.getShardIndex(),
          intent.version());
      replica.halt();
    }
  }

  private long[] getProposedIds(WriteRequest message) {
    return batchInFlight == null ? new long[0] : batchInFlight.getAcceptedIds(message);
  }

  private void startTask(Intent intent) {
    var task = new IntentTask(this, intent, context.nanoTime());
    if (batchInFlight != null && task.isInsertionDue) {
      task.leaf = batchInFlight.newLeaves.get(intent.id());
    }
    openTasks.put(intent.id(), task);
    cellWriter.submitTask(task);
  }

  private void buildBatch() {
    isBatchScheduled = false;
    if (isClosed || batchInFlight != null) {
      return;
    }
    var batch = new BatchBuilder(context, this);
    try {
      if (waitingWrites.isEmpty() || budget.checkRoom(batchTrigger)) {
        offerWaitingWrites(batch);
      } else {
        waitingWrites.removeIf(PendingWrite::isAnswered);
        waitingWrites.forEach(write -> write.cells.markWaitingForCell());
        isCompletionDue |= openTasks.isEmpty() && !completedVersions.isEmpty();
      }
    } catch (CorruptSegmentException corruption) {
      replica.dropAsCorrupt(corruption);
      return;
    }
    if (!batch.writes.isEmpty() || isCompletionDue || recordUpdates.findDueRecord() != null) {
      proposeBatch(batch);
    }
  }

  private void offerWaitingWrites(BatchBuilder batch) {
    refusesUpserts = replica.isRestricted(WriteRestriction.UPSERTS);
    for (int count = waitingWrites.size(); count > 0; count--) {
      // The write stays queued during the offer, so that close() answers it after an exception.
      PendingWrite write = waitingWrites.element();
      if (write.isAnswered()
          || (batch.isFull() ? batch.refuseIfOverdue(write) : batch.offerWrite(write))) {
        acceptedWrites.add(waitingWrites.remove());
      } else {
        waitingWrites.add(waitingWrites.remove());
      }
    }
  }

  private void proposeBatch(BatchBuilder batch) {
    long elapsedMillis = NANOSECONDS.toMillis(context.nanoTime() - lastBatchNanos);
    lastBatchNanos += MILLISECONDS.toNanos(elapsedMillis);
    byte[] command =
        ShardBatch.CODEC.encode(
            new ShardBatch(
                elapsedMillis,
                completedVersions.toLongArray(),
                batch.writes,
                null,
                recordUpdates.findDueRecord(),
                null,
                shard.getSessions().pollCountBound()));
    completedVersions.clear();
    isCompletionDue = false;
    if (completionTimer != null) {
      completionTimer.cancel();
    }
    batchInFlight = batch;
    budget.chargeProposal(batch.getMaxIntentBytes());
    replica.propose(
        command,
        _ -> {
          batchInFlight = null;
          budget.releaseProposal(batch.getMaxIntentBytes());
          if (!isClosed) {
            for (int index = 0; index < batch.acceptedRows.size(); index++) {
              BatchBuilder.AcceptedRows accepted = batch.acceptedRows.get(index);
              shard.getOrder().setStartCounter(index, accepted.startCounter());
              shard.getOrder().recordRequest(index, accepted.write().message);
              onCommitted(accepted);
            }
            acceptedWrites.removeIf(PendingWrite::isAnswered);
            recordUpdates.answerRequests();
            scheduleBatch();
          }
        });
  }

  private void onCommitted(BatchBuilder.AcceptedRows accepted) {
    accepted.rows().forEach((int row) -> accepted.write().markAccepted(row));
    if (accepted.isLast()) {
      accepted.write().finishAcceptance();
    }
  }
}
