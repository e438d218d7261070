package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.LongStream;

/**
 * Keeps a quorum whose voters have all restarted from serving if a repair may have evicted them
 * meanwhile. A {@link MembershipLease} of this node rules that out, as does the map of a node that
 * has one. Otherwise the group needs the maps of its absent and demoted voters.
 */
public final class DemotedVoterCheck {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Keeps {@code Rpc} from ending a call to a slow peer within 1.6 s. */
  private static final int FAILURE_COUNT = 4;

  private static final long LEASE_SEARCH_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int LEASE_SEARCH_NODE_COUNT = 4;

  private final NodeContext context;
  private final MembershipLease lease;

  private final LongSet answeredNodeIds = new LongOpenHashSet();
  private final LongSet pendingNodeIds = new LongOpenHashSet();
  private boolean hasLeaseHolderAnswered;
  private long nextLeaseSearchNanos;

  public DemotedVoterCheck(NodeContext context, MembershipLease lease) {
    this.context = context;
    this.lease = lease;
  }

  /** Returns the nodes of {@code absentVoters} and of the demoted voters whose maps are needed. */
  public long[] getAwaitedNodeIds(Replica replica, long[] absentVoters) {
    if (lease.isHeld() || hasLeaseHolderAnswered) {
      return new long[0];
    }
    return LongStream.concat(
            Arrays.stream(absentVoters),
            Arrays.stream(replica.getRaft().getConfiguration().demotedVoters()))
        .map(Ids::getNodeId)
        .distinct()
        .filter(nodeId -> !answeredNodeIds.contains(nodeId) && !isReplaced(nodeId))
        .toArray();
  }

  /** Returns whether no voter is awaited, and asks those that are. */
  public boolean checkVoters(Replica replica, long[] absentVoters) {
    long[] awaitedNodeIds = getAwaitedNodeIds(replica, absentVoters);
    Arrays.stream(awaitedNodeIds).forEach(this::fetchMap);
    if (awaitedNodeIds.length > 0) {
      findLeaseHolder();
    }
    return awaitedNodeIds.length == 0;
  }

  private boolean isReplaced(long nodeId) {
    NodeRecord node = context.map().getNode(nodeId);
    return node == null || node.state() == NodeState.REPLACED;
  }

  /** Another node at the address proves nothing, because {@code nodeId} may have moved. */
  private void fetchMap(long nodeId) {
    String address = context.map().getAddress(nodeId);
    if (address == null || !pendingNodeIds.add(nodeId)) {
      return;
    }
    context
        .rpc()
        .call(
            address,
            createInspectionRequest(),
            TIMEOUT_NANOS,
            FAILURE_COUNT,
            reply -> {
              pendingNodeIds.remove(nodeId);
              if (reply instanceof RecoveryReply(NodeInspection inspection)
                  && mergeMap(inspection)
                  && inspection.node().nodeId() == nodeId) {
                answeredNodeIds.add(nodeId);
              }
            });
  }

  private void findLeaseHolder() {
    if (context.nanoTime() < nextLeaseSearchNanos) {
      return;
    }
    nextLeaseSearchNanos = context.nanoTime() + LEASE_SEARCH_INTERVAL_NANOS;
    var nodes = new ArrayList<>(context.map().getNodes());
    nodes.removeIf(node -> node.nodeId() == context.nodeId() || isReplaced(node.nodeId()));
    Collections.shuffle(nodes, context.scheduler().getRandom());
    RecoveryRequest request = createInspectionRequest();
    for (NodeRecord node : nodes.subList(0, Math.min(LEASE_SEARCH_NODE_COUNT, nodes.size()))) {
      context.rpc().call(node.address(), request, TIMEOUT_NANOS, FAILURE_COUNT, this::checkLease);
    }
  }

  private RecoveryRequest createInspectionRequest() {
    return new RecoveryRequest(0, 0, new InspectNode(context.map().getVersion(), new long[0]));
  }

  private void checkLease(Message reply) {
    hasLeaseHolderAnswered |=
        reply instanceof RecoveryReply(NodeInspection inspection)
            && inspection.hasMembershipLease()
            && mergeMap(inspection);
  }

  /** Returns false if either node has a pending history that may have evicted the other. */
  private boolean mergeMap(NodeInspection inspection) {
    MapDelta delta = inspection.map();
    if (!context.map().canMerge(delta)
        || lease.excludesNode(inspection.node().nodeId())
        || inspection.pendingHistories().stream()
            .anyMatch(history -> history.mayEvict(context.nodeId()))) {
      return false;
    }
    context.map().merge(delta);
    return true;
  }
}
