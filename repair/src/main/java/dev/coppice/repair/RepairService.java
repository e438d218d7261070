package dev.coppice.repair;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.AdminMessage.ApprovedRecoverRequest;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.repair.eviction.EvictionNotifier;
import dev.coppice.repair.eviction.EvictionService;
import dev.coppice.repair.eviction.SwitchResolver;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A node's part in repairs: it coordinates them on request, and obeys any coordinator. */
public final class RepairService {
  private static final int MAX_RUN_COUNT = 16;

  private final NodeContext context;
  private final EvictionNotifier evictionNotifier;
  private final SwitchResolver switchResolver;
  private final RepairParticipant participant;

  /** The runs that this node has coordinated, oldest first. */
  private final LinkedHashMap<Long, RepairRun> runsById = new LinkedHashMap<>();

  public RepairService(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      EvictionService eviction) {
    this.context = context;
    evictionNotifier = eviction.getNotifier();
    switchResolver = new SwitchResolver(context, eviction.getHistoryTracker());
    participant =
        new RepairParticipant(
            context, store, self, replicas, eviction.getHistoryTracker(), switchResolver);
  }

  /** Returns true if {@code request} belongs to a repair, or must be dropped because of one. */
  public boolean interceptRequest(Request request) {
    switch (request.getMessage()) {
      case RecoveryRequest recovery -> participant.handleRequest(recovery, request);
      case RecoverRequest recover -> startRun(recover, null, request);
      case ApprovedRecoverRequest(RecoverRequest recover, PlanApproval approval) ->
          startRun(recover, approval, request);
      case RecoverPoll poll -> sendReport(poll.runId(), request);
      default -> {
        return switchResolver.isFenced(request.getMessage());
      }
    }
    return true;
  }

  /** Call it at the start, and about twice a second. */
  public void tick() {
    participant.tick();
    switchResolver.tick();
  }

  private void startRun(RecoverRequest recover, @Nullable PlanApproval approval, Request request) {
    if (!runsById.containsKey(recover.runId())) {
      if (runsById.size() == MAX_RUN_COUNT) {
        runsById.pollFirstEntry();
      }
      var run = new RepairRun(context, evictionNotifier, switchResolver, recover, approval);
      runsById.put(recover.runId(), run);
      run.start();
    }
    sendReport(recover.runId(), request);
  }

  private void sendReport(long runId, Request request) {
    RepairRun run = runsById.get(runId);
    if (run == null) {
      request.replyError(ErrorCode.NOT_FOUND, "the coordinating node has restarted");
    } else {
      request.reply(new RecoverReply(run.getReport()));
      run.recordPoll();
    }
  }
}
