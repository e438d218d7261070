package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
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
  private double retryTokens = MAX_RETRY_TOKENS;
  private long nextBackgroundSyncNanos;

  SearchSender(
      Scheduler scheduler, ClusterMap map, MapSynchronizer synchronizer, GroupCaller caller) {
    this.scheduler = scheduler;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
  }

  CompletableFuture<SearchResult> search(Query query, long deadlineNanos) {
    var search = new PendingSearch(query, deadlineNanos);
    search.send();
    return search.future;
  }

  private final class PendingSearch {
    final CompletableFuture<SearchResult> future = new CompletableFuture<>();
    private final Query query;
    private final long deadlineNanos;
    private long backoffNanos = FIRST_BACKOFF_NANOS;
    private long homeLabel;
    private boolean isWide;

    PendingSearch(Query query, long deadlineNanos) {
      this.query = query;
      this.deadlineNanos = deadlineNanos;
    }

    void send() {
      homeLabel = map.getTree().findLikelyLeaf(query.vector()).owner();
      caller.callReplica(
          homeLabel, choosePreference(), this::createRequest, deadlineNanos, this::handleOutcome);
    }

    private ReplicaPreference choosePreference() {
      if (isWide) {
        return ReplicaPreference.RANDOM_NODE;
      }
      return query.allowPartial()
          ? ReplicaPreference.ANY_NODE_FOR_PARTIAL_RESULT
          : ReplicaPreference.ANY_NODE;
    }

    private SearchRequest createRequest() {
      return new SearchRequest(
          query.vector(),
          query.k(),
          query.allowPartial(),
          Replies.getRemainingMillis(scheduler, deadlineNanos),
          isWide,
          caller.takeWithheldCount(homeLabel));
    }

    private void handleOutcome(GroupCaller.Outcome outcome) {
      if (outcome.reply() instanceof SearchReply reply) {
        retryTokens = Math.min(MAX_RETRY_TOKENS, retryTokens + RETRY_TOKENS_PER_ANSWER);
        updateMap(homeLabel, reply, outcome.address());
        future.complete(createResult(reply));
      } else if (outcome.reply() instanceof WideQueryReply && !isWide) {
        isWide = true;
        send();
      } else {
        retryOrFail(Replies.toError(outcome.reply()));
      }
    }

    private void retryOrFail(ErrorReply error) {
      if (error.code() != ErrorCode.OVERLOADED
          || retryTokens < 1
          || scheduler.nanoTime() + 2 * backoffNanos >= deadlineNanos) {
        future.completeExceptionally(error.toException());
        return;
      }
      retryTokens--;
      scheduler.schedule(
          scheduler.getRandom().nextLong(backoffNanos / 2, backoffNanos), this::send);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
    }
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
