package dev.coppice.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.repair.RowReader.DamagedSourceException;
import dev.coppice.repair.eviction.EvictionCheck;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RecoveryResult.ReplicaState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the absent nodes and the unavailable groups. It changes nothing. */
final class Survey {
  /** A paused node that is evicted has then been paused long enough to check for that. */
  private static final long ABSENCE_NANOS = EvictionCheck.MAX_PAUSE_NANOS + SECONDS.toNanos(1);

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final int MAX_ATTEMPT_COUNT = 3;

  private record Holder(NodeRecord node, ReplicaState replica) {}

  private record VoterCount(long intactCount, int totalCount) {
    boolean hasMajority() {
      return 2 * intactCount > totalCount;
    }
  }

  private final RepairCaller caller;
  private final AbsenceMonitor absences;
  private final ClusterMap map;
  private final Set<String> askedAddresses = new HashSet<>();
  private final Map<Long, NodeRecord> presentNodesById = new TreeMap<>();
  private final NavigableSet<Long> unavailableGroupIds =
      new TreeSet<>(Comparator.comparing(Ids::isCell).thenComparingLong(Math::abs));
  private final Set<Long> answeredGroupIds = new HashSet<>();
  private final Map<Long, List<Holder>> holdersByGroupId = new HashMap<>();
  private final Set<String> conflictingAddresses = new TreeSet<>();
  private final Set<ClusterHistory> histories = new LinkedHashSet<>();
  private Set<Long> completeGroupIds = Set.of();
  private long[] lostGroupIds = {};
  private Recovery recovery = Recovery.NONE;
  private List<NodeRecord> absentNodes = List.of();
  private List<UnavailableGroup> groups = List.of();
  private final Set<DataRisk> dataRisks = EnumSet.noneOf(DataRisk.class);
  private final Set<String> differences = new TreeSet<>();
  private boolean hasLeaseHolder;

  private Survey(RepairCaller caller, AbsenceMonitor absences) {
    this.absences = absences;
    this.caller = caller;
    map = caller.context.map();
  }

  static CompletableFuture<Survey> takeSurvey(RepairCaller caller, AbsenceMonitor absences) {
    return takeSurvey(caller, absences, MAX_ATTEMPT_COUNT);
  }

  /** Starts again if a node that the plan would evict turns out to be running. */
  private static CompletableFuture<Survey> takeSurvey(
      RepairCaller caller, AbsenceMonitor absences, int attemptCount) {
    var survey = new Survey(caller, absences);
    return Futures.repeat(caller.scheduler, survey::findNodes)
        .thenCompose(_ -> caller.forEach(survey.map.getActivePlacements(), survey::probeGroup))
        .thenCompose(_ -> survey.findReplicas())
        .thenRun(survey::classifyGroups)
        .thenCompose(_ -> survey.compareHaltedShards())
        .thenCompose(_ -> survey.findRunningAddresses())
        .thenCompose(
            addresses -> {
              if (addresses.isEmpty()) {
                return completedFuture(survey);
              }
              if (attemptCount == 1) {
                throw RepairCaller.createFailure(
                    ("some of the nodes %s are running, but do not answer the coordinating node"
                            + " reliably; stop them, or repair their links. Nothing was changed")
                        .formatted(String.join(", ", addresses)));
              }
              return takeSurvey(caller, absences, attemptCount - 1);
            });
  }

  Collection<NodeRecord> getPresentNodes() {
    return presentNodesById.values();
  }

  /**
   * Returns the history of the present nodes, and their pending ones. An absent node may have
   * switched to one of those, and must find the new history to be a descendant.
   */
  Set<ClusterHistory> getHistories() {
    return histories;
  }

  /** Returns whether the plan evicts the absent nodes, as each rebuild and each release does. */
  boolean evictsNodes() {
    return isBlockedByOpenSwitch()
        || groups.stream().anyMatch(group -> group.action() != Action.WAIT);
  }

