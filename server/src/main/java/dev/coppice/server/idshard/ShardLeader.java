package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ClientMessage.WriteReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Outages;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.CellMonitor.Health;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader role of an ID shard. It commits a batch of intents, has the cells apply them, and then
 * acknowledges. A new leader first resumes the intents that are open.
 */
public final class ShardLeader implements LeaderRole {
  /** Completions wait this long for a batch that would be proposed anyway. */
  private static final long COMPLETION_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** This many completions do not wait, because every replica holds their vectors on the heap. */
  private static final int PROMPT_COMPLETION_COUNT = 512;

  /** After its own outage, a node needs this long to reach the cells that were up all along. */
  private static final long RECONNECT_NANOS = MILLISECONDS.toNanos(300);

  private final NodeContext context;
  private final Replica replica;
  private final IdShard shard;
  private final CellWriter cellWriter;
  private final Deque<PendingWrite> waitingWrites = new ArrayDeque<>();

  /** The requests that left the queue and may not have been answered. */
  private final List<PendingWrite> admittedWrites = new ArrayList<>();

  private final Long2ObjectMap<IntentTask> openTasks = new Long2ObjectOpenHashMap<>();
  private final LongArrayList completedVersions = new LongArrayList();

  /** One instance, so that a probe has this leader as a listener only once. */
  private final Runnable admissionTrigger = this::scheduleAdmission;

  private @Nullable AdmissionRound roundInFlight;
  private Scheduler.@Nullable Timer completionTimer;
  private long lastBatchNanos;
  private boolean isAdmissionScheduled;
  private boolean isCompletionDue;
  private boolean isClosed;

  public ShardLeader(NodeContext context, Replica replica, CellWriter cellWriter) {
    this.context = context;
    this.replica = replica;
    this.shard = (IdShard) replica.getMachine();
    this.cellWriter = cellWriter;
    lastBatchNanos = context.nanoTime();
    context.counters().add(Counter.INTENTS_RESUMED, shard.getOpenIntents().size());
    shard.getOpenIntents().forEach(this::startTask);
    shard.setIntentListener(this::startTask);
  }

  @Override
  public void handle(Request request) {
    if (!(request.getMessage() instanceof WriteRequest message)) {
      request.replyError(
          ErrorCode.INVALID_ARGUMENT,
          "an ID shard does not handle " + request.getMessage().getClass().getSimpleName());
      return;
    }
    waitingWrites.add(new PendingWrite(context.scheduler(), message, request, this::expire));
    scheduleAdmission();
  }

