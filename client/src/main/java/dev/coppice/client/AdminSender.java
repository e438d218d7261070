package dev.coppice.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.collection.CollectionRouter;
import dev.coppice.client.ingest.ImportSession;
import dev.coppice.client.rpc.Replies;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.AdminMessage.StatsReply;
import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.CursorAction;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.protocol.status.RecoveryReport;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the requests of operators and tools. */
final class AdminSender {
  /** One page of an export, with the node that holds the cursor for the next one. */
  record ExportPage(ExportReply reply, String address) {}

  /** Far less than the restart of a node takes. */
  static final long REFRESH_INTERVAL_PER_NODE_NANOS = MILLISECONDS.toNanos(300);

  /** What a page in transit may take beyond the timeout. Its cursor expires after this time. */
  private static final long PAGE_TRANSFER_NANOS = SECONDS.toNanos(60);

  /** Several renewals may be lost within the 60 s after which a cursor expires. */
  private static final long CURSOR_RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** The caller waits for a release, and the cursor expires without one. */
  private static final long CURSOR_RELEASE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final long PLAN_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  private final Rpc rpc;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final CollectionRouter router;
  private final long timeoutNanos;
  private long lastRefreshNanos;

  AdminSender(
      Rpc rpc,
      ClusterMap map,
      MapSynchronizer synchronizer,
      GroupCaller caller,
      CollectionRouter router,
      long timeoutNanos) {
    this.router = router;
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
    this.timeoutNanos = timeoutNanos;
    lastRefreshNanos = rpc.getScheduler().nanoTime();
  }

  CompletableFuture<ClusterStatus> getStatus(boolean isSummary) {
    var future = new CompletableFuture<StatusReply>();
    callAnyNode(
        new StatusRequest(isSummary),
        createDeadline(),
        reply -> Replies.complete(future, reply, StatusReply.class, status -> status));
    // The status of a large cluster has megabytes, which would delay the client's other requests.
    return future.thenApplyAsync(StatusReplies::decode);
  }

  CompletableFuture<List<String>> findUpgradeBlockers() {
    return CompletableFuture.completedFuture(map.findUpgradeBlockers());
  }

  CompletableFuture<NodeStats> getNodeStats(String address) {
    var future = new CompletableFuture<NodeStats>();
    rpc.call(
        address,
        new StatsRequest(),
        timeoutNanos,
        2,
        reply -> Replies.complete(future, reply, StatsReply.class, StatsReply::stats));
    return future;
  }

  CompletableFuture<PurgeReply> purgeNode(
      String address, long purgeId, boolean allowsTransfers, boolean keepsDamagedFiles) {
    if (keepsDamagedFiles && map.getFeatureLevel() < FeatureLevel.VERSIONED_CATALOG) {
      return CompletableFuture.failedFuture(
          new CoppiceException(
              ErrorCode.UNAVAILABLE, "the upgrade to release 0.8.0 is not in effect"));
    }
    var future = new CompletableFuture<PurgeReply>();
    rpc.call(
        address,
        new PurgeRequest(
            purgeId,
            map.getCollections().getLastDeletionVersion(),
            allowsTransfers,
            keepsDamagedFiles),
        timeoutNanos,
        2,
        reply -> Replies.complete(future, reply, PurgeReply.class, progress -> progress));
    return future;
  }

  CompletableFuture<Map<String, List<float[]>>> findCopiedVectors() {
    return syncMap()
        .thenApply(
            _ ->
                map.getCollections()
                    .streamRecords()
                    .filter(record -> record.state() == CollectionRecord.State.ACTIVE)
                    .collect(
                        Collectors.toMap(
                            CollectionRecord::name,
                            record ->
                                map.getTree(record.getId()).getNodes().stream()
                                    .flatMap(
                                        node ->
                                            node.division() instanceof Division.Balls balls
                                                ? balls.streamPointCenters()
                                                : Stream.empty())
                                    .flatMap(center -> record.spec().findVector(center).stream())
                                    .toList())));
  }

