package dev.coppice.client;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.rpc.Replies;
import dev.coppice.client.write.BatchWindow;
import dev.coppice.client.write.LatestTokens;
import dev.coppice.client.write.OrderedShardWrite;
import dev.coppice.client.write.OverlappingWrites;
import dev.coppice.client.write.ShardAttempts;
import dev.coppice.client.write.ShardWrite;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteRoute;
import dev.coppice.client.write.WriteWindows;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Divides a write among the ID shards, and combines their outcomes. */
final class WriteSender {
  /**
   * Marks a write whose effect depends on the stored points.
   *
   * @param deleteCondition null for a payload update
   * @param unmatchedIds receives the ids that are absent or fail the condition
   */
  record Conditional(@Nullable Condition deleteCondition, LongSet unmatchedIds) {}

  private final Scheduler scheduler;

  private final GroupCaller caller;

  private final LatestTokens tokens = new LatestTokens();

  /** The sequences of this client's unfinished writes, in increasing order. */
  private final LongLinkedOpenHashSet openSequences = new LongLinkedOpenHashSet();

  private final OverlappingWrites overlaps;
  private final WriteWindows windows;
  private final BatchWindow batchWindow;
  private long nextSequence = 1;

  /** Drawn by the first write, because any thread may create this sender. */
  private @Nullable String clientId;

  WriteSender(Scheduler scheduler, GroupCaller caller, OverlappingWrites overlaps) {
    this.scheduler = scheduler;
    this.caller = caller;
    this.overlaps = overlaps;
    windows = new WriteWindows(scheduler);
    batchWindow = new BatchWindow(scheduler, caller::getNodeCount);
  }

