package dev.coppice.client.lookup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.rpc.Replies;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.CountReply;
import dev.coppice.protocol.message.LookupMessage.CountRequest;
import dev.coppice.protocol.message.LookupMessage.GetPointsReply;
import dev.coppice.protocol.message.LookupMessage.GetPointsRequest;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.LookupMessage.ShardScan;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.ReadTarget;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one lookup to the ID shards of one collection. Each has its own timeout, so a
 * lookup of any size continues while it makes progress.
 */
public final class ShardLookups {
  /** The copies of a condition that the requests in flight may carry together. */
  private static final long CONDITION_WINDOW_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private final GroupCaller groupCaller;
  private final CollectionRoute route;
  private final Duration timeout;
  private final LookupCaller caller;
  private final Long2ObjectMap<FoundPoint> foundPoints = new Long2ObjectOpenHashMap<>();
  private final LookupMemory memory;
  private final ShardScans scans;
  private long foundBytes;
  private int requestedIdCount;
  private int readIdCount;
  private long matchCount;

  public ShardLookups(
      Scheduler scheduler,
      GroupCaller groupCaller,
      CollectionRoute route,
      Duration timeout,
      LookupCaller caller) {
    this.scheduler = scheduler;
    this.groupCaller = groupCaller;
    this.route = route;
    this.timeout = timeout;
    this.caller = caller;
    memory = new LookupMemory(caller, foundPoints::clear);
    scans = new ShardScans(scheduler, groupCaller, route, timeout, caller);
  }

  /** Yields the points that exist, in the order in which their ids first occur. */
  public CompletableFuture<PointRows> getPoints(long[] ids, Projection projection) {
    var distinctIds = new LongLinkedOpenHashSet(ids);
    requestedIdCount = distinctIds.size();
    var idsByShard = new TreeMap<Integer, LongList>();
    distinctIds.forEach(
        (long id) ->
            idsByShard
                .computeIfAbsent(route.getSpec().findShardIndex(id), _ -> new LongArrayList())
                .add(id));
    int maxIdCount = idsByShard.values().stream().mapToInt(LongList::size).max().orElse(0);
    return TaskWindow.runTasks(
            idsByShard.entrySet(),
            reserveWindow(null, projection, maxIdCount, idsByShard.size()),
            entry -> getShardPoints(entry.getKey(), entry.getValue(), 0, projection))
        .thenApply(
            _ ->
                FoundPoint.joinPoints(
                    distinctIds
                        .longStream()
                        .mapToObj(foundPoints::get)
                        .filter(Objects::nonNull)
                        .toList()));
  }

  private CompletableFuture<@Nullable Void> getShardPoints(
      int shardIndex, LongList ids, int startIndex, Projection projection) {
    if (startIndex == ids.size()) {
      return completedFuture(null);
    }
    checkCallerWaits();
    long[] requestIds =
        ids.subList(startIndex, Math.min(ids.size(), startIndex + Limits.MAX_IDS_PER_SHARD_GET))
            .toLongArray();
    Message request = route.wrap(new GetPointsRequest(shardIndex, requestIds, projection));
    var future = new CompletableFuture<GetPointsReply>();
    groupCaller.callReplica(
        Ids.getShardGroupId(shardIndex),
        /* costClass= */ 0,
        ReadTarget.REPLICA,
        (_, _, _, _) -> request,
        createDeadline(),
        outcome ->
            Replies.complete(future, outcome.reply(), GetPointsReply.class, Function.identity()));
    return future.<@Nullable Void>thenCompose(
        reply -> {
          if (memory.isRefused()) {
            return completedFuture(null);
          }
          for (int row = 0; row < reply.points().ids().length; row++) {
            var point = FoundPoint.copyRow(reply.points(), row);
            foundPoints.put(point.id(), point);
            foundBytes += point.getByteCount();
          }
          readIdCount += reply.readCount();
          memory.reserveBytes(foundBytes, (double) readIdCount / requestedIdCount);
          return getShardPoints(shardIndex, ids, startIndex + reply.readCount(), projection);
        });
  }

  /** Yields the number of points that match {@code condition}, or of all if it is null. */
  public CompletableFuture<Long> countPoints(@Nullable Condition condition) {
    return TaskWindow.runTasks(
            listShardIndexes(),
            getScanWindowSize(condition),
            shardIndex ->
                scanShard(new CountRequest(shardIndex, condition), CountReply.class)
                    .thenAccept(reply -> matchCount += reply.count()))
        .thenApply(_ -> matchCount);
  }

  /** Yields up to {@code limit} matches of all shards, in the order of their ids. */
  public CompletableFuture<ScrollReply> scrollPoints(
      @Nullable Condition condition, long firstId, int limit, Projection projection) {
    return new PageMerge(this, caller, condition, firstId, limit, projection).readPage();
  }

  public List<Integer> listShardIndexes() {
    return route.getSpec().streamShardIndexes().boxed().toList();
  }

  public CompletableFuture<ScrollReply> readPage(ScrollRequest request) {
    return scanShard(request, ScrollReply.class);
  }

  private <T> CompletableFuture<T> scanShard(ShardScan scan, Class<T> replyType) {
    checkCallerWaits();
    return scans.scanShard(scan, replyType);
  }

  /** Returns how many requests that each carry {@code condition} may be in flight. */
  public static int getWindowSize(@Nullable Condition condition) {
    long conditionBytes = condition == null ? 1 : condition.estimateBytes();
    return Math.clamp(
        CONDITION_WINDOW_BYTES / conditionBytes, 1, TaskWindow.DEFAULT_MAX_TASK_COUNT);
  }

  private int getScanWindowSize(@Nullable Condition condition) {
    return getWindowSize(scans.isPolled() ? null : condition);
  }

  /** Returns how many requests for {@code pointCount} points each the caller has memory for. */
  int reserveWindow(
      @Nullable Condition condition, Projection projection, int pointCount, int shardCount) {
    return caller.reserveReplies(
        projection.getMaxReplyBytes(pointCount, route.getSpec().dimension()),
        Math.clamp(shardCount, 1, getScanWindowSize(condition)));
  }

  private void checkCallerWaits() {
    if (caller.isAbandoned()) {
      throw GroupCaller.ABANDONED.toException();
    }
  }

  private long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }
}