  @Override
  public void tick() {
    admittedWrites.removeIf(PendingWrite::isAnswered);
    if (!waitingWrites.isEmpty()) {
      // A leader that is cut off steps down only if it has something to confirm.
      replica.read(_ -> {});
      scheduleAdmission();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    shard.setIntentListener(_ -> {});
    var unknown = new ErrorReply(ErrorCode.OUTCOME_UNKNOWN, "the ID shard's leader changed");
    admittedWrites.forEach(write -> write.reply(unknown));
    for (PendingWrite write : waitingWrites) {
      boolean mayHaveEffect = write.hasAdmittedRows() || getProposedIds(write).length > 0;
      write.reply(mayHaveEffect ? unknown : new RedirectReply(0, null));
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  IdShard getShard() {
    return shard;
  }

  /** Returns the id's task unless the cells have applied it, even if that is not logged yet. */
  @Nullable IntentTask getOpenTask(long id) {
    return openTasks.get(id);
  }

  private void scheduleAdmission() {
    if (!isAdmissionScheduled) {
      isAdmissionScheduled = true;
      context.scheduler().defer(this::admitWrites);
    }
  }

  /**
   * Returns the cell's health for {@code write}. From a node that is cut off, every cell looks
   * unavailable, so that verdict also needs this shard's quorum, confirmed after the write arrived.
   */
  Health checkCell(PendingWrite write, long label) {
    Health health = cellWriter.getMonitor().checkHealth(label, admissionTrigger);
    if (health != Health.UNAVAILABLE) {
      return health;
    }
    if (!write.isOutageConfirmed) {
      confirmOutage(write);
      return Health.UNDECIDED;
    }
    if (write.refusalReason.isEmpty()) {
      write.refusalReason =
          Outages.createUnavailableError(context.map(), context.rpc(), label).message();
    }
    return health;
  }

  /**
   * Takes over the rows that any attempt of the request has committed. Returns true if no other row
   * may be admitted, in which case {@code write} is answered or waits only for the cells.
   */
  boolean resolveEarlierAttempts(PendingWrite write) {
    WriteRequest message = write.message;
    long[] remainingIds = shard.getSessions().getRefusedIds(message.clientId(), message.sequence());
    boolean isAbandoned = shard.getSessions().isAbandoned(message.clientId(), message.sequence());
    if (remainingIds == null) {
      if (isAbandoned) {
        context.counters().increment(Counter.WRITES_ABANDONED);
        String reason =
            "sequence=%d is older than a later write of its client".formatted(message.sequence());
        write.reply(new WriteReply(new long[0], message.ids(), reason));
      }
      return isAbandoned;
    }
    var remaining = new LongOpenHashSet(remainingIds);
    for (int row = 0; row < message.ids().length; row++) {
      if (!write.isAdmitted(row) && !remaining.contains(message.ids()[row])) {
        markAdmitted(write, row);
      }
    }
    if (!remaining.isEmpty() && !isAbandoned) {
      return false;
    }
    context.counters().increment(Counter.WRITES_DEDUPLICATED);
    if (!remaining.isEmpty()) {
      write.refusalReason = "the client sent a later write before these ids were admitted";
    }
    write.finishAdmission();
    return true;
  }

  void onTaskDone(IntentTask task) {
    if (isClosed) {
      return;
    }
    openTasks.remove(task.intent.id());
    context.counters().increment(Counter.POINTS_WRITTEN);
    task.waiters.forEach(write -> write.onTaskDone(task));
    if (completedVersions.isEmpty()) {
      completionTimer =
          context
              .scheduler()
              .schedule(
                  COMPLETION_DELAY_NANOS,
                  () -> {
                    isCompletionDue = true;
                    scheduleAdmission();
                  });
    }
    completedVersions.add(task.intent.version());
    isCompletionDue |= openTasks.isEmpty() && completedVersions.size() >= PROMPT_COMPLETION_COUNT;
    if (isCompletionDue || !waitingWrites.isEmpty()) {
      scheduleAdmission();
    }
  }

  private void markAdmitted(PendingWrite write, int row) {
    write.markAdmitted(row, openTasks.get(write.message.ids()[row]));
  }

  private void confirmOutage(PendingWrite write) {
    if (!write.isConfirmingOutage) {
      write.isConfirmingOutage = true;
      replica.read(
          hasQuorum ->
              context
                  .scheduler()
                  .schedule(
                      RECONNECT_NANOS,
                      () -> {
                        write.isConfirmingOutage = false;
                        write.isOutageConfirmed = hasQuorum;
                        scheduleAdmission();
                      }));
    }
  }

  private void expire(PendingWrite write) {
    if (!write.isFullyAdmitted()) {
      resolveEarlierAttempts(write);
    }
    write.replyIncomplete(getProposedIds(write));
  }

  private long[] getProposedIds(PendingWrite write) {
    return roundInFlight == null ? new long[0] : roundInFlight.getAdmittedIds(write.message);
  }

  private void startTask(Intent intent) {
    var task = new IntentTask(this, intent, context.nanoTime());
    if (roundInFlight != null && task.isInsertionDue) {
      task.leaf = roundInFlight.newLeaves.get(intent.id());
    }
    openTasks.put(intent.id(), task);
    cellWriter.submit(task);
  }

  private void admitWrites() {
    isAdmissionScheduled = false;
    if (isClosed || roundInFlight != null) {
      return;
    }
    var round = new AdmissionRound(context, this);
    try {
      offerWaitingWrites(round);
    } catch (CorruptSegmentException corruption) {
      replica.dropAsCorrupt(corruption);
      return;
    }
    if (!round.admissions.isEmpty() || isCompletionDue) {
      proposeBatch(round);
    }
  }

  private void offerWaitingWrites(AdmissionRound round) {
    for (int count = waitingWrites.size(); count > 0; count--) {
      // The write stays queued during the offer, so that close() answers it after an exception.
      PendingWrite write = waitingWrites.element();
      if (write.isAnswered() || (!round.isFull() && round.offer(write))) {
        admittedWrites.add(waitingWrites.remove());
      } else {
        waitingWrites.add(waitingWrites.remove());
      }
    }
  }

  private void proposeBatch(AdmissionRound round) {
    long elapsedMillis = NANOSECONDS.toMillis(context.nanoTime() - lastBatchNanos);
    lastBatchNanos += MILLISECONDS.toNanos(elapsedMillis);
    byte[] command =
        ShardBatch.CODEC.encode(
            new ShardBatch(elapsedMillis, completedVersions.toLongArray(), round.admissions));
    completedVersions.clear();
    isCompletionDue = false;
    if (completionTimer != null) {
      completionTimer.cancel();
    }
    roundInFlight = round;
    replica.propose(
        command,
        _ -> {
          roundInFlight = null;
          if (!isClosed) {
            round.admittedRows.forEach(this::onCommitted);
            admittedWrites.removeIf(PendingWrite::isAnswered);
            scheduleAdmission();
          }
        });
  }

  private void onCommitted(AdmissionRound.AdmittedRows admitted) {
    admitted.rows().forEach((int row) -> markAdmitted(admitted.write(), row));
    if (admitted.isLast()) {
      admitted.write().finishAdmission();
    }
  }
}
