package dev.coppice.client.write;

import dev.coppice.client.write.OverlappingWrites.LaterWrite;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ShardWrite} from replacing a later write of the same client. Once that has
 * started, each attempt tells the shard to skip their common rows; earlier attempts have too old a
 * token. A skipped row is sent again if all later writes of its id are refused. If one is
 * acknowledged, so is the row, as if it had been applied just before. With a {@code WriteIdentity}
 * it is refused instead, because the shard has no record of it, and would apply a retry.
 *
 * <p>A stale row whose caller is not known to wait is suspended until it is. Earlier writes of its
 * id go ahead meanwhile. Its next attempt starts after their tokens, and so makes their late
 * attempts stale.
 */
public final class OrderedShardWrite {
  /** Starts a {@link ShardWrite} of the whole request, which reports on {@code pendingIds}. */
  public interface Sender {
    void sendWrite(
        long[] pendingIds,
        UnaryOperator<WritePrecondition> mapPrecondition,
        Consumer<ShardWrite.Result> onDone);
  }

  /** A caller may start other writes, or block on them, before it blocks on a stale one. */
  private static final long CALLER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final ErrorReply SKIPPED_ERROR =
      new ErrorReply(
          ErrorCode.UNAVAILABLE,
          "this client has started a later write of the ids, which this one must not replace");

  private final ShardWrite.Context context;
  private final ShardAttempts attempts;
  private final OverlappingWrites overlaps;
  private final int collectionId;
  private final long callNumber;
  private final long[] allIds;
  private final Sender sender;
  private final boolean needsOrder;
  private final boolean followsOwnWrites;
  private final LongArrayList failedIds = new LongArrayList();

  /** The ids that wait for a later write, or for the caller. */
  private final LongArrayList waitingIds = new LongArrayList();

  /** The ids that any attempt may have applied. */
  private final LongSet uncertainIds = new LongOpenHashSet(0);

  /** One instance, so that an id has it as a listener only once. */
  private final Runnable listener = this::scheduleCheck;

  /** Those of the last attempt, in increasing order. */
  private long[] skippedIds = {};

  private Scheduler.@Nullable Timer timer;
  private @Nullable ErrorReply error;
  private boolean isStale = true;
  private boolean hasShardReply;

  /** Not null while a retry would have the same stale token. */
  private @Nullable ErrorReply staleError;

  private long staleNanos;
  private boolean mayResume;

  public OrderedShardWrite(
      ShardWrite.Context context,
      ShardAttempts attempts,
      OverlappingWrites overlaps,
      int collectionId,
      long callNumber,
      long[] allIds,
      Sender sender) {
    this.context = context;
    this.attempts = attempts;
    this.overlaps = overlaps;
    this.collectionId = collectionId;
    this.callNumber = callNumber;
    this.allIds = allIds;
    this.sender = sender;
    needsOrder = context.caller().mayStopWaitingUndetected();
    // A later request of an earlier call has a sequence that is out of order.
    followsOwnWrites = !context.hasCallerIdentity() && overlaps.isLatestCall(callNumber);
  }

  public void start() {
    overlaps.openRows(collectionId, allIds, callNumber, needsOrder);
    sendRows(allIds);
  }

  private void sendRows(long[] ids) {
    skippedIds = new long[0];
    sender.sendWrite(
        ids, precondition -> addSkippedIds(precondition, ids), result -> handleResult(ids, result));
  }

  private WritePrecondition addSkippedIds(WritePrecondition precondition, long[] ids) {
    if (!needsOrder) {
      return precondition;
    }
    LongSet sentIds = ids.length == allIds.length ? null : new LongOpenHashSet(ids);
    var skipped = new LongArrayList();
    for (long id : allIds) {
      if ((sentIds != null && !sentIds.contains(id)) || hasLaterWrite(id)) {
        skipped.add(id);
      }
    }
    skippedIds = skipped.toLongArray();
    Arrays.sort(skippedIds);
    WritePrecondition ordered = precondition.withSkippedIds(skippedIds);
    return followsOwnWrites ? ordered.withOwnWritesFollowed() : ordered;
  }

  private void handleResult(long[] ids, ShardWrite.Result result) {
    hasShardReply |= result.hasShardReply();
    uncertainIds.addAll(LongArrayList.wrap(result.unknownIds()));
    var unacknowledgedIds = new LongOpenHashSet(result.refusedIds());
    unacknowledgedIds.addAll(LongArrayList.wrap(result.unknownIds()));
    // A repeated or conditional write can succeed without replacing an earlier one.
    LaterWrite success =
        context.hasCallerIdentity() || context.caller().forbidsOverwrite() || isConditional()
            ? LaterWrite.UNKNOWN
            : LaterWrite.ACKNOWLEDGED;
    if (needsOrder && result.isStale()) {
      awaitCaller(result.error());
    }
    for (long id : ids) {
      if (!unacknowledgedIds.contains(id)) {
        overlaps.closeRow(collectionId, id, callNumber, success);
      } else if (result.hasShardReply()
          && (staleError != null || Arrays.binarySearch(skippedIds, id) >= 0)) {
        waitingIds.add(id);
      } else {
        error = result.error();
        isStale = result.isStale();
        failRow(id);
      }
    }
    checkWaitingRows();
  }

