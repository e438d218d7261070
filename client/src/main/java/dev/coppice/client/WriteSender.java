package dev.coppice.client;

import dev.coppice.client.rpc.Replies;
import dev.coppice.client.write.LatestTokens;
import dev.coppice.client.write.OrderedShardWrite;
import dev.coppice.client.write.OverlappingWrites;
import dev.coppice.client.write.ShardWrite;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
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
  private final Scheduler scheduler;
  private final ClusterSettings settings;
  private final GroupCaller caller;

  private final String clientId;

  private final LatestTokens tokens;

  /** The sequences of this client's unfinished writes, in increasing order. */
  private final LongLinkedOpenHashSet openSequences = new LongLinkedOpenHashSet();

  private final OverlappingWrites overlaps = new OverlappingWrites();
  private long nextSequence = 1;

  WriteSender(Scheduler scheduler, ClusterSettings settings, GroupCaller caller) {

    this.scheduler = scheduler;
    this.settings = settings;
    this.caller = caller;
    tokens = new LatestTokens(settings.shardCount());
    caller.setRelayWrapper(WriteRequest.class, RelayedWrite::new);
    clientId =
        new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong()).toString();
  }

  LatestTokens getLatestTokens() {
    return tokens;
  }

  /** Returns the recovery version in the last reply of each ID shard that has sent a token. */
  long[] getRecoveryVersions() {
    return tokens.getSnapshot().stream()
        .filter(token -> !token.equals(WriteToken.NONE))
        .mapToLong(WriteToken::recoveryVersion)
        .toArray();
  }

  /** Upserts the points, or deletes the ids if {@code vectors} is empty. */
  CompletableFuture<@Nullable Void> write(
      long[] ids,
      float[] vectors,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      long deadlineNanos) {
    if (ids.length == 0) {
      return CompletableFuture.completedFuture(null);
    }
    var write = new Write(identity, writeCaller, deadlineNanos);
    int rowLength = vectors.length / ids.length;
    groupRowsByShard(ids)
        .forEach(
            (shardIndex, rows) -> {
              long[] shardIds = new long[rows.size()];
              float[] shardVectors = new float[rows.size() * rowLength];
              for (int index = 0; index < shardIds.length; index++) {
                int row = rows.getInt(index);
                shardIds[index] = ids[row];
                System.arraycopy(
                    vectors, row * rowLength, shardVectors, index * rowLength, rowLength);
              }
              write.sendShardWrite(shardIndex, shardIds, shardVectors);
            });
    return write.future;
  }

  CompletableFuture<@Nullable Void> runDividedWrite(
      long[] ids, WriteCaller writeCaller, Supplier<CompletableFuture<@Nullable Void>> sendParts) {
    if (!writeCaller.mayStopWaitingUndetected()) {
      return sendParts.get();
    }
    overlaps.openDividedCall(writeCaller, ids);
    return sendParts.get().whenComplete((_, _) -> overlaps.closeDividedCall(writeCaller));
  }

  /** Returns the rows for each shard, keeping only the last row of a repeated id. */
  private Map<Integer, IntList> groupRowsByShard(long[] ids) {
    var rowsByShard = new LinkedHashMap<Integer, IntList>();
    var seenIds = new LongOpenHashSet(ids.length);
    for (int row = ids.length - 1; row >= 0; row--) {
      if (seenIds.add(ids[row])) {
        rowsByShard
            .computeIfAbsent(
                Ids.findShardIndex(ids[row], settings.shardCount()), _ -> new IntArrayList())
            .add(row);
      }
    }
    return rowsByShard;
  }

  private final class Write {
    final CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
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

    Write(@Nullable WriteIdentity callerIdentity, WriteCaller writeCaller, long deadlineNanos) {
      this.writeCaller = writeCaller;
      this.deadlineNanos = deadlineNanos;
      callNumber = overlaps.assignCallNumber(writeCaller);
      isOwnIdentity = callerIdentity == null;
      identity =
          callerIdentity == null ? new WriteIdentity(clientId, nextSequence++) : callerIdentity;
      if (isOwnIdentity) {
        openSequences.add(identity.sequence());
      }
    }

    void sendShardWrite(int shardIndex, long[] ids, float[] vectors) {
      pendingShardCount++;
      Function<WritePrecondition, WriteRequest> createRequest =
          precondition ->
              new WriteRequest(
                  shardIndex,
                  identity.clientId(),
                  identity.sequence(),
                  isOwnIdentity ? openSequences.firstLong() : identity.sequence(),
                  ids,
                  vectors,
                  Replies.getRemainingMillis(scheduler, deadlineNanos),
                  precondition);
      new OrderedShardWrite(
              createContext(this::recordResult),
              overlaps,
              callNumber,
              ids,
              (pendingIds, mapPrecondition, onDone) ->
                  new ShardWrite(
                          createContext(onDone),
                          shardIndex,
                          pendingIds,
                          mapPrecondition.andThen(createRequest))
                      .start())
          .start();
    }

    private ShardWrite.Context createContext(Consumer<ShardWrite.Result> onDone) {
      return new ShardWrite.Context(
          scheduler, caller, tokens, writeCaller, !isOwnIdentity, deadlineNanos, onDone);
    }

    private void recordResult(ShardWrite.Result result) {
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
      if (--pendingShardCount == 0) {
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
              hasShardReply));
    }
  }
}
