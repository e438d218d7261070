package dev.coppice.client.search;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.rpc.Replies;
import dev.coppice.geometry.TreeNode;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchMessage.WideQueryReply;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReadTarget;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends each query to a replica of its home cell, which coordinates it. */
public final class SearchSender {
  /** How often a client follows changes of the map that have not affected its queries. */
  private static final long BACKGROUND_SYNC_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final CostPredictor costPredictor = new CostPredictor();
  private long nextBackgroundSyncNanos;

  public SearchSender(
      Scheduler scheduler, ClusterMap map, MapSynchronizer synchronizer, GroupCaller caller) {
    this.scheduler = scheduler;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
  }

  public CompletableFuture<SearchResult> search(
      CollectionRoute route, BoundQuery query, long deadlineNanos) {
    var search = new PendingSearch(route, query, deadlineNanos);
    search.send();
    return search.future;
  }

  private final class PendingSearch implements GroupCaller.ReadFactory {
    final CompletableFuture<SearchResult> future = new CompletableFuture<>();
    private final BoundQuery bound;
    private final float[] homeVector;
    private final Query query;
    private final CollectionRoute route;
    private final long deadlineNanos;
    private final int costKey;
    private final int costClass;
    private long homeLeafId;
    private long homeLabel;
    private boolean isWide;

    /**
     * Within a maximum distance, one neighbor more than {@code k} shows whether {@code k} cuts off.
     */
    private final int requestedCount;

    /** The tree in which {@link #homeLabel} was found exactly, or -1 while it is only likely. */
    private long homeTreeChangeCount = -1;

    PendingSearch(CollectionRoute route, BoundQuery bound, long deadlineNanos) {
      this.route = route;
      this.bound = bound;
      query = bound.query();
      SearchOptions options = bound.options();
      homeVector =
          QueryRegion.create(
                  route.getSpec(), query.vector(), options == null ? null : options.filter())
              .getHomeVector();
      this.deadlineNanos = deadlineNanos;
      requestedCount = query.k() + (Double.isFinite(query.maxDistance()) ? 1 : 0);
      costKey = CostPredictor.computeKey(query);
      costClass = costPredictor.predictClass(costKey);
    }

    void send() {
      setHomeLeaf(map.getTree(route.getSpec().id()).findLikelyLeaf(homeVector));
      homeTreeChangeCount = -1;
      caller.callReplica(
          homeLabel, costClass, chooseTarget(), this, deadlineNanos, this::handleOutcome);
    }

    private void setHomeLeaf(TreeNode leaf) {
      homeLeafId = leaf.id();
      homeLabel = leaf.owner();
    }

    private ReadTarget chooseTarget() {
      if (isWide) {
        return ReadTarget.RANDOM_NODE;
      }
      return query.allowPartial()
          ? ReadTarget.REPLICA_OR_PARTIAL_RESULT
          : ReadTarget.REPLICA_OR_PROXY;
    }

    @Override
    public long findCurrentGroupId(long groupId) {
      if (homeTreeChangeCount != map.getTreeChangeCount(route.getSpec().id())) {
        homeTreeChangeCount = map.getTreeChangeCount(route.getSpec().id());
        setHomeLeaf(map.getTree(route.getSpec().id()).findLeaf(homeVector));
      }
      return homeLabel;
    }

    @Override
    public Message createRequest(
        int demandCount, boolean isLastCredit, int cellTimeoutMillis, boolean willRetry) {
      return route.wrap(
          new SearchRequest(
              query.vector(),
              requestedCount,
              query.allowPartial(),
              Replies.getRemainingMillis(scheduler, deadlineNanos),
              isWide,
              demandCount,
              isLastCredit,
              query.maxDistance(),
              costClass,
              /* isLeaseForbidden= */ true,
              cellTimeoutMillis,
              willRetry,
              bound.options(),
              homeLeafId));
    }

    private void handleOutcome(GroupCaller.Outcome outcome) {
      if (outcome.reply() instanceof SearchReply reply) {
        costPredictor.recordClass(
            costKey, reply.costClass(), reply.isCongested() || reply.isOverloaded());
        updateMap(homeLabel, reply, outcome.address());
        future.complete(createResult(reply, bound, requestedCount));
      } else if (outcome.reply() instanceof WideQueryReply && !isWide) {
        isWide = true;
        send();
      } else {
        future.completeExceptionally(Replies.toError(outcome.reply()).toException());
      }
    }
  }

  /** Fetches a newer map at once if it routes this query differently, and otherwise rarely. */
  private void updateMap(long homeLabel, SearchReply reply, @Nullable String address) {
    long nowNanos = scheduler.nanoTime();
    // Nodes hear of a cache set before their map has the version that publishes it.
    boolean hasNewerCopies =
        reply.homeLabel() == homeLabel
            && reply.homePlacementVersion() > map.getCopiesVersion(homeLabel);
    if (hasNewerCopies
        || (reply.mapVersion() > map.getVersion()
            && (reply.homeLabel() != homeLabel
                || map.getPlacement(homeLabel) == null
                || nowNanos >= nextBackgroundSyncNanos))) {
      nextBackgroundSyncNanos = nowNanos + BACKGROUND_SYNC_INTERVAL_NANOS;
      synchronizer.refresh(address);
    }
  }

  private static SearchResult createResult(
      SearchReply reply, BoundQuery bound, int requestedCount) {
    int foundCount = bound.countWithinDistance(reply.squaredDistances());
    var neighborArray = new SearchResult.Neighbor[Math.min(bound.query().k(), foundCount)];
    Arrays.setAll(
        neighborArray,
        index -> new SearchResult.Neighbor(reply.ids()[index], reply.squaredDistances()[index]));
    List<SearchResult.Neighbor> page = List.of(neighborArray);
    boolean isExact = reply.missingCells().length == 0;
    boolean hasMore = !isExact || foundCount == requestedCount;
    List<String> payloads =
        reply.payloads().isEmpty()
            ? List.of()
            : reply.payloads().stream().limit(page.size()).map(Payloads::toJson).toList();
    var neighbors =
        new NeighborList(
            page,
            payloads,
            reply.profiles(),
            hasMore,
            isExact && hasMore ? bound.cursor().advance(page) : null);
    var stats =
        new SearchResult.Stats(reply.cellsVisited(), reply.nodesVisited(), reply.vectorsScanned());
    if (isExact) {
      return new SearchResult.Exact(neighbors, stats);
    }
    return new SearchResult.Partial(
        neighbors,
        stats,
        Arrays.stream(reply.missingCells()).boxed().toList(),
        reply.exactWithinDistance());
  }
}
