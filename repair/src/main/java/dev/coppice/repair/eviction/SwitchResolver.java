package dev.coppice.repair.eviction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.ClusterHistory.OpenSwitch;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.RecoveryCall.ResolveHistory;
import dev.coppice.server.message.RecoveryResult.Applied;
import dev.coppice.server.message.RepairMessage.OpenSwitchNotice;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.runtime.NodeContext;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A node's part in the two-phase commit of a history. While it does not know the outcome, a stopped
 * node may have switched. It therefore commits nothing with the nodes that the history would evict.
 */
public final class SwitchResolver {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final HistoryTracker tracker;

  /** The histories that a run on this node may still commit. */
  private final Set<Long> coordinatedIds = new HashSet<>();

  private final Set<Long> askedIds = new HashSet<>();

  public SwitchResolver(NodeContext context, HistoryTracker tracker) {
    this.context = context;
    this.tracker = tracker;
  }

  /** The coordinator calls it before it prepares the history on any node. */
  public void beginSwitch(long historyId) {
    coordinatedIds.add(historyId);
  }

  /** Aborts the history, unless it is committed. */
  public void endSwitch(long historyId) {
    coordinatedIds.remove(historyId);
  }

  /**
   * Stores the decision to switch. Returns false if this node no longer coordinates the history.
   */
  public boolean commitHistory(long historyId) {
    ClusterHistory history = tracker.findPendingHistory(historyId);
    OpenSwitch open = history == null ? null : history.openSwitch();
    if (history == null || open == null || isDecided(historyId)) {
      return false;
    }
    tracker.updatePendingHistory(
        history.withOpenSwitch(
            new OpenSwitch(open.coordinatorNodeId(), open.memberNodeIds(), true)));
    return true;
  }

  /** Returns whether the outcome of a history of this coordinator can no longer change. */
  public boolean isDecided(long historyId) {
    return !coordinatedIds.contains(historyId);
  }

  /** Switches to the history if this node has committed it. That decision must be durable. */
  public void applyDecision(long historyId) {
    ClusterHistory history = tracker.findPendingHistory(historyId);
    if (history != null && history.openSwitch() != null && history.openSwitch().isCommitted()) {
      tracker.switchHistory(historyId);
    }
  }

  /**
   * Returns whether {@code request} has entries or facts of a node that a pending history may have
   * evicted.
   */
  public boolean isFenced(Message request) {
    return !tracker.getPendingHistories().isEmpty()
        && switch (request) {
          case RaftBatch batch ->
              !batch.packets().isEmpty()
                  && mayBeEvicted(Ids.getNodeId(batch.packets().getFirst().fromMemberId()));
          case NodeReport report -> mayBeEvicted(report.node().nodeId());
          default -> false;
        };
  }

  private boolean mayBeEvicted(long nodeId) {
    return tracker.getPendingHistories().stream().anyMatch(history -> history.mayEvict(nodeId));
  }

  /** Asks the coordinators, this node included, for the outcomes. Call it about twice a second. */
  public void tick() {
    for (ClusterHistory history : tracker.getPendingHistories()) {
      if (history.openSwitch() != null) {
        resolveHistory(history);
        notifyNonMembers(history);
      }
    }
  }

  /** They may have started while no member was running. */
  private void notifyNonMembers(ClusterHistory history) {
    var notice = new OpenSwitchNotice(requireNonNull(context.rpc().getLocalAddress()));
    context.map().getNodes().stream()
        .filter(node -> node.state() != NodeState.REPLACED && history.mayEvict(node.nodeId()))
        .forEach(node -> context.rpc().send(node.address(), notice));
  }

  private void resolveHistory(ClusterHistory history) {
    if (askedIds.add(history.getId())) {
      askCoordinator(
          context,
          history,
          isAborted -> {
            askedIds.remove(history.getId());
            if (isAborted && tracker.findPendingHistory(history.getId()) != null) {
              // It stays pending, because the coordinator's disk may be an old copy.
              tracker.updatePendingHistory(history.withOpenSwitch(null));
            }
          });
    }
  }

  /**
   * Passes true to {@code onDone} if the coordinator has decided without a switch, or this node has
   * switched too. {@link HistoryTracker} gets a reply from the new history first, and an evicted
   * node drops it.
   */
  static void askCoordinator(
      NodeContext context, ClusterHistory history, Consumer<Boolean> onDone) {
    long nodeId = requireNonNull(history.openSwitch()).coordinatorNodeId();
    String address =
        nodeId == context.nodeId()
            ? context.rpc().getLocalAddress()
            : context.map().getAddress(nodeId);
    if (address == null) {
      onDone.accept(false);
      return;
    }
    context
        .rpc()
        .call(
            address,
            new RecoveryRequest(0, 0, new ResolveHistory(history.getId())),
            TIMEOUT_NANOS,
            reply ->
                onDone.accept(
                    reply instanceof RecoveryReply(Applied applied) && applied.nodeId() == nodeId));
  }
}