  /**
   * Returns whether replicas have returned that an interrupted run may have evicted, and only its
   * absent coordinator knows. A history that evicts the coordinator instead lets them take part.
   */
  boolean isBlockedByOpenSwitch() {
    Set<Long> nodeIds =
        unavailableGroupIds.isEmpty()
            ? presentNodesById.keySet()
            : holdersByGroupId.values().stream()
                .flatMap(List::stream)
                .map(holder -> holder.node().nodeId())
                .collect(Collectors.toSet());
    return histories.stream()
        .anyMatch(
            history ->
                history.openSwitch() != null
                    && !presentNodesById.containsKey(history.openSwitch().coordinatorNodeId())
                    && nodeIds.stream().anyMatch(history::mayEvict));
  }

  /** Returns the nodes that are neither present nor evicted. */
  List<NodeRecord> getAbsentNodes() {
    return absentNodes;
  }

  /** Returns the addresses of the absent nodes at which no successor runs, sorted. */
  List<String> getAbsentAddresses() {
    List<String> presentAddresses = getPresentNodes().stream().map(NodeRecord::address).toList();
    return absentNodes.stream()
        .filter(node -> node.state() != NodeState.REPLACED)
        .map(NodeRecord::address)
        .filter(address -> !presentAddresses.contains(address))
        .sorted()
        .toList();
  }

  /** Returns the state of the previous repair, on which the plan builds. */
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

  long[] getResumableGroupIds() {
    return groups.stream()
        .filter(group -> group.action() == Action.WAIT && group.isWaiting())
        .mapToLong(UnavailableGroup::groupId)
        .toArray();
  }

  /** Returns the groups that the plan rebuilds, or whose rebuild its eviction may require. */
  long[] getLostGroupIds() {
    return lostGroupIds;
  }

  /** Returns whether the present replicas of an unavailable group can serve without a rebuild. */
  boolean hasUsableMajority(long groupId) {
    return !recovery.isRebuilding(groupId)
        && !isHalted(groupId)
        && countVoters(getPlacement(groupId)).hasMajority();
  }

  /** Returns the unavailable groups whose present replicas have every commit. */
  Set<Long> getCompleteGroupIds() {
    return completeGroupIds;
  }

  /** Returns the nodes whose halted ID shards cannot be merged with the latest logs. */
  Set<String> getConflictingAddresses() {
    return conflictingAddresses;
  }

  boolean isDataAtRisk() {
    return !dataRisks.isEmpty();
  }

  Set<DataRisk> getDataRisks() {
    return dataRisks;
  }

  /** Describes how the halted ID shards differ from the cells. */
  Set<String> getDifferences() {
    return differences;
  }

  /**
   * Returns whether the plan lets groups serve on nodes that a repair on an absent node may have
   * evicted. No disk shows that eviction, so only a present node's membership lease rules it out.
   */
  boolean mayBeEvicted() {
    return getResumableGroupIds().length > 0
        || (!hasLeaseHolder
            && evictsNodes()
            && absentNodes.stream().anyMatch(node -> node.state() != NodeState.REPLACED));
  }

  /**
   * Returns whether the present voters are a quorum without trust in their disks, and wait only
   * because a repair on an absent node may have evicted them.
   */
  private boolean isResumable(long groupId) {
    List<ReplicaState> waiting =
        getHolders(groupId).stream().map(Holder::replica).filter(ReplicaState::isWaiting).toList();
    return !waiting.isEmpty()
        && waiting.stream().allMatch(ReplicaState::awaitsDemotedVoters)
        && hasUsableMajority(groupId);
  }

  /**
   * Returns whether the present replicas that have recovered meet every quorum of the group, as one
   * of two active voters does. They then have all that it has committed, configurations included.
   */
  private boolean areAllCommitsPresent(long groupId) {
    List<Holder> recovered =
        getHolders(groupId).stream()
            .filter(holder -> holder.replica().committedPlacement() != null)
            .toList();
    Set<Long> nodeIds =
        recovered.stream().map(holder -> holder.node().nodeId()).collect(Collectors.toSet());
    List<Placement> placements =
        recovered.stream()
            .map(Holder::replica)
            .flatMap(replica -> Stream.of(replica.committedPlacement(), replica.latestPlacement()))
            .filter(Objects::nonNull)
            .toList();
    return !recovery.isRebuilding(groupId)
        && !isHalted(groupId)
        && placements.stream().anyMatch(each -> each.version() >= getPlacement(groupId).version())
        && placements.stream()
            .map(Placement::voterNodeIds)
            .allMatch(
                ids -> 2 * Arrays.stream(ids).filter(nodeIds::contains).count() >= ids.length);
  }

