package dev.coppice.client.write;

import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.UnansweredAttempts;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a write that concerns one ID shard. If the shard finds its token stale, the request
 * is repeated with the token of that reply, for as long as the caller waits. It is also repeated if
 * the shard defers it.
 */
public final class ShardWrite implements WriteWindows.Request {
  /**
   * The ids that are not acknowledged.
   *
   * @param error null if there are none
   * @param isStale some of them may have had a later write
   */
  public record Result(
      long[] refusedIds,
      long[] unknownIds,
      @Nullable ErrorReply error,
      boolean isStale,
      boolean hasShardReply) {}

  /**
   * What the parts of a write have in common.
   *
   * @param unmatchedIds null unless the write is conditional; then it receives the ids that the
   *     write has left alone
   */
  public record Context(
      Scheduler scheduler,
      GroupCaller groupCaller,
      LatestTokens tokens,
      WriteWindows windows,
      WriteRoute route,
      WriteCaller caller,
      boolean hasCallerIdentity,
      long deadlineNanos,
      @Nullable LongSet unmatchedIds,
      Consumer<Result> onDone) {}

  private static final long[] NO_IDS = {};
  private static final ErrorReply OVERLOAD_ERROR =
      new ErrorReply(
          ErrorCode.OVERLOADED, "the client starts writes faster than the ID shard answers them");

  private final Context context;
  private final ShardAttempts attempts;
  private final int shardIndex;
  private final long startNanos;
  private final Function<WritePrecondition, WriteRequest> createRequest;

  /** The ids that no reply has acknowledged. */
  private long[] pendingIds;

  /**
   * The ids that a deferral or a late reply has reported as unknown, which no later reply can
   * refuse.
   */
  private long[] uncertainIds = NO_IDS;

  private Runnable onEnd = () -> {};
  private final UnansweredAttempts unansweredAttempts =
      new UnansweredAttempts(this::handleLateReply);
  private boolean isFenced;
  private boolean hasShardReply;

  public ShardWrite(
      Context context,
      ShardAttempts attempts,
      long[] ids,
      Function<WritePrecondition, WriteRequest> createRequest) {
    this.context = context;
    this.attempts = attempts;
    shardIndex = attempts.shardIndex;
    this.createRequest = createRequest;
    pendingIds = ids;
    startNanos = context.scheduler().nanoTime();
  }

  /** A caller with an identity takes turns with the others on the node, and not in this client. */
  public void start() {
    if (context.hasCallerIdentity()) {
      sendRequest(WriteToken.NONE);
    } else {
      context.windows().addRequest(shardIndex, context.deadlineNanos(), this);
    }
  }

  @Override
  public void send(Runnable newOnEnd) {
    onEnd = newOnEnd;
    sendRequest(WriteToken.NONE);
  }

  @Override
  public void refuse() {
    finishWrite(pendingIds, NO_IDS, OVERLOAD_ERROR, /* isStale= */ false);
  }

  private void sendRequest(WriteToken previousToken) {
    // Only this thread receives tokens, so all that it has precede a wait that it observes now.
    WriteToken finalToken = context.caller().getFinalToken(shardIndex);
    WriteToken token =
        finalToken == null ? context.tokens().getSnapshot().get(shardIndex) : finalToken;
    WritePrecondition precondition =
        context
            .route()
            .addVersions(
                WritePrecondition.create(
                        token,
                        previousToken,
                        /* isFinal= */ finalToken != null,
                        context.hasCallerIdentity(),
                        context.caller().forbidsOverwrite(),
                        context.caller().getTurnKey())
                    .withFirstAttempt(attempts.getFirstAttempt(context, token)));
    context
        .groupCaller()
        .writeToLeader(
            Ids.getShardGroupId(shardIndex),
            () -> createRequest.apply(precondition),
            startNanos,
            context.deadlineNanos(),
            () -> pendingIds.length == 0 || context.caller().isAbandoned(),
            unansweredAttempts,
            outcome -> handleOutcome(precondition, outcome));
  }

  private void handleOutcome(WritePrecondition precondition, GroupCaller.Outcome outcome) {
    if (outcome.hasUnansweredAttempt()) {
      attempts.recordPossibleEffect();
    }
    if (outcome.reply() instanceof CollectionChanged change
        && precondition.dependsOnRecord()
        && context.route().isFenceFinal(change.record())) {
      context
          .route()
          .holdFencedPart(() -> sendRequest(WriteToken.NONE), () -> refuseAsFenced(change));
      return;
    }
    if (!(outcome.reply() instanceof WriteReply reply)) {
      finishWrite(pendingIds, NO_IDS, Replies.toError(outcome.reply()), /* isStale= */ false);
      return;
    }
    recordEffects(reply);
    long[] refusedIds = retainPendingIds(reply.refusedIds());
    long[] unknownIds = retainPendingIds(reply.unknownIds());
    WriteToken token = reply.token();
    if (token != null) {
      context.tokens().recordToken(shardIndex, token);
      context.caller().recordToken(shardIndex, token);
      if ((reply.isDeferred()
              || (reply.isStale() && !precondition.isFinal() && unknownIds.length == 0))
          && context.scheduler().nanoTime() < context.deadlineNanos()) {
        sendRequest(token);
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

  private void handleLateReply(Message lateReply) {
    if (lateReply instanceof WriteReply reply) {
      recordEffects(reply);
    }
  }

  /** Takes the ids that {@code reply} acknowledges out of {@code pendingIds}. */
  private void recordEffects(WriteReply reply) {
    hasShardReply = true;
    if (context.unmatchedIds() != null) {
      context.unmatchedIds().addAll(LongList.of(retainPendingIds(reply.unmatchedIds())));
    }
    long[] refusedIds = retainPendingIds(reply.refusedIds());
    long[] unknownIds = retainPendingIds(reply.unknownIds());
    if (refusedIds.length < pendingIds.length) {
      attempts.recordPossibleEffect();
    }
    if (refusedIds.length + unknownIds.length < pendingIds.length) {
      context.route().recordAcknowledgment();
    }
    pendingIds = concatenateIds(refusedIds, unknownIds);
    uncertainIds = concatenateIds(uncertainIds, unknownIds);
  }

  /** No attempt, answered or not, has an effect that outlasts the fence or the deletion. */
  private void refuseAsFenced(CollectionChanged change) {
    attempts.recordFence();
    isFenced = true;
    uncertainIds = NO_IDS;
    finishWrite(pendingIds, NO_IDS, Replies.toError(change), /* isStale= */ false);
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
    } else if (!isFenced && !unansweredAttempts.isEmpty()) {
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
    unansweredAttempts.close();
    onEnd.run();
    context.onDone().accept(result);
  }
}