  CompletableFuture<@Nullable Void> setDraining(String address, boolean isDraining) {
    var future = new CompletableFuture<@Nullable Void>();
    callAnyNode(
        new DrainRequest(address, isDraining),
        createDeadline(),
        reply -> Replies.complete(future, reply, OkReply.class, _ -> null));
    return future;
  }

  /**
   * The first seed that answers coordinates, so that a plan and its execution have the same side of
   * a partition. Without one, any node that answers does.
   */
  CompletableFuture<RecoveryReport> recover(
      RecoveryOptions options, Consumer<RecoveryReport> onProgress) {
    var readyAddress = new CompletableFuture<String>();
    findReadySeed(0, readyAddress);
    return readyAddress
        .thenCompose(address -> chooseCoordinator(address))
        .thenCompose(
            address -> new RepairPoller(rpc, address, timeoutNanos, onProgress).start(options));
  }

  /** Brings the cached map up to date with some node. */
  CompletableFuture<@Nullable Void> syncMap() {
    var future = new CompletableFuture<@Nullable Void>();
    synchronizer.syncCompletely(() -> future.complete(null));
    return future;
  }

  /**
   * Refreshes the map several times within one rolling restart. Otherwise a client that is idle, or
   * whose requests all succeed, would learn of no new address until the last one that it knows has
   * gone.
   */
  void refreshMapIfDue() {
    long nowNanos = rpc.getScheduler().nanoTime();
    if (nowNanos - lastRefreshNanos > map.getNodes().size() * REFRESH_INTERVAL_PER_NODE_NANOS) {
      lastRefreshNanos = nowNanos;
      synchronizer.refresh(null);
    }
  }

  /** Returns whether the cached tree is a single leaf, which a bulk import can still divide. */
  boolean isUndivided() {
    return getRoot().isLeaf();
  }

  /**
   * Grafts {@code plan} at the root. It has no effect if the root has been divided. Like the other
   * steps of an import, it outlasts an outage of {@link ImportSession#MAX_STALL_NANOS}.
   */
  CompletableFuture<@Nullable Void> partition(BulkPlan plan) {
    var future = new CompletableFuture<@Nullable Void>();
    sendPlan(plan, rpc.getScheduler().nanoTime() + ImportSession.MAX_STALL_NANOS, future);
    return future;
  }

  private void sendPlan(
      BulkPlan plan, long retryDeadlineNanos, CompletableFuture<@Nullable Void> future) {
    if (isCollectionDeleted()) {
      future.completeExceptionally(createDeletionError());
      return;
    }
    if (!isUndivided()) {
      future.complete(null); // The root's last owner may have retired.
      return;
    }
    long label = getRoot().owner();
    caller.callLeader(
        label,
        () -> new PartitionRequest(label, plan.nodes(), plan.leafGroups()),
        createDeadline(),
        outcome -> {
          if (outcome.reply() instanceof OkReply
              || Replies.isFinal(Replies.toError(outcome.reply()).code())
              || rpc.getScheduler().nanoTime() > retryDeadlineNanos) {
            Replies.complete(future, outcome.reply(), OkReply.class, _ -> null);
          } else {
            rpc.getScheduler()
                .schedule(PLAN_RETRY_DELAY_NANOS, () -> sendPlan(plan, retryDeadlineNanos, future));
          }
        });
  }

  /** Reads the page of an ID shard after {@code previous}, or the first page of a new snapshot. */
  CompletableFuture<ExportPage> readExportPage(int shardIndex, @Nullable ExportPage previous) {
    var future = new CompletableFuture<ExportPage>();
    BiConsumer<Message, @Nullable String> onReply =
        (reply, address) ->
            Replies.complete(
                future,
                reply,
                ExportReply.class,
                page -> new ExportPage(page, requireNonNull(address)));
    if (previous == null) {
      caller.downloadFromLeader(
          Ids.getShardGroupId(toClusterIndex(shardIndex)),
          new ExportRequest(toClusterIndex(shardIndex), 0),
          createDeadline(),
          PAGE_TRANSFER_NANOS,
          outcome -> onReply.accept(outcome.reply(), outcome.address()));
    } else {
      rpc.callWithIdleTimeout(
          previous.address(),
          new ExportRequest(toClusterIndex(shardIndex), previous.reply().cursorId()),
          timeoutNanos + PAGE_TRANSFER_NANOS,
          timeoutNanos,
          4,
          reply -> onReply.accept(reply, previous.address()));
    }
    return future;
  }

