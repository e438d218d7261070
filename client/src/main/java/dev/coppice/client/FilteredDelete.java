package dev.coppice.client;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.lookup.ShardLookups;
import dev.coppice.client.lookup.TaskWindow;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.Projection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the points that match a condition. It lists the matches of each ID shard page by page,
 * and sends ordinary deletes, for which the shard checks the condition again. No node holds a job,
 * so nothing continues after the call, and the caller's tokens protect later writes.
 */
final class FilteredDelete {
  /** Sends one delete of ids under a condition. */
  interface DeleteSender {
    CompletableFuture<@Nullable Void> sendDelete(
        CollectionRoute route, PointBatch ids, WriteSender.Conditional conditional);
  }

  private static final int PAGE_ROW_COUNT = 1024;

  private final Function<CollectionRoute, ShardLookups> createLookups;
  private final Condition condition;
  private final DeleteSender sender;
  private final LongConsumer onDeleted;
  private final LongArrayList refusedIds = new LongArrayList();
  private final LongArrayList unknownIds = new LongArrayList();
  private @Nullable WriteException writeFailure;
  private long deletedCount;

  /** {@code onDeleted} receives the number of points that each request has deleted. */
  FilteredDelete(
      Function<CollectionRoute, ShardLookups> createLookups,
      Condition condition,
      DeleteSender sender,
      LongConsumer onDeleted) {
    this.createLookups = createLookups;
    this.condition = condition;
    this.sender = sender;
    this.onDeleted = onDeleted;
  }

  /**
   * Yields the number of deleted points, after every request has ended. A delete that has removed a
   * point began before any fence that it meets, and so finishes in its collection.
   */
  CompletableFuture<Long> start(CollectionRoute route, Predicate<CollectionRoute> isFenced) {
    ShardLookups lookups = createLookups.apply(route);
    return TaskWindow.runTasks(
            lookups.listShardIndexes(),
            ShardLookups.getWindowSize(condition),
            shardIndex -> deleteFrom(route, lookups, shardIndex, 0))
        .handle(
            (_, failure) -> {
              if (failure == null && writeFailure == null) {
                return deletedCount;
              }
              throw createFailure(
                  failure == null ? writeFailure : CoppiceException.unwrapFailure(failure));
            })
        .exceptionallyCompose(
            failure -> {
              if (deletedCount == 0 || !unknownIds.isEmpty() || !isFenced.test(route)) {
                return CompletableFuture.failedFuture(failure);
              }
              refusedIds.clear();
              writeFailure = null;
              return start(new CollectionRoute(route.record(), /* routeVersion= */ 0), isFenced);
            });
  }

  private CompletableFuture<@Nullable Void> deleteFrom(
      CollectionRoute route, ShardLookups lookups, int shardIndex, long firstId) {
    int rowCount =
        Math.min(PAGE_ROW_COUNT, DividedWrite.getMaxRowCount(route.getSpec().dimension()));
    return lookups
        .readPage(new ScrollRequest(shardIndex, condition, firstId, rowCount, Projection.IDS))
        .<@Nullable Void>thenCompose(
            page ->
                deleteIds(route, page.points().ids())
                    .<@Nullable Void>thenCompose(
                        _ ->
                            page.hasMore() && mayContinue()
                                ? deleteFrom(route, lookups, shardIndex, page.nextId())
                                : CompletableFuture.completedFuture(null)));
  }

  /** Points that others keep writing must not keep the rest from being deleted. */
  private boolean mayContinue() {
    return writeFailure == null
        || (writeFailure.isStale() && refusedIds.size() < Limits.MAX_POINTS_PER_REQUEST);
  }

  private CompletableFuture<?> deleteIds(CollectionRoute route, long[] ids) {
    var keptIds = new LongOpenHashSet();
    return sender
        .sendDelete(
            route, PointBatch.createDelete(ids), new WriteSender.Conditional(condition, keptIds))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                var exception = (WriteException) CoppiceException.unwrapFailure(failure);
                recordFailure(exception);
                keptIds.addAll(LongList.of(exception.getRefusedIds()));
                keptIds.addAll(LongList.of(exception.getUnknownIds()));
              }
              deletedCount += ids.length - keptIds.size();
              onDeleted.accept(ids.length - keptIds.size());
              return true;
            });
  }

  private void recordFailure(WriteException exception) {
    refusedIds.addElements(refusedIds.size(), exception.getRefusedIds());
    unknownIds.addElements(unknownIds.size(), exception.getUnknownIds());
    if (writeFailure == null || !exception.isStale()) {
      writeFailure = exception;
    }
  }

  private WriteException createFailure(@Nullable Throwable cause) {
    if (!(cause instanceof CoppiceException failure)) {
      throw new IllegalStateException("a delete by filter has failed", cause);
    }
    return new WriteException(
        unknownIds.isEmpty() ? failure.getCode() : ErrorCode.OUTCOME_UNKNOWN,
        "%d points were deleted, and others may still match; the delete is safe to repeat: %s"
            .formatted(deletedCount, failure.getMessage()),
        refusedIds.toLongArray(),
        unknownIds.toLongArray(),
        failure instanceof WriteException write && write.isStale(),
        /* hasShardReply= */ true,
        /* mayHaveEffect= */ deletedCount > 0 || !unknownIds.isEmpty());
  }
}
