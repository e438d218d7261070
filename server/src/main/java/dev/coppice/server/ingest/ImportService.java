package dev.coppice.server.ingest;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportChunk;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.FillMessage.FillPull;
import dev.coppice.server.message.FillMessage.FillRequest;
import dev.coppice.server.message.SnapshotMessage.AttachmentNotice;
import dev.coppice.server.replica.LeaderRole;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes the requests of imports to the workers of the groups that this node leads. */
public final class ImportService {
  private final NodeContext context;
  private final ReplicaSet replicas;
  private final BuildSlots slots;
  private final Map<Long, PartReceiver> receiversByGroupId = new LinkedHashMap<>();
  private final Map<Long, FillSource> sourcesByGroupId = new LinkedHashMap<>();
  private final Map<Long, CellFiller> fillersByLabel = new LinkedHashMap<>();

  /** The ID shards of a collection share its snapshot, whose caches are expensive to fill. */
  private final Map<Integer, TreeSnapshot> treesByCollectionId = new HashMap<>();

  private int routingTaskCount;

  public ImportService(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
    slots =
        new BuildSlots(
            context.scheduler(),
            context.workers().getCoreCount(),
            context.tuning().writeMemoryBytes());
    context.getMemory().addGauge(slots::getReservedBytes);
  }

  public void handleChunk(ImportChunk chunk, Request request) {
    runAsLeader(
        Ids.getShardGroupId(chunk.shardIndex()),
        request,
        term ->
            getWorker(receiversByGroupId, term, () -> new PartReceiver(term, slots))
                .handleChunk(chunk, request));
  }

  public void handlePull(FillPull pull, Request request) {
    runAsLeader(pull.groupId(), request, term -> getSource(term).handlePull(pull, request));
  }

  public void handleFill(FillRequest fill, Request request) {
    runAsLeader(
        fill.groupId(),
        request,
        term ->
            request.reply(
                getWorker(fillersByLabel, term, () -> new CellFiller(term, slots))
                    .answerRequest(fill.record())));
  }

  public void handleNotice(AttachmentNotice notice, Request request) {
    Replica replica = replicas.find(notice.groupId());
    if (replica == null || replica.isHalted()) {
      request.reply(replicas.createRedirect(notice.groupId()));
      return;
    }
    replica
        .getAttachments()
        .fetchStore(
            notice.attachmentId(),
            notice.leaderNodeId(),
            hasCopy ->
                request.reply(
                    hasCopy
                        ? new OkReply()
                        : new ErrorReply(
                            ErrorCode.UNAVAILABLE, "the copy of the attachment has failed")));
  }

  /** Call it about twice a second. */
  public void tick() {
    // All shards route at once, and not only those that the first cells ask.
    for (Replica replica : replicas.getShards()) {
      LeaderRole role = replica.getLeaderRole();
      if (role != null
          && replica.getMachine() instanceof IdShard shard
          && FillSource.findFillingImportId(shard) != 0) {
        var _ = getSource(new LeaderTerm(context, replica, role));
      }
    }
    tickWorkers(receiversByGroupId);
    tickWorkers(sourcesByGroupId);
    tickWorkers(fillersByLabel);
    if (sourcesByGroupId.isEmpty()) {
      treesByCollectionId.clear();
    }
  }

  private static void tickWorkers(Map<Long, ? extends GroupWorker> workers) {
    for (long groupId : List.copyOf(workers.keySet())) {
      GroupWorker worker = requireNonNull(workers.get(groupId));
      if (worker.isNeeded()) {
        worker.tick();
      } else {
        workers.remove(groupId);
        worker.close();
      }
    }
  }

  private void runAsLeader(long groupId, Request request, Consumer<LeaderTerm> action) {
    Replica replica = replicas.find(groupId);
    LeaderRole role = replica == null ? null : replica.getLeaderRole();
    if (replica != null && role != null) {
      action.accept(new LeaderTerm(context, replica, role));
    } else {
      // Redirects the caller, and starts an election if one is due.
      replicas.handleLeaderRequest(groupId, request);
    }
  }

  private static <T extends GroupWorker> T getWorker(
      Map<Long, T> workers, LeaderTerm term, Supplier<T> createWorker) {
    long groupId = term.replica().getGroupId();
    T worker = workers.get(groupId);
    if (worker != null && worker.isNeeded()) {
      return worker;
    }
    if (worker != null) {
      worker.close();
    }
    T newWorker = createWorker.get();
    workers.put(groupId, newWorker);
    return newWorker;
  }

  private FillSource getSource(LeaderTerm term) {
    return getWorker(
        sourcesByGroupId, term, () -> new FillSource(term, this::getTree, this::startRoutingTasks));
  }

  private TreeSnapshot getTree(CollectionSpec collection) {
    return treesByCollectionId.compute(
        collection.id(),
        (_, tree) ->
            tree != null && tree.isCurrent(context.map())
                ? tree
                : new TreeSnapshot(context.map(), collection));
  }

  private void startRoutingTasks() {
    Runnable onDone =
        () -> {
          routingTaskCount--;
          startRoutingTasks();
        };
    for (FillSource source : sourcesByGroupId.values()) {
      while (routingTaskCount < context.workers().getCoreCount() && source.tryRouteSlice(onDone)) {
        routingTaskCount++;
      }
    }
  }
}