  /** Renews the cursor of {@code page} periodically while {@code isInUse} returns true. */
  CompletableFuture<@Nullable Void> startCursorRenewal(
      int shardIndex, ExportPage page, BooleanSupplier isInUse) {
    var renewal =
        new ExportRequest(toClusterIndex(shardIndex), page.reply().cursorId(), CursorAction.RENEW);
    scheduleRenewal(page.address(), renewal, isInUse);
    return CompletableFuture.completedFuture(null);
  }

  private void scheduleRenewal(String address, ExportRequest renewal, BooleanSupplier isInUse) {
    rpc.getScheduler()
        .schedule(
            CURSOR_RENEWAL_INTERVAL_NANOS,
            () -> {
              if (isInUse.getAsBoolean()) {
                scheduleRenewal(address, renewal, isInUse);
                rpc.call(address, renewal, CURSOR_RENEWAL_INTERVAL_NANOS, _ -> {});
              }
            });
  }

  /** Tries to release the cursor of {@code page}. The future completes normally in any case. */
  CompletableFuture<@Nullable Void> releaseCursor(int shardIndex, ExportPage page) {
    var future = new CompletableFuture<@Nullable Void>();
    rpc.call(
        page.address(),
        new ExportRequest(
            toClusterIndex(shardIndex), page.reply().cursorId(), CursorAction.RELEASE),
        CURSOR_RELEASE_TIMEOUT_NANOS,
        _ -> future.complete(null));
    return future;
  }

  long getRecoveryId() {
    return map.getRecovery().getRunId();
  }

  /** Yields the number of cells that own a leaf, after a sync of the map. */
  CompletableFuture<Integer> countLeafOwners() {
    return syncMap()
        .thenRun(
            () -> {
              if (isCollectionDeleted()) {
                throw createDeletionError();
              }
            })
        .thenApply(
            _ ->
                (int)
                    getTreeNodes().stream()
                        .filter(node -> node.isLeaf() && node.owner() != TreeNode.NO_OWNER)
                        .mapToLong(TreeNode::owner)
                        .distinct()
                        .count());
  }

  List<TreeNode> getTreeNodes() {
    return map.getTree(getCollection().id()).getNodes();
  }

  /** Imports and exports use a client whose collection is fixed. */
  private CollectionSpec getCollection() {
    return requireNonNull(router.getLastRecord()).spec();
  }

  /** The tree of a deleted collection is one leaf without an owner, which never answers. */
  private boolean isCollectionDeleted() {
    return map.getCollections().isDeleted(getCollection().id());
  }

  private RuntimeException createDeletionError() {
    return Replies.createDeletionError(requireNonNull(router.getLastRecord())).toException();
  }

  private int toClusterIndex(int shardIndex) {
    return getCollection().getFirstShardIndex() + shardIndex;
  }

  private TreeNode getRoot() {
    return requireNonNull(map.getTree(getCollection().id()).getNode(TreeNode.ROOT_ID));
  }

  /** Avoids a node that is down. If it answers, it is cut off, and finds all others unavailable. */
  private String chooseMemberAddress() {
    String address = synchronizer.chooseAnyAddress();
    Collection<NodeRecord> nodes = map.getNodes();
    if (nodes.stream()
        .noneMatch(node -> node.state() == NodeState.DOWN && node.address().equals(address))) {
      return address;
    }
    long nowNanos = rpc.getScheduler().nanoTime();
    return nodes.stream()
        .filter(node -> node.state() == NodeState.UP)
        .map(NodeRecord::address)
        .filter(candidate -> !rpc.getPeer(candidate).isUnresponsive(nowNanos))
        .findFirst()
        .orElse(address);
  }

