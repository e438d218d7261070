package dev.coppice.client;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.ClockGains;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a write that concerns one ID shard. If the shard finds its fence stale, the request
 * is repeated with the token of that reply, for as long as that proves more. It is also repeated if
 * the shard defers it.
 */
final class ShardWrite {
  /** A token, with the time of its receipt on the client's clock. */
  record ReceivedToken(WriteToken token, long receivedNanos) {
    static final ReceivedToken NONE = new ReceivedToken(WriteToken.NONE, Long.MIN_VALUE);
  }

  /**
   * The ids that are not acknowledged.
   *
   * @param error null if there are none
   * @param isStale some of them may have had a later write
   */
  record Result(
      long[] refusedIds,
      long[] unknownIds,
      @Nullable ErrorReply error,
      boolean isStale,
      boolean hasShardReply) {}

  /** What the parts of a write have in common. {@code tokens} is indexed by shard. */
  record Context(
      Scheduler scheduler,
      GroupCaller groupCaller,
      ClockGains clockGains,
      ReceivedToken[] tokens,
      WriteCaller caller,
      boolean hasCallerIdentity,
      long deadlineNanos,
      Consumer<Result> onDone) {}

  private static final long[] NO_IDS = {};

  /** Longer than any run of a node, and short enough not to overflow. */
  private static final long UNKNOWN_LATE_NANOS = Long.MAX_VALUE / 64;

  private final Context context;
  private final int shardIndex;
  private final long startNanos;
  private final Function<WritePrecondition, WriteRequest> createRequest;

  /** The ids that no reply has acknowledged. */
  private long[] pendingIds;

  /** The ids that a deferral has reported as unknown, which no later reply can refuse. */
  private long[] uncertainIds = NO_IDS;

  private WriteToken timelyToken = WriteToken.NONE;
  private boolean hasUnansweredAttempt;
  private boolean hasShardReply;

  ShardWrite(
      Context context,
      int shardIndex,
      long[] ids,
      Function<WritePrecondition, WriteRequest> createRequest) {
    this.context = context;
    this.shardIndex = shardIndex;
    this.createRequest = createRequest;
    pendingIds = ids;
    startNanos = context.scheduler().nanoTime();
  }

  void start() {
    sendRequest(context.tokens()[shardIndex], /* isRenewed= */ false);
  }

  private void sendRequest(ReceivedToken received, boolean isRenewed) {
    // The clock is read first, so that a pause between the two calls gives an earlier time.
    long waitingNanos = context.scheduler().nanoTime() - context.caller().getNanosSinceWaiting();
    long lateNanos = Math.max(waitingNanos, received.receivedNanos()) - waitingNanos;
    if (lateNanos == 0) {
      timelyToken = received.token();
    } else if (context.clockGains().getLastGainNanos() >= waitingNanos) {
      // This process's clock may have missed a pause since the caller waited.
      lateNanos = UNKNOWN_LATE_NANOS;
    }
    var fence =
        new WritePrecondition(
                timelyToken,
                received.token(),
                lateNanos,
                isRenewed,
                context.hasCallerIdentity(),
                context.hasCallerIdentity() && context.caller().mayHaveBeenDelayed(),
                context.caller().forbidsOverwrite())
            .withPosition(context.caller().getPipelinePosition());
    context
        .groupCaller()
        .callLeader(
            Ids.getShardGroupId(shardIndex),
            () -> createRequest.apply(fence),
            startNanos,
            context.deadlineNanos(),
            context.caller()::isAbandoned,
            outcome -> handleOutcome(fence, outcome));
  }

  private void handleOutcome(WritePrecondition fence, GroupCaller.Outcome outcome) {
    hasUnansweredAttempt |= outcome.hasUnansweredAttempt();
    if (!(outcome.reply() instanceof WriteReply reply)) {
      finishWrite(pendingIds, NO_IDS, Replies.toError(outcome.reply()), /* isStale= */ false);
      return;
    }
    hasShardReply = true;
    long[] refusedIds = retainPendingIds(reply.refusedIds());
    long[] unknownIds = retainPendingIds(reply.unknownIds());
    WriteToken token = reply.token();
    if (token != null) {
      var received = new ReceivedToken(token, context.scheduler().nanoTime());
      context.tokens()[shardIndex] = received;
      boolean provesMore = !fence.isFinal() || token.clockId() != fence.latestToken().clockId();
      if ((reply.isDeferred() || (reply.isStale() && provesMore && unknownIds.length == 0))
          && received.receivedNanos() < context.deadlineNanos()) {
        pendingIds = concatenateIds(refusedIds, unknownIds);
        uncertainIds = concatenateIds(uncertainIds, unknownIds);
        sendRequest(received, /* isRenewed= */ true);
        return;
      }
    }
    finishWrite(
        refusedIds,
        unknownIds,
        new ErrorReply(
            reply.isConflict() ? ErrorCode.INVALID_ARGUMENT : ErrorCode.UNAVAILABLE,
            reply.reason()),
        reply.isStale());
  }

  private static long[] concatenateIds(long[] firstIds, long[] secondIds) {
    return LongStream.concat(Arrays.stream(firstIds), Arrays.stream(secondIds)).toArray();
  }

  private long[] retainPendingIds(long[] ids) {
    return ids.length == 0
        ? ids
        : Arrays.stream(ids).filter(new LongOpenHashSet(pendingIds)::contains).toArray();
  }

  private void finishWrite(long[] deniedIds, long[] unknownIds, ErrorReply error, boolean isStale) {
    Result result;
    if (deniedIds.length + unknownIds.length == 0) {
      result = new Result(NO_IDS, NO_IDS, null, /* isStale= */ false, hasShardReply);
    } else if (hasUnansweredAttempt) {
      // A delayed earlier attempt may still apply what this one refused.
      result =
          new Result(NO_IDS, concatenateIds(deniedIds, unknownIds), error, isStale, hasShardReply);
    } else {
      LongPredicate isUncertain = new LongOpenHashSet(uncertainIds)::contains;
      result =
          new Result(
              Arrays.stream(deniedIds).filter(isUncertain.negate()).toArray(),
              concatenateIds(Arrays.stream(deniedIds).filter(isUncertain).toArray(), unknownIds),
              error,
              isStale,
              hasShardReply);
    }
    context.onDone().accept(result);
  }
}
