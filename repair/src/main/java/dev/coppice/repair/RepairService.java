package dev.coppice.repair;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.repair.eviction.EvictionNotifier;
import dev.coppice.repair.eviction.EvictionService;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.LinkedHashMap;

/** A node's part in repairs: it coordinates them on request, and obeys any coordinator. */
public final class RepairService {
  private static final int MAX_RUN_COUNT = 16;

  private final NodeContext context;
  private final EvictionNotifier evictionNotifier;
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
    participant =
        new RepairParticipant(context, store, self, replicas, eviction.getHistoryTracker());
  }

  /** Returns true if {@code request} belongs to a repair. */
  public boolean interceptRequest(Request request) {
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

  /** Call it at the start, and about twice a second. */
  public void tick() {
    participant.tick();
  }

  private void startRun(RecoverRequest request) {
    if (!runsById.containsKey(request.runId())) {
      if (runsById.size() == MAX_RUN_COUNT) {
        runsById.pollFirstEntry();
      }
      var run = new RepairRun(context, evictionNotifier, request);
      runsById.put(request.runId(), run);
      run.start();
    }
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
