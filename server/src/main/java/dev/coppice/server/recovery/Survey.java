package dev.coppice.server.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryResult.ReplicaState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds the absent nodes and the unavailable groups. It changes nothing. */
final class Survey {
  /** A paused node that is evicted has then been paused long enough to check for that. */
  private static final long ABSENCE_NANOS = EvictionCheck.MAX_PAUSE_NANOS + SECONDS.toNanos(1);

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private record Holder(NodeRecord node, ReplicaState replica) {}

  private final RecoveryCaller caller;
  private final ClusterMap map;
  private final Set<String> askedAddresses = new HashSet<>();
  private final Map<Long, NodeRecord> presentNodesById = new TreeMap<>();
  private final NavigableSet<Long> unavailableGroupIds =
      new TreeSet<>(Comparator.comparing(Ids::isCell).thenComparingLong(Math::abs));
  private final Map<Long, List<Holder>> holdersByGroupId = new HashMap<>();
  private Recovery recovery = Recovery.NONE;
  private List<NodeRecord> absentNodes = List.of();
  private List<UnavailableGroup> groups = List.of();

  private Survey(RecoveryCaller caller) {
    this.caller = caller;
    map = caller.context.map();
  }

  static CompletableFuture<Survey> takeSurvey(RecoveryCaller caller, boolean trustsDisks) {
    var survey = new Survey(caller);
    return Futures.repeat(caller.scheduler, survey::findNodes)
        .thenCompose(_ -> caller.forEach(survey.map.getActivePlacements(), survey::probeGroup))
        .thenCompose(_ -> survey.findReplicas())
        .thenApply(_ -> survey.classifyGroups(trustsDisks));
  }

  Collection<NodeRecord> getPresentNodes() {
    return presentNodesById.values();
  }

  /** Returns the nodes that are neither present nor evicted. */
  List<NodeRecord> getAbsentNodes() {
    return absentNodes;
  }

  /** Returns the state of the previous recovery, on which the plan builds. */
  Recovery getRecovery() {
    return recovery;
  }

  List<UnavailableGroup> getGroups() {
    return groups;
  }

  long[] getGroupIds(Action action) {
    return groups.stream()
        .filter(group -> group.action() == action)
        .mapToLong(UnavailableGroup::groupId)
        .toArray();
  }

  boolean isDataAtRisk() {
    long[] lostIds = getGroupIds(Action.REBUILD);
    return Arrays.stream(lostIds).anyMatch(Ids::isCell)
        && Arrays.stream(lostIds).anyMatch(Ids::isShard);
  }

  /** Returns the address of the most current replica of an unavailable group, if it has one. */
  Optional<String> findSurvivor(long groupId) {
    return getHolders(groupId).stream()
        .filter(holder -> holder.replica().appliedIndex() > 0)
        .max(Comparator.comparingLong(holder -> holder.replica().appliedIndex()))
        .map(holder -> holder.node().address());
  }

  /** Asks the nodes that have not been asked. Yields true if their maps may name others. */
  private CompletableFuture<Boolean> findNodes() {
    var addresses = new TreeSet<>(Set.of(requireNonNull(caller.context.rpc().getLocalAddress())));
    for (NodeRecord node : map.getNodes()) {
      if (node.state() != NodeState.REPLACED) {
        addresses.add(node.address());
      }
    }
    addresses.removeAll(askedAddresses);
    if (addresses.isEmpty()) {
      absentNodes =
          map.getNodes().stream()
              .filter(node -> !node.isEvicted() && !presentNodesById.containsKey(node.nodeId()))
              .toList();
      return completedFuture(false);
    }
    askedAddresses.addAll(addresses);
    return caller.forEach(addresses, this::findNode).thenApply(_ -> true);
  }

  private CompletableFuture<?> findNode(String address) {
    return caller
        .callAddress(
            address,
            0,
            new InspectNode(map.getVersion(), new long[0]),
            caller.context.nanoTime() + ABSENCE_NANOS)
        .thenAccept(
            reply -> {
              if (!(reply instanceof NoReply)) {
                NodeRecord node = caller.mergeInspection(address, reply).node();
                presentNodesById.put(node.nodeId(), node);
              }
            });
  }

  private CompletableFuture<?> probeGroup(Placement placement) {
    long groupId = placement.groupId();
    return caller
        .callLeader(
            groupId,
            () -> new QuorumProbe(groupId),
            caller.context.nanoTime() + PROBE_TIMEOUT_NANOS)
        .thenAccept(
            outcome -> {
              if (outcome.reply() instanceof ErrorReply) {
                unavailableGroupIds.add(groupId);
              }
            });
  }

  private CompletableFuture<Void> findReplicas() {
    unavailableGroupIds.removeIf(groupId -> getPlacement(groupId).isRetired());
    recovery = map.getRecovery();
    Arrays.stream(recovery.groupIds()).forEach(unavailableGroupIds::add);
    long[] groupIds = unavailableGroupIds.stream().mapToLong(Long::longValue).toArray();
    return caller.forEach(
        getPresentNodes(),
        node ->
            caller.inspectNode(node, groupIds).thenAccept(states -> recordReplicas(node, states)));
  }

  private void recordReplicas(NodeRecord node, List<ReplicaState> states) {
    for (ReplicaState state : states) {
      holdersByGroupId
          .computeIfAbsent(state.groupId(), _ -> new ArrayList<>())
          .add(new Holder(node, state));
    }
  }

  /** A waiting group that can be rebuilt without loss needs no trust in its disks. */
  private Survey classifyGroups(boolean trustsDisks) {
    boolean isLossless =
        unavailableGroupIds.stream().noneMatch(Ids::isCell)
            || unavailableGroupIds.stream().noneMatch(Ids::isShard);
    Action waitingAction = isLossless && !trustsDisks ? Action.REBUILD : Action.TRUST_DISKS;
    groups = unavailableGroupIds.stream().map(id -> classifyGroup(id, waitingAction)).toList();
    return this;
  }

  private UnavailableGroup classifyGroup(long groupId, Action waitingAction) {
    List<Holder> holders = getHolders(groupId);
    if (recovery.isRebuilding(groupId)) {
      return new UnavailableGroup(groupId, Action.REBUILD, "an earlier recovery has not finished");
    }
    if (holders.stream().anyMatch(holder -> holder.replica().isHalted())) {
      return new UnavailableGroup(groupId, Action.REBUILD, "its replicas are halted");
    }
    var voterIds = LongArrayList.wrap(getPlacement(groupId).getActiveVoterNodeIds());
    long intactCount =
        holders.stream()
            .filter(holder -> holder.replica().appliedIndex() > 0)
            .filter(holder -> voterIds.contains(holder.node().nodeId()))
            .count();
    String reason = "%d of %d voters are present with data".formatted(intactCount, voterIds.size());
    if (2 * intactCount <= voterIds.size()) {
      return new UnavailableGroup(groupId, Action.REBUILD, reason);
    }
    return holders.stream().anyMatch(holder -> holder.replica().isWaiting())
        ? new UnavailableGroup(groupId, waitingAction, reason + ", too few after a restart")
        : new UnavailableGroup(groupId, Action.WAIT, reason + ", but do not commit");
  }

  private Placement getPlacement(long groupId) {
    return requireNonNull(map.getPlacement(groupId));
  }

  private List<Holder> getHolders(long groupId) {
    return holdersByGroupId.getOrDefault(groupId, List.of());
  }
}