  private String getClientId() {
    if (clientId == null) {
      clientId =
          new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong()).toString();
    }
    return clientId;
  }

  LatestTokens getLatestTokens() {
    return tokens;
  }

  /** Asks each ID shard for its token. The future completes normally also if some do not answer. */
  CompletableFuture<?> fetchTokens(
      CollectionSpec collection, long deadlineNanos, Runnable onToken) {
    return CompletableFuture.allOf(
        collection
            .streamShardIndexes()
            .mapToObj(shardIndex -> fetchToken(collection, shardIndex, deadlineNanos, onToken))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> fetchToken(
      CollectionSpec collection, int shardIndex, long deadlineNanos, Runnable onToken) {
    var result = new CompletableFuture<@Nullable Void>();
    WriteRequest request =
        WriteRequest.createTokenRequest(
            collection,
            shardIndex,
            getClientId(),
            nextSequence++,
            Replies.getRemainingMillis(scheduler, deadlineNanos));
    caller.callLeader(
        Ids.getShardGroupId(shardIndex),
        () -> request,
        deadlineNanos,
        outcome -> {
          if (outcome.reply() instanceof WriteReply reply && reply.token() != null) {
            tokens.recordToken(shardIndex, reply.token());
            onToken.run();
          }
          result.complete(null);
        });
    return result;
  }

  /** Returns the recovery version in the last reply of each ID shard that has sent a token. */
  long[] getRecoveryVersions() {
    return tokens.getSnapshot().stream().mapToLong(WriteToken::recoveryVersion).toArray();
  }

  /**
   * Upserts the points, updates their payloads if they have no vectors, or deletes them if they
   * have only ids.
   *
   * @param conditional null unless the write is a payload update or has a condition
   */
  CompletableFuture<@Nullable Void> write(
      CollectionRoute route,
      PointBatch points,
      @Nullable Conditional conditional,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      long deadlineNanos) {
    var writeRoute =
        new WriteRoute(route.routeVersion(), /* checkedRecordVersion= */ 0, /* aliasHash= */ 0);
    return write(
        route.getSpec(), writeRoute, points, conditional, identity, writeCaller, deadlineNanos);
  }

  /** The same for one request of a call that has the route {@code route}. */
  CompletableFuture<@Nullable Void> write(
      CollectionSpec collection,
      WriteRoute route,
      PointBatch points,
      @Nullable Conditional conditional,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      long deadlineNanos) {
    if (points.ids().length == 0) {
      return CompletableFuture.completedFuture(null);
    }
    var write = new Write(route, conditional, identity, writeCaller, deadlineNanos);
    Map<Integer, IntList> rowsByShard = groupRowsByShard(collection, points);
    // A caller with an identity takes turns with the others on the nodes, and not in this client.
    BatchWindow.Batch batch =
        identity == null
                && BatchWindow.isLarge(points.ids().length, rowsByShard.size(), countBytes(points))
            ? batchWindow.openBatch(deadlineNanos)
            : null;
    rowsByShard.forEach(
        (shardIndex, rows) ->
            write.sendShardWrite(collection.id(), shardIndex, points.selectRows(rows), batch));
    return write.future;
  }

  CompletableFuture<@Nullable Void> runDividedWrite(
      long[] ids, WriteCaller writeCaller, Supplier<CompletableFuture<@Nullable Void>> sendParts) {
    if (!writeCaller.mayStopWaitingUndetected() || overlaps.hasDividedCall(writeCaller)) {
      return sendParts.get();
    }
    overlaps.openDividedCall(writeCaller, ids);
    // The call must close even if sendParts throws.
    return CompletableFuture.completedFuture(sendParts)
        .<@Nullable Void>thenCompose(Supplier::get)
        .whenComplete((_, _) -> overlaps.closeDividedCall(writeCaller));
  }

  /** Returns the rows for each shard, keeping only the last row of a repeated id. */
  private Map<Integer, IntList> groupRowsByShard(CollectionSpec collection, PointBatch points) {
    var rowsByShard = new LinkedHashMap<Integer, IntList>();
    IntList rows = points.findLastRows();
    for (int index = rows.size() - 1; index >= 0; index--) {
      int row = rows.getInt(index);
      rowsByShard
          .computeIfAbsent(collection.findShardIndex(points.ids()[row]), _ -> new IntArrayList())
          .add(row);
    }
    return rowsByShard;
  }

  private static long countBytes(PointBatch points) {
    return (long) Long.BYTES * points.ids().length
        + (long) Float.BYTES * points.vectors().length
        + Limits.countBytes(points.payloads());
  }

  private final class Write {
    final CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
    private final @Nullable Conditional conditional;
    private final WriteRoute route;
    private int rowCount;
    private final boolean isOwnIdentity;
    private final WriteIdentity identity;
    private final WriteCaller writeCaller;
    private final long deadlineNanos;
    private final long callNumber;
    private final LongArrayList refusedIds = new LongArrayList();
    private final LongArrayList unknownIds = new LongArrayList();
    private @Nullable ErrorReply error;
    private boolean isStale;
    private boolean hasShardReply;
    private int pendingShardCount;

    Write(
        WriteRoute route,
        @Nullable Conditional conditional,
        @Nullable WriteIdentity callerIdentity,
        WriteCaller writeCaller,
        long deadlineNanos) {
      this.route = route;
      this.conditional = conditional;
      this.writeCaller = writeCaller;
      this.deadlineNanos = deadlineNanos;
      callNumber = overlaps.assignCallNumber(writeCaller);
      isOwnIdentity = callerIdentity == null;
      identity =
          callerIdentity == null
              ? new WriteIdentity(getClientId(), nextSequence++)
              : callerIdentity;
      if (isOwnIdentity) {
        openSequences.add(identity.sequence());
      }
    }

    void sendShardWrite(
        int collectionId, int shardIndex, PointBatch points, BatchWindow.@Nullable Batch batch) {
      pendingShardCount++;
      rowCount += points.ids().length;
      route.openPart();
      Function<WritePrecondition, WriteRequest> createRequest =
          precondition ->
              new WriteRequest(
                  shardIndex,
                  identity.clientId(),
                  identity.sequence(),
                  isOwnIdentity ? openSequences.firstLong() : identity.sequence(),
                  points.ids(),
                  points.vectors(),
                  Replies.getRemainingMillis(scheduler, deadlineNanos),
                  precondition,
                  points.payloads(),
                  conditional == null ? null : conditional.deleteCondition());
      var attempts = new ShardAttempts(shardIndex);
      new OrderedShardWrite(
              createContext(result -> recordResult(result, attempts)),
              attempts,
              overlaps,
              collectionId,
              callNumber,
              points.ids(),
              (pendingIds, mapPrecondition, onDone) -> {
                Function<Consumer<ShardWrite.Result>, ShardWrite> createWrite =
                    onResult ->
                        new ShardWrite(
                            createContext(onResult),
                            attempts,
                            pendingIds,
                            mapPrecondition.andThen(createRequest));
                if (batch == null) {
                  createWrite.apply(onDone).start();
                } else {
                  batch.addPart(countBytes(points), createWrite, onDone);
                }
              })
          .start();
    }

    private ShardWrite.Context createContext(Consumer<ShardWrite.Result> onDone) {
      return new ShardWrite.Context(
          scheduler,
          caller,
          tokens,
          windows,
          route,
          writeCaller,
          !isOwnIdentity,
          deadlineNanos,
          conditional == null ? null : conditional.unmatchedIds(),
          onDone);
    }

    private void recordResult(ShardWrite.Result result, ShardAttempts attempts) {
      refusedIds.addAll(LongArrayList.wrap(result.refusedIds()));
      unknownIds.addAll(LongArrayList.wrap(result.unknownIds()));
      hasShardReply |=
          result.hasShardReply()
              || (result.error() != null && result.error().code() == ErrorCode.OVERLOADED);
      // Any other error outranks a stale token, for which a retry needs no backoff.
      if (result.error() != null && (error == null || !result.isStale())) {
        error = result.error();
        isStale = result.isStale();
      }
      boolean isLast = --pendingShardCount == 0;
      route.closePart(attempts.allowsNewRoute(result));
      if (isLast) {
        finishWrite();
      }
    }

    private void finishWrite() {
      if (isOwnIdentity) {
        openSequences.remove(identity.sequence());
      }
      if (error == null) {
        future.complete(null);
        return;
      }
      String message =
          "%d ids were refused and %d have an unknown outcome: %s"
              .formatted(refusedIds.size(), unknownIds.size(), error.message());
      ErrorCode code = unknownIds.isEmpty() ? error.code() : ErrorCode.OUTCOME_UNKNOWN;
      future.completeExceptionally(
          new WriteException(
              code,
              message,
              refusedIds.toLongArray(),
              unknownIds.toLongArray(),
              isStale,
              hasShardReply,
              /* mayHaveEffect= */ refusedIds.size() < rowCount));
    }
  }
}
