package dev.coppice.client.lookup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.rpc.Replies;
import dev.coppice.payload.Condition;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.FilterUnknown;
import dev.coppice.protocol.message.LookupMessage.PolledScan;
import dev.coppice.protocol.message.LookupMessage.ScanPending;
import dev.coppice.protocol.message.LookupMessage.ShardLookup;
import dev.coppice.protocol.message.LookupMessage.ShardScan;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the counts and pages of one lookup, which all have the same condition. It sends a large
 * condition once to each node, and polls the shards that take long.
 */
final class ShardScans {
  private static final int MAX_INLINE_CONDITION_BYTES = 8 << 10;
  private static final long MAX_POLL_MILLIS = 1000;

  private final Scheduler scheduler;
  private final GroupCaller groupCaller;
  private final CollectionRoute route;
  private final Duration timeout;
  private final LookupCaller caller;

  /** For each node, the latest request that has carried the condition to it. */
  private final Map<String, CompletableFuture<?>> uploadsByAddress = new HashMap<>();

  /** Null until the first request; 0 if each request carries the condition. */
  private @Nullable Long filterId;

  private int endedUploadCount;
  private long lastResultNanos = Long.MIN_VALUE;

  ShardScans(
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
  }

  /** Returns whether all nodes know {@link PolledScan}. */
  boolean isPolled() {
    return groupCaller.getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG;
  }

  <T> CompletableFuture<T> scanShard(ShardScan scan, Class<T> replyType) {
    CompletableFuture<GroupCaller.Outcome> result =
        isPolled()
            ? pollShard(scan, drawId(), scheduler.nanoTime())
            : callLeader(scan.shardIndex(), () -> scan);
    return result.thenApply(
        outcome -> {
          if (!replyType.isInstance(outcome.reply())) {
            throw Replies.toError(outcome.reply()).toException();
          }
          lastResultNanos = scheduler.nanoTime();
          return replyType.cast(outcome.reply());
        });
  }

  private CompletableFuture<GroupCaller.Outcome> pollShard(
      ShardScan scan, long scanId, long startNanos) {
    ShardScan sentScan = getFilterId(scan.condition()) == 0 ? scan : scan.withoutCondition();
    int earlierUploadCount = endedUploadCount;
    return sendPoll(sentScan, scanId)
        .thenCompose(
            outcome ->
                // The request may have overtaken the upload of another.
                outcome.reply() instanceof FilterUnknown && endedUploadCount > earlierUploadCount
                    ? pollShard(scan, scanId, startNanos)
                    : continueScan(scan, scanId, startNanos, outcome));
  }

  private CompletableFuture<GroupCaller.Outcome> continueScan(
      ShardScan scan, long scanId, long startNanos, GroupCaller.Outcome outcome) {
    if (!(outcome.reply() instanceof ScanPending || outcome.reply() instanceof FilterUnknown)) {
      return completedFuture(outcome);
    }
    // The shard may be waiting for a thread that the other shards of this lookup have used.
    if (scheduler.nanoTime() - Math.max(startNanos, lastResultNanos) >= timeout.toNanos()) {
      throw new CoppiceException(
          ErrorCode.DEADLINE_EXCEEDED,
          "ID shard %d has not evaluated the filter within the timeout of %d ms"
              .formatted(scan.shardIndex(), timeout.toMillis()));
    }
    if (outcome.reply() instanceof ScanPending) {
      return pollShard(scan, scanId, startNanos);
    }
    String address = String.valueOf(outcome.address());
    CompletableFuture<?> earlierUpload = uploadsByAddress.get(address);
    if (earlierUpload != null && !earlierUpload.isDone()) {
      return earlierUpload.thenCompose(_ -> pollShard(scan, scanId, startNanos));
    }
    CompletableFuture<GroupCaller.Outcome> upload =
        sendPoll(scan, scanId).whenComplete((_, _) -> endedUploadCount++);
    uploadsByAddress.put(address, upload);
    return upload.thenCompose(next -> continueScan(scan, scanId, startNanos, next));
  }

  private CompletableFuture<GroupCaller.Outcome> sendPoll(ShardScan scan, long scanId) {
    int waitMillis = (int) Math.min(MAX_POLL_MILLIS, timeout.toMillis() / 4);
    long sentFilterId = getFilterId(scan.condition());
    long groupId = Ids.getShardGroupId(scan.shardIndex());
    return callLeader(
        scan.shardIndex(),
        () ->
            new PolledScan(
                scan, scanId, sentFilterId, waitMillis, groupCaller.isLeaderUnresponsive(groupId)));
  }

  private long getFilterId(@Nullable Condition condition) {
    if (filterId == null) {
      boolean isLarge = condition != null && condition.estimateBytes() > MAX_INLINE_CONDITION_BYTES;
      filterId = isLarge ? drawId() : 0;
    }
    return filterId;
  }

  private long drawId() {
    return scheduler.getRandom().nextLong() | 1;
  }

  /** Asks the shard's leader, which alone knows at once when the cells have its latest writes. */
  private CompletableFuture<GroupCaller.Outcome> callLeader(
      int shardIndex, Supplier<ShardLookup> createRequest) {
    var future = new CompletableFuture<GroupCaller.Outcome>();
    groupCaller.callLeader(
        Ids.getShardGroupId(shardIndex),
        () -> route.wrap(createRequest.get()),
        scheduler.nanoTime(),
        scheduler.nanoTime() + timeout.toNanos(),
        caller::isAbandoned,
        future::complete);
    return future;
  }
}
