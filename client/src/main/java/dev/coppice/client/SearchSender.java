package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ClientMessage.WideQueryReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReplicaPreference;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends each query to a replica of its home cell, which coordinates it. */
final class SearchSender {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  /**
   * Each answered query allows this many retries after {@code OVERLOADED}. That absorbs a burst;
   * under a lasting overload most refused queries fail at once.
   */
  private static final double RETRY_TOKENS_PER_ANSWER = 0.1;

  private static final double MAX_RETRY_TOKENS = 32;

  /** How often a client follows changes of the map that have not affected its queries. */
  private static final long BACKGROUND_SYNC_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final OverloadThrottle throttle;
  private double retryTokens = MAX_RETRY_TOKENS;
  private long nextBackgroundSyncNanos;

  SearchSender(
      Scheduler scheduler, ClusterMap map, MapSynchronizer synchronizer, GroupCaller caller) {
    this.scheduler = scheduler;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
    throttle = new OverloadThrottle(scheduler.getRandom());
  }

  CompletableFuture<SearchResult> search(Query query, long deadlineNanos) {
    var future = new CompletableFuture<SearchResult>();
    send(query, /* isWide= */ false, deadlineNanos, FIRST_BACKOFF_NANOS, future);
    return future;
  }

  private void send(
      Query query,
      boolean isWide,
      long deadlineNanos,
      long backoffNanos,
      CompletableFuture<SearchResult> future) {
    long homeLabel = map.getTree().findLikelyLeaf(query.vector()).owner();
    if (!isWide && !throttle.tryAdmit(homeLabel, scheduler.nanoTime())) {
      var error =
          new ErrorReply(
              ErrorCode.OVERLOADED,
              Ids.formatGroup(homeLabel) + " has more queries than it can serve; retry later");
      retryOrFail(error, query, isWide, deadlineNanos, backoffNanos, future);
      return;
    }
    caller.callReplica(
        homeLabel,
        isWide ? ReplicaPreference.RANDOM_NODE : ReplicaPreference.ANY_NODE,
        () ->
            new SearchRequest(
                query.vector(),
                query.k(),
                query.allowPartial(),
                Replies.getRemainingMillis(scheduler, deadlineNanos),
                isWide,
                throttle.takeWithheldCount(homeLabel, scheduler.nanoTime())),
        deadlineNanos,
        outcome -> {
          if (outcome.reply() instanceof SearchReply reply) {
            retryTokens = Math.min(MAX_RETRY_TOKENS, retryTokens + RETRY_TOKENS_PER_ANSWER);
            throttle.recordAnswer(homeLabel, scheduler.nanoTime());
            updateMap(homeLabel, reply, outcome.address());
            future.complete(createResult(reply));
            return;
          }
          if (outcome.reply() instanceof WideQueryReply && !isWide) {
            send(query, /* isWide= */ true, deadlineNanos, backoffNanos, future);
            return;
          }
          ErrorReply error = Replies.toError(outcome.reply());
          if (error.code() == ErrorCode.OVERLOADED) {
            // The cell may have new read replicas.
            synchronizer.refresh(outcome.address());
            if (!isWide) {
              throttle.recordRefusal(homeLabel, scheduler.nanoTime());
            }
          }
          retryOrFail(error, query, isWide, deadlineNanos, backoffNanos, future);
        });
  }

  private void retryOrFail(
      ErrorReply error,
      Query query,
      boolean isWide,
      long deadlineNanos,
      long backoffNanos,
      CompletableFuture<SearchResult> future) {
    if (error.code() != ErrorCode.OVERLOADED
        || retryTokens < 1
        || scheduler.nanoTime() + 2 * backoffNanos >= deadlineNanos) {
      future.completeExceptionally(error.toException());
      return;
    }
    retryTokens--;
    long nextBackoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
    scheduler.schedule(
        scheduler.getRandom().nextLong(backoffNanos / 2, backoffNanos),
        () -> send(query, isWide, deadlineNanos, nextBackoffNanos, future));
  }

  /** Fetches a newer map at once if it routes this query differently, and otherwise rarely. */
  private void updateMap(long homeLabel, SearchReply reply, @Nullable String address) {
    if (reply.mapVersion() <= map.getVersion()) {
      return;
    }
    Placement placement = map.getPlacement(homeLabel);
    long nowNanos = scheduler.nanoTime();
    if (reply.homeLabel() != homeLabel
        || placement == null
        || reply.homePlacementVersion() > placement.version()
        || nowNanos >= nextBackgroundSyncNanos) {
      nextBackgroundSyncNanos = nowNanos + BACKGROUND_SYNC_INTERVAL_NANOS;
      synchronizer.refresh(address);
    }
  }

  private static SearchResult createResult(SearchReply reply) {
    var neighborArray = new SearchResult.Neighbor[reply.ids().length];
    Arrays.setAll(
        neighborArray,
        index -> new SearchResult.Neighbor(reply.ids()[index], reply.squaredDistances()[index]));
    List<SearchResult.Neighbor> neighbors = List.of(neighborArray);
    var stats =
        new SearchResult.Stats(reply.cellsVisited(), reply.nodesVisited(), reply.vectorsScanned());
    if (reply.missingCells().length == 0) {
      return new SearchResult.Exact(neighbors, stats);
    }
    return new SearchResult.Partial(
        neighbors,
        stats,
        Arrays.stream(reply.missingCells()).boxed().toList(),
        reply.exactWithinDistance());
  }
}