  /** Returns the collections that have both a cell and an ID shard among {@code groupIds}. */
  private static Set<Integer> findCollectionsWithBothKinds(LongStream groupIds) {
    var withCell = new HashSet<Integer>();
    var withShard = new HashSet<Integer>();
    groupIds
        .filter(id -> id != Ids.DIRECTORY)
        .forEach(id -> (Ids.isCell(id) ? withCell : withShard).add(Ids.getCollectionId(id)));
    withCell.retainAll(withShard);
    return withCell;
  }

  /** Returns the addresses of the present nodes whose release lacks a step of the repair. */
  List<String> findOutdatedAddresses() {
    return getPresentNodes().stream()
        .filter(node -> node.featureLevel() < FeatureLevel.VERSIONED_CATALOG)
        .map(NodeRecord::address)
        .toList();
  }

  /**
   * Fails if the map has since learned of a voter of a lost group that this survey has not asked.
   * The plan was then made from an outdated map, and the group may be running.
   */
  void checkVotersAreKnown() {
    List<String> addresses =
        groups.stream()
            .filter(group -> group.action() != Action.WAIT)
            .mapToLong(UnavailableGroup::groupId)
            .flatMap(groupId -> Arrays.stream(getPlacement(groupId).voterNodeIds()))
            .filter(
                nodeId ->
                    !presentNodesById.containsKey(nodeId)
                        && absentNodes.stream().noneMatch(node -> node.nodeId() == nodeId))
            .mapToObj(map::getAddress)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (!addresses.isEmpty()) {
      throw RepairCaller.createFailure(
          "the plan did not know the voters %s; run the command again"
              .formatted(String.join(", ", addresses)));
    }
  }

