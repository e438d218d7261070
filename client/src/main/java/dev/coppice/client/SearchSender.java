package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReplicaPreference;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends each query to a replica of its home cell, which coordinates it. */
final class SearchSender {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  /**
   * How many queries may wait to retry after {@code OVERLOADED}. This absorbs a burst; under a
   * lasting overload the limit is reached and further queries fail at once.
   */
  private static final int MAX_WAITING_COUNT = 512;

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private int waitingCount;

  SearchSender(
      Scheduler scheduler, ClusterMap map, MapSynchronizer synchronizer, GroupCaller caller) {
    this.scheduler = scheduler;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
  }

  CompletableFuture<SearchResult> search(Query query, long deadlineNanos) {
    var future = new CompletableFuture<SearchResult>();
    send(query, deadlineNanos, FIRST_BACKOFF_NANOS, future);
    return future;
  }

  private void send(
      Query query, long deadlineNanos, long backoffNanos, CompletableFuture<SearchResult> future) {
    caller.callReplica(
        map.getTree().findLeaf(query.vector()).owner(),
        ReplicaPreference.ANY_NODE,
        () ->
            new SearchRequest(
                query.vector(),
                query.k(),
                query.allowPartial(),
                Replies.getRemainingMillis(scheduler, deadlineNanos)),
        deadlineNanos,
        outcome -> {
          if (outcome.reply() instanceof SearchReply reply
              && reply.mapVersion() > map.getVersion()) {
            synchronizer.refresh(outcome.address());
          }
          if (outcome.reply() instanceof ErrorReply error
              && error.code() == ErrorCode.OVERLOADED
              && waitingCount < MAX_WAITING_COUNT
              && scheduler.nanoTime() + 2 * backoffNanos < deadlineNanos) {
            // New read replicas may be the cure.
            synchronizer.refresh(null);
            waitingCount++;
            scheduler.schedule(
                scheduler.getRandom().nextLong(backoffNanos / 2, backoffNanos),
                () -> {
                  waitingCount--;
                  send(query, deadlineNanos, Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos), future);
                });
          } else {
            Replies.complete(
                future, outcome.reply(), SearchReply.class, SearchSender::createResult);
          }
        });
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