  private void awaitCaller(@Nullable ErrorReply cause) {
    staleError = cause;
    staleNanos = context.scheduler().nanoTime();
    mayResume =
        context
            .caller()
            .addWaitListener(
                () -> {
                  staleError = null;
                  scheduleCheck();
                });
  }

  private boolean mayAwaitCaller(long remainingNanos) {
    return mayResume
        && remainingNanos > CALLER_DELAY_NANOS
        && (context.scheduler().nanoTime() - staleNanos < CALLER_DELAY_NANOS
            || context.caller().isExpectedToWait());
  }

  private boolean hasLaterWrite(long id) {
    return needsOrder
        && overlaps.findLaterWrite(collectionId, id, callNumber) != LaterWrite.NONE_OR_REFUSED;
  }

  private boolean isConditional() {
    return context.unmatchedIds() != null;
  }

  private void checkWaitingRows() {
    timer = null;
    long remainingNanos = context.deadlineNanos() - context.scheduler().nanoTime();
    boolean mayContinue = remainingNanos > 0 && !context.caller().isAbandoned();
    long[] ids = waitingIds.toLongArray();
    waitingIds.clear();
    var retriedIds = new LongArrayList();
    for (long id : ids) {
      LaterWrite later = overlaps.findLaterWrite(collectionId, id, callNumber);
      if (later == LaterWrite.ACKNOWLEDGED && !context.hasCallerIdentity() && !isConditional()) {
        overlaps.closeRow(collectionId, id, callNumber, later);
      } else if (later == LaterWrite.ACKNOWLEDGED || later == LaterWrite.UNKNOWN || !mayContinue) {
        failRow(id);
      } else if (later == LaterWrite.NONE_OR_REFUSED && staleError == null) {
        retriedIds.add(id);
      } else if (later == LaterWrite.OPEN || mayAwaitCaller(remainingNanos)) {
        waitingIds.add(id);
        if (staleError != null && !uncertainIds.contains(id)) {
          overlaps.suspendRow(collectionId, id, callNumber);
        }
      } else {
        failRow(id);
      }
    }
    if (!retriedIds.isEmpty()) {
      retriedIds.addAll(waitingIds);
      waitingIds.clear();
      retriedIds.forEach((long id) -> overlaps.resumeRow(collectionId, id, callNumber));
      sendRows(retriedIds.toLongArray());
    } else if (!waitingIds.isEmpty() && blocksFencedPart()) {
      context.route().holdFencedPart(this::checkWaitingRows, this::refuseAsFenced);
    } else if (!waitingIds.isEmpty()) {
      waitingIds.forEach((long id) -> overlaps.addListener(collectionId, id, listener));
      timer =
          context
              .scheduler()
              .schedule(
                  staleError == null
                      ? remainingNanos
                      : Math.min(remainingNanos, CALLER_DELAY_NANOS),
                  this::checkWaitingRows);
    } else {
      reportResult();
    }
  }

  /**
   * Returns whether another part waits at a fence while this one waits for the caller, who may be
   * blocked on an earlier write of that part's ids. This part has stored nothing, so it can count
   * as fenced too.
   */
  private boolean blocksFencedPart() {
    return staleError != null
        && uncertainIds.isEmpty()
        && !context.hasCallerIdentity()
        && context.route().hasFencedPart();
  }

  private void refuseAsFenced() {
    attempts.recordFence();
    waitingIds.forEach((long id) -> failRow(id));
    waitingIds.clear();
    reportResult();
  }

  /** Does nothing during an attempt, which ends with a check. */
  private void scheduleCheck() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      context.scheduler().defer(this::checkWaitingRows);
    }
  }

  private void failRow(long id) {
    if (error == null) {
      error = staleError;
    }
    failedIds.add(id);
    overlaps.closeRow(
        collectionId,
        id,
        callNumber,
        uncertainIds.contains(id) ? LaterWrite.UNKNOWN : LaterWrite.NONE_OR_REFUSED);
  }

  private long[] getFailedIds(boolean isUncertain) {
    return failedIds.isEmpty()
        ? LongArrays.EMPTY_ARRAY
        : failedIds.longStream().filter(id -> uncertainIds.contains(id) == isUncertain).toArray();
  }

  private void reportResult() {
    context
        .onDone()
        .accept(
            new ShardWrite.Result(
                getFailedIds(/* isUncertain= */ false),
                getFailedIds(/* isUncertain= */ true),
                error == null && !failedIds.isEmpty() ? SKIPPED_ERROR : error,
                isStale && !failedIds.isEmpty(),
                hasShardReply));
  }
}