  /**
   * Merges the maps of {@code members}, and yields the other nodes that have joined since the
   * survey.
   */
  CompletableFuture<List<NodeRecord>> findJoinedNodes(List<NodeRecord> members) {
    Set<Long> knownIds =
        Stream.concat(members.stream(), absentNodes.stream())
            .map(NodeRecord::nodeId)
            .collect(Collectors.toSet());
    return caller
        .forEach(members, node -> caller.inspectNode(node, new long[0]))
        .thenApply(
            _ -> {
              checkVotersAreKnown();
              return map.getNodes().stream()
                  .filter(node -> node.state() != NodeState.REPLACED)
                  .filter(node -> !knownIds.contains(node.nodeId()))
                  .toList();
            });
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
      absences.addNodes(absentNodes, getPresentNodes());
      return completedFuture(false);
    }
    askedAddresses.addAll(addresses);
    return caller.forEach(addresses, this::findNode).thenApply(_ -> true);
  }

  private CompletableFuture<?> findNode(String address) {
    long timeoutNanos = absences.isSilent(address) ? 0 : ABSENCE_NANOS;
    return NodeFinder.findNode(caller, address, caller.context.nanoTime() + timeoutNanos)
        .thenAccept(found -> found.ifPresent(node -> presentNodesById.put(node.nodeId(), node)));
  }

  /**
   * Yields the absent nodes that answer now, and those without which a group that has answered its
   * probe has no majority. Their eviction could discard the only copy of that group.
   */
  private CompletableFuture<Set<String>> findRunningAddresses() {
    if (!evictsNodes()) {
      return completedFuture(Set.of());
    }
    Map<Long, NodeRecord> absentNodesById =
        absentNodes.stream()
            .filter(node -> node.state() != NodeState.REPLACED)
            .collect(Collectors.toMap(NodeRecord::nodeId, node -> node));
    var addresses = new TreeSet<String>();
    for (Placement placement : map.getActivePlacements()) {
      long[] voterIds = placement.getActiveVoterNodeIds();
      List<NodeRecord> absentVoters =
          Arrays.stream(voterIds).mapToObj(absentNodesById::get).filter(Objects::nonNull).toList();
      if (answeredGroupIds.contains(placement.groupId())
          && !unavailableGroupIds.contains(placement.groupId())
          && 2 * absentVoters.size() >= voterIds.length) {
        // A group of two voters goes on without one whose address a present node has.
        absentVoters.stream()
            .map(NodeRecord::address)
            .filter(
                address ->
                    getPresentNodes().stream().noneMatch(node -> node.address().equals(address)))
            .forEach(addresses::add);
      }
    }
    return caller
        .forEach(
            absentNodesById.values(),
            absent ->
                NodeFinder.findNode(caller, absent.address(), caller.context.nanoTime())
                    .thenAccept(
                        found ->
                            found
                                .filter(node -> node.nodeId() == absent.nodeId())
                                .ifPresent(node -> addresses.add(node.address()))))
        .thenApply(_ -> addresses);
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
              } else {
                answeredGroupIds.add(groupId);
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
            caller.inspectNode(node, groupIds).thenAccept(reply -> recordInspection(node, reply)));
  }

  private void recordInspection(NodeRecord node, NodeInspection inspection) {
    hasLeaseHolder |= inspection.hasMembershipLease();
    histories.add(inspection.map().getHistory());
    histories.addAll(inspection.pendingHistories());
    for (ReplicaState state : inspection.replicas()) {
      holdersByGroupId
          .computeIfAbsent(state.groupId(), _ -> new ArrayList<>())
          .add(new Holder(node, state));
    }
  }

  /**
   * A waiting cell that can be rebuilt without loss needs no trust in its disks. No other group is
   * ever released: an ID shard on restored disks would assign its lost versions again.
   */
  private void classifyGroups() {
    completeGroupIds =
        unavailableGroupIds.stream().filter(this::areAllCommitsPresent).collect(Collectors.toSet());
    Set<Integer> lossyCollectionIds =
        findCollectionsWithBothKinds(
            unavailableGroupIds.stream()
                .mapToLong(Long::longValue)
                .filter(id -> !completeGroupIds.contains(id) && !isResumable(id)));
    groups =
        unavailableGroupIds.stream()
            .map(
                id ->
                    classifyGroup(
                        id,
                        /* mayRelease= */ Ids.isCell(id)
                            && lossyCollectionIds.contains(Ids.getCollectionId(id))))
            .map(
                group ->
                    new UnavailableGroup(
                        group.groupId(),
                        group.action(),
                        map.getCollections().formatPrefix(group.groupId()) + group.reason(),
                        group.isWaiting()))
            .toList();
    lostGroupIds = getGroupIds(Action.REBUILD);
    if (isBlockedByOpenSwitch()) {
      deferActions();
    }
    findDataRisks(lostGroupIds);
  }

  /**
   * Leaves each action to the next run, because the end of the open switch may make it unnecessary.
   * The eviction is final, so this plan has the risks of rebuilding all those groups.
   */
  private void deferActions() {
    lostGroupIds =
        groups.stream()
            .filter(group -> group.action() != Action.WAIT)
            .mapToLong(UnavailableGroup::groupId)
            .toArray();
    groups =
        groups.stream()
            .map(
                group ->
                    new UnavailableGroup(
                        group.groupId(),
                        Action.WAIT,
                        group.action() == Action.WAIT
                            ? "the absent coordinator of an earlier recovery may have evicted its"
                                + " voters"
                            : group.reason() + "; the next run may have to rebuild it"))
            .toList();
  }

  private void findDataRisks(long[] lostIds) {
    // Every acknowledged write is in both kinds of group, so either suffices.
    if (!findCollectionsWithBothKinds(
            Arrays.stream(lostIds).filter(id -> !completeGroupIds.contains(id)))
        .isEmpty()) {
      dataRisks.add(DataRisk.CELL_AND_SHARD);
    }
    for (long groupId : lostIds) {
      if (groupId == Ids.DIRECTORY && !isCatalogComplete()) {
        dataRisks.add(DataRisk.CATALOG);
      } else if (Ids.isShard(groupId) && isImportFilling(groupId)) {
        dataRisks.add(DataRisk.IMPORT);
        extendReason(groupId, "has rows of a committed import that the cells may lack");
      }
    }
  }

  /** The new directory gets the maps, which have only what a present replica has applied. */
  private boolean isCatalogComplete() {
    return (completeGroupIds.contains(Ids.DIRECTORY) || areAllVotersPresent(Ids.DIRECTORY))
        && getHolders(Ids.DIRECTORY).stream()
            .flatMap(holder -> holder.replica().unappliedRecords().stream())
            .noneMatch(map::isNewer);
  }

  /** The restart rule trusts their disks too. */
  private boolean areAllVotersPresent(long groupId) {
    return Stream.concat(
            Stream.of(getPlacement(groupId)),
            getHolders(groupId).stream()
                .flatMap(holder -> Stream.ofNullable(holder.replica().latestPlacement())))
        .filter(placement -> placement.version() >= getPlacement(groupId).version())
        .map(this::countVoters)
        .allMatch(voters -> voters.intactCount() == voters.totalCount());
  }

  private boolean isImportFilling(long groupId) {
    CollectionRecord record = map.getCollections().findRecord(Ids.getCollectionId(groupId));
    return record != null && record.getImport().stage() == BulkImport.Stage.FILLING;
  }

  /** A shard that a repair has halted was compared by that run, if it had to be. */
  private CompletableFuture<Void> compareHaltedShards() {
    if (isBlockedByOpenSwitch()) {
      return Futures.createCompleted();
    }
    List<Long> haltedIds =
        unavailableGroupIds.stream()
            .filter(id -> Ids.isShard(id) && !recovery.isRebuilding(id) && isHalted(id))
            .toList();
    Set<Integer> incomparableCollectionIds =
        findCollectionsWithBothKinds(unavailableGroupIds.stream().mapToLong(Long::longValue));
    Set<Integer> mergedCollectionIds =
        findCollectionsWithBothKinds(Arrays.stream(getGroupIds(Action.REBUILD)));
    var comparableIds = new ArrayList<Long>();
    for (long id : haltedIds) {
      if (incomparableCollectionIds.contains(Ids.getCollectionId(id))) {
        recordDifference(id, "cannot be compared with the cells");
      } else {
        comparableIds.add(id);
      }
    }
    return findHistoryConflicts(
            haltedIds.stream()
                .filter(id -> mergedCollectionIds.contains(Ids.getCollectionId(id)))
                .toList())
        .thenCompose(_ -> compareWithCells(comparableIds));
  }

  private CompletableFuture<Void> compareWithCells(List<Long> haltedIds) {
    if (haltedIds.isEmpty()) {
      return Futures.createCompleted();
    }
    return listSurvivors(haltedIds)
        .thenCompose(survivors -> ShardComparison.findDifferingIds(caller, survivors))
        .thenAccept(
            idsByGroupId ->
                idsByGroupId.forEach((id, ids) -> recordDifference(id, formatDifference(ids))))
        .exceptionallyCompose(failure -> handleComparisonFailure(haltedIds, failure));
  }

  private CompletableFuture<Void> findHistoryConflicts(List<Long> haltedIds) {
    if (haltedIds.isEmpty()) {
      return Futures.createCompleted();
    }
    return listSurvivors(haltedIds)
        .thenCompose(survivors -> HistoryConflicts.findAddresses(caller, survivors))
        .thenAccept(addressesByGroupId -> addressesByGroupId.forEach(this::recordConflict))
        .exceptionallyCompose(failure -> handleComparisonFailure(haltedIds, failure));
  }

  private void recordConflict(long groupId, Set<String> addresses) {
    conflictingAddresses.addAll(addresses);
    recordDifference(groupId, "have a conflicting history on " + String.join(", ", addresses));
  }

  private CompletableFuture<List<RowSource.Halted>> listSurvivors(List<Long> groupIds) {
    return RowReader.listSurvivors(caller, getPresentNodes())
        .thenApply(
            all -> all.stream().filter(each -> groupIds.contains(each.getGroupId())).toList());
  }

  private CompletableFuture<Void> handleComparisonFailure(List<Long> haltedIds, Throwable failure) {
    if (!(CoppiceException.unwrapFailure(failure) instanceof DamagedSourceException)) {
      return CompletableFuture.failedFuture(failure);
    }
    haltedIds.forEach(id -> recordDifference(id, "a damaged row prevents a comparison"));
    return Futures.createCompleted();
  }

  private static String formatDifference(Set<Long> ids) {
    return "differ from the cells in the ids "
        + ids.stream().map(Long::toUnsignedString).collect(Collectors.joining(", "))
        + (ids.size() == ShardComparison.MAX_ID_COUNT ? ", ..." : "");
  }

  private void recordDifference(long groupId, String difference) {
    dataRisks.add(DataRisk.DIFFERING_SHARD);
    differences.add(groupId + " " + difference);
    extendReason(groupId, difference);
  }

  private void extendReason(long groupId, String clause) {
    groups =
        groups.stream()
            .map(
                group ->
                    group.groupId() == groupId
                        ? new UnavailableGroup(
                            groupId,
                            group.action(),
                            group.reason() + ", and " + clause,
                            group.isWaiting())
                        : group)
            .toList();
  }

  private boolean isHalted(long groupId) {
    return getHolders(groupId).stream().anyMatch(holder -> holder.replica().isHalted());
  }

  private UnavailableGroup classifyGroup(long groupId, boolean mayRelease) {
    List<Holder> holders = getHolders(groupId);
    if (recovery.isRebuilding(groupId)) {
      return new UnavailableGroup(groupId, Action.REBUILD, "an earlier recovery has not finished");
    }
    if (isHalted(groupId)) {
      return new UnavailableGroup(groupId, Action.REBUILD, "its replicas are halted");
    }
    if (isResumable(groupId)) {
      return new UnavailableGroup(
          groupId,
          Action.WAIT,
          "a quorum has restarted, and cannot rule out its eviction",
          /* isWaiting= */ true);
    }
    boolean isWaiting = holders.stream().anyMatch(holder -> holder.replica().isWaiting());
    VoterCount voters = countVoters(getPlacement(groupId));
    if (voters.hasMajority() && !isWaiting) {
      // A configuration takes effect before its commit, and so before any map has it.
      voters =
          holders.stream()
              .flatMap(holder -> Stream.ofNullable(holder.replica().latestPlacement()))
              .filter(placement -> placement.version() > getPlacement(groupId).version())
              .max(Comparator.comparingLong(Placement::version))
              .map(this::countVoters)
              .orElse(voters);
    }
    String reason =
        "%d of %d voters are present with data"
            .formatted(voters.intactCount(), voters.totalCount());
    if (!voters.hasMajority()) {
      return new UnavailableGroup(groupId, Action.REBUILD, reason);
    }
    if (!isWaiting) {
      return new UnavailableGroup(groupId, Action.WAIT, reason + ", but do not commit");
    }
    Action action = mayRelease && !hasNewerNonVoter(groupId) ? Action.TRUST_DISKS : Action.REBUILD;
    return new UnavailableGroup(groupId, action, reason + ", too few after a restart", isWaiting);
  }

  /**
   * Returns whether a replica has a term or a commit that all present voters lack, which shows that
   * their disks were restored. Released, they would give its terms to other entries.
   */
  private boolean hasNewerNonVoter(long groupId) {
    var voterIds = LongArrayList.wrap(getPlacement(groupId).getActiveVoterNodeIds());
    List<ReplicaState> voters =
        getHolders(groupId).stream()
            .filter(holder -> voterIds.contains(holder.node().nodeId()))
            .map(Holder::replica)
            .toList();
    return getHolders(groupId).stream()
        .map(Holder::replica)
        .anyMatch(
            replica ->
                voters.stream().allMatch(voter -> voter.term() < replica.term())
                    || voters.stream()
                        .allMatch(voter -> voter.lastIndex() < replica.appliedIndex()));
  }

  private VoterCount countVoters(Placement placement) {
    var voterIds = LongArrayList.wrap(placement.getActiveVoterNodeIds());
    long intactCount =
        getHolders(placement.groupId()).stream()
            .filter(holder -> holder.replica().appliedIndex() > 0)
            .filter(holder -> voterIds.contains(holder.node().nodeId()))
            .count();
    return new VoterCount(intactCount, voterIds.size());
  }

  private Placement getPlacement(long groupId) {
    return requireNonNull(map.getPlacement(groupId));
  }

  private List<Holder> getHolders(long groupId) {
    return holdersByGroupId.getOrDefault(groupId, List.of());
  }
}
