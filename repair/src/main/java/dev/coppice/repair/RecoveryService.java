package dev.coppice.repair;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.MembershipMessage.EvictionNotice;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in recoveries: it coordinates them on request, and obeys any coordinator. */
public final class RecoveryService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);
  private static final int MAX_RUN_COUNT = 16;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final RecoveryFence fence;
  private final EvictionCheck evictionCheck;
  private final EvictionNotifier evictionNotifier;
  private final AnnouncerCheck announcerCheck;
  private final RecoveryParticipant participant;
  private final Runnable onEvicted;

  /** The runs that this node has coordinated, oldest first. */
  private final LinkedHashMap<Long, RecoveryRun> runsById = new LinkedHashMap<>();

  private boolean isEvicted;

  /**
   * @param dispatcher receives the requests that {@link #interceptRequest} has held
   * @param onEvicted must stop the node, set its data aside and start a new node
   */
  public RecoveryService(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      Consumer<Request> dispatcher,
      Runnable onEvicted) {
    this.context = context;
    this.replicas = replicas;
    this.onEvicted = onEvicted;
    fence = new RecoveryFence(context);
    evictionCheck = new EvictionCheck(context, dispatcher);
    evictionNotifier = new EvictionNotifier(context, fence);
    announcerCheck = new AnnouncerCheck(context, evictionNotifier);
    participant = new RecoveryParticipant(context, store, self, replicas);
  }

  /** Returns true if {@code request} belongs to a recovery, or must not be dispatched now. */
  public boolean interceptRequest(Request request) {
    if (request.getMessage() instanceof EvictionNotice notice) {
      evictionNotifier.handleNotice(notice);
      return true;
    }
    if (isEvicted || evictionCheck.tryHold(request)) {
      return true;
    }
    Message refusal = fence.findRefusal(request.getMessage());
    if (refusal != null) {
      request.reply(refusal);
      if (request.getMessage() instanceof NodeReport report) {
        evictionNotifier.sendNotice(report.node().address());
      }
      return true;
    }
    switch (request.getMessage()) {
      case RecoveryRequest recovery -> participant.handleRequest(recovery, request);
      case RecoverRequest recover -> {
        startRun(recover);
        sendReport(recover.runId(), request);
      }
      case RecoverPoll poll -> sendReport(poll.runId(), request);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the node must answer no query, because it is or may be evicted. */
  public boolean mayBeEvicted() {
    return isEvicted || evictionCheck.isRunning();
  }

  public boolean isEvicted() {
    return isEvicted;
  }

  /**
   * Returns whether the evicted nodes are a majority of an ID shard of this node. Only then can
   * they have acknowledged writes without the others.
   */
  public boolean hasEvictedShardMajority() {
    return replicas.getAll().stream()
        .filter(replica -> Ids.isShard(replica.getGroupId()))
        .map(Replica::getVoterNodeIds)
        .anyMatch(
            nodeIds ->
                2 * Arrays.stream(nodeIds).filter(this::isExcluded).count() > nodeIds.length);
  }

  /** Returns the version below which a map lacks the latest recovery that this node knows. */
  public long getMinRecoveryVersion() {
    return RecoveryVersions.getLowestOfRunCount(context.map().getRecovery().version());
  }

  /** The recovery cannot evict a node by name that has joined without its knowledge. */
  private boolean isExcluded(long nodeId) {
    return fence.isEvicted(nodeId)
        || fence.isOmitted(context.map().getRecovery(), nodeId)
        || evictionNotifier.isUnlisted(nodeId);
  }

  /** Call it for each announcement. The map may lack {@code node}, or its address. */
  public void checkAnnouncer(NodeRecord node, boolean isDirectoryAvailable) {
    if (fence.isEvicted(node.nodeId())) {
      evictionNotifier.sendNotice(node.address());
    } else {
      announcerCheck.checkAnnouncer(node, isDirectoryAvailable);
    }
  }

  /** Call it at the start, and after each change of the map. */
  public void checkEviction() {
    if (!isEvicted && fence.isEvicted(context.nodeId())) {
      isEvicted = true;
      LOGGER.error(
          "A recovery has evicted this node. It sets its data aside and rejoins as a new node.");
      onEvicted.run();
    }
  }

  /** Call it at the start, and about twice a second. */
  public void tick() {
    checkEviction();
    evictionCheck.tick();
    evictionNotifier.tick();
    fence.tick();
    participant.tick();
  }

  private void startRun(RecoverRequest request) {
    if (!runsById.containsKey(request.runId())) {
      if (runsById.size() == MAX_RUN_COUNT) {
        runsById.pollFirstEntry();
      }
      var run = new RecoveryRun(context, request);
      runsById.put(request.runId(), run);
      run.start();
    }
  }

  private void sendReport(long runId, Request request) {
    RecoveryRun run = runsById.get(runId);
    if (run == null) {
      request.replyError(ErrorCode.NOT_FOUND, "the coordinating node has restarted");
    } else {
      request.reply(new RecoverReply(run.getReport()));
      run.recordPoll();
    }
  }
}