  private void callAnyNode(Message request, long deadlineNanos, Consumer<Message> onReply) {
    Scheduler scheduler = rpc.getScheduler();
    rpc.call(
        chooseMemberAddress(),
        request,
        deadlineNanos - scheduler.nanoTime(),
        reply -> {
          boolean isRetried =
              reply instanceof NoReply
                  || reply instanceof RedirectReply
                  || (reply instanceof ErrorReply error && error.code() == ErrorCode.UNAVAILABLE);
          if (isRetried && scheduler.nanoTime() < deadlineNanos) {
            scheduler.schedule(
                MILLISECONDS.toNanos(50), () -> callAnyNode(request, deadlineNanos, onReply));
          } else {
            onReply.accept(reply);
          }
        });
  }

  private void findReadySeed(int seedIndex, CompletableFuture<String> future) {
    List<String> seeds = synchronizer.getSeeds();
    if (seedIndex == seeds.size()) {
      findReadyNode(createDeadline(), future);
      return;
    }
    rpc.call(
        seeds.get(seedIndex),
        new StatsRequest(),
        timeoutNanos,
        reply -> {
          if (reply instanceof StatsReply) {
            future.complete(seeds.get(seedIndex));
          } else {
            findReadySeed(seedIndex + 1, future);
          }
        });
  }

  private void findReadyNode(long deadlineNanos, CompletableFuture<String> future) {
    String address = synchronizer.chooseAnyAddress();
    rpc.call(
        address,
        new StatsRequest(),
        timeoutNanos,
        reply -> {
          if (reply instanceof StatsReply || rpc.getScheduler().nanoTime() >= deadlineNanos) {
            Replies.complete(future, reply, StatsReply.class, _ -> address);
          } else {
            rpc.getScheduler()
                .schedule(MILLISECONDS.toNanos(50), () -> findReadyNode(deadlineNanos, future));
          }
        });
  }

  /**
   * Yields {@code readyAddress}, unless it runs an earlier release and an upgraded node answers.
   * Upgraded nodes refuse an earlier coordinator.
   */
  private CompletableFuture<String> chooseCoordinator(String readyAddress) {
    var upgradedAddress = new CompletableFuture<Optional<String>>();
    synchronizer.sync(readyAddress, () -> findUpgradedNode(readyAddress, upgradedAddress));
    return upgradedAddress.thenApply(address -> address.orElse(readyAddress));
  }

  private void findUpgradedNode(String readyAddress, CompletableFuture<Optional<String>> future) {
    Set<String> addresses =
        map.getNodes().stream()
            .filter(node -> node.state() != NodeState.REPLACED)
            // One that is down but answers may be cut off from the seed, which it would evict.
            .filter(node -> node.state() != NodeState.DOWN || node.address().equals(readyAddress))
            .filter(node -> node.featureLevel() >= FeatureLevel.CURRENT)
            .map(NodeRecord::address)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    // A seed's address can be an alias, which no record has.
    if (addresses.contains(readyAddress)
        || FeatureLevel.getClusterLevel(map.getNodes()) >= FeatureLevel.CURRENT) {
      future.complete(Optional.of(readyAddress));
      return;
    }
    if (addresses.isEmpty()) {
      future.complete(Optional.empty());
    }
    for (String address : List.copyOf(addresses)) {
      rpc.call(
          address,
          new StatsRequest(),
          timeoutNanos,
          2,
          reply -> {
            if (reply instanceof StatsReply) {
              future.complete(Optional.of(address));
            } else if (addresses.remove(address) && addresses.isEmpty()) {
              future.complete(Optional.empty());
            }
          });
    }
  }

  private long createDeadline() {
    return rpc.getScheduler().nanoTime() + timeoutNanos;
  }
}
