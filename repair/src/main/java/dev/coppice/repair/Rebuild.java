package dev.coppice.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.FieldDeclarations;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.repair.eviction.EvictionNotifier;
import dev.coppice.repair.eviction.RepairFence;
import dev.coppice.repair.eviction.RepairVersions;
import dev.coppice.server.directory.Directory;
import dev.coppice.server.message.RecoveryCall.ReplaceGroup;
import dev.coppice.server.message.RecoveryCall.TrustDisks;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.replica.GroupReplacer;
import dev.coppice.server.replica.restart.GroupFounder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Replaces the lost groups of a {@link Survey}, once the present nodes are in a new history.
 *
 * <ol>
 *   <li>Every present node halts its replicas of them, and learns that the other nodes are evicted.
 *   <li>The waiting cells whose disks the operator trusts are released.
 *   <li>Every present node learns that the lost cells are retired. Handoffs to them end, handoffs
 *       from them are discarded, and cells refuse the writes that were sent before this step.
 *   <li>Once no handoff is open, new cells get the leaves without an owner, and their rows.
 *   <li>New Raft groups replace the lost ID shards, and get their rows from all cells. The nodes
 *       retain their halted replicas of both kinds until the last step has ended.
 *   <li>A new Raft group replaces a lost directory, and gets the merged map of all nodes.
 * </ol>
 *
 * <p>The {@link Recovery} fact lists the groups that are not done, so a later run repeats an
 * interrupted one. Its higher version fences this coordinator.
 */
final class Rebuild {
  /** Exceeds the labels that a lost directory has reserved beyond the known ones. */
  private static final long LABEL_GAP = 100_000;

  /** Exceeds the map versions that a lost directory has published to clients alone. */
  private static final long MAP_VERSION_GAP = 1L << 32;

  /** Exceeds the collections that a lost directory has created without any present node. */
  private static final int COLLECTION_ID_GAP = 20_000;

  private static final int MAX_PARALLEL_COLLECTION_COUNT = 4;

  private final RepairCaller caller;
  private final ClusterMap map;
  private final Survey survey;
  private final EvictionNotifier notifier;
  private final Consumer<String> onStep;
  private final VoterSelector voterSelector;
  private final List<NodeRecord> nodes;
  private final long[] lostIds;
  private final long[] lostShardIds;
  private final long[] readOnlyIds;

  /** The cells that own leaves. */
  private final NavigableSet<Long> labels = new TreeSet<>();

  /** Empty until the fence has reached every node that any present node knows. */
  private long[] memberNodeIds = {};

  /** The cells that this run and the interrupted ones before it have filled from survivors. */
  private final NavigableSet<Long> unreconciledLabels = new TreeSet<>();

  Rebuild(
      RepairCaller caller,
      Survey survey,
      List<NodeRecord> members,
      EvictionNotifier notifier,
      Consumer<String> onStep) {
    this.notifier = notifier;
    this.caller = caller;
    this.survey = survey;
    this.onStep = onStep;
    map = caller.context.map();
    nodes = new ArrayList<>(members);
    voterSelector = new VoterSelector(nodes, map);
    lostIds = survey.getGroupIds(Action.REBUILD);
    lostShardIds = Arrays.stream(lostIds).filter(Ids::isShard).toArray();
    // Only a leader of release 0.7.0 can take a retry from before the rebuild for a new write.
    readOnlyIds =
        map.getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG
            ? new long[0]
            : LongStream.concat(
                    Arrays.stream(lostShardIds),
                    Arrays.stream(survey.getRecovery().readOnlyGroupIds()))
                .distinct()
                .toArray();
    unreconciledLabels.addAll(LongArrayList.wrap(survey.getRecovery().unreconciledLabels()));
  }

  CompletableFuture<Void> run() {
    caller.recoveryVersion =
        RepairVersions.createFirst(survey.getRecovery().version(), caller.scheduler.getRandom());
    return haltLostGroups()
        .thenCompose(_ -> releaseCells())
        .thenCompose(_ -> lostIds.length == 0 ? Futures.createCompleted() : replaceLostGroups());
  }

  private CompletableFuture<Void> replaceLostGroups() {
    return retireLostCells()
        .thenCompose(_ -> Futures.repeat(caller.scheduler, this::mergeMaps))
        .thenRun(this::listMembers)
        .thenCompose(_ -> Ownership.waitUntilStable(caller))
        .thenCompose(
            ownership ->
                haltRestoredCells(ownership)
                    .thenCompose(_ -> replayIntents(ownership))
                    .thenCompose(_ -> rebuildCells(ownership))
                    .thenCompose(_ -> rebuildShards(ownership)))
        .thenCompose(_ -> rebuildDirectory())
        .thenCompose(_ -> rebuildRemainingGroups(new long[0], List.of()));
  }

  private CompletableFuture<Void> haltLostGroups() {
    var facts = new ArrayList<Fact>();
    survey.getAbsentNodes().forEach(node -> facts.add(node.createEvicted()));
    // Without a directory, no map has the record of a node that started with an empty disk.
    facts.addAll(nodes);
    // A node needs a collection's record to start its new groups, and to enforce its fence.
    map.getCollections()
        .streamRecords()
        .filter(record -> record.version() > CollectionRecord.IMPLICIT_VERSION)
        .forEach(facts::add);
    // A plan that only evicts leaves the groups of an interrupted run to the next one.
    facts.add(createRecoveryFact(lostIds.length == 0 ? survey.getRecovery().groupIds() : lostIds));
    return updateNodes(lostIds, facts)
        .thenRun(this::notifyAbsentNodes)
        .thenRun(() -> onStep.accept("Halted the lost groups and evicted the absent nodes"));
  }

  /** Stops the nodes that have returned since the survey, and have passed their eviction check. */
  private void notifyAbsentNodes() {
    survey.getAbsentNodes().stream()
        .filter(node -> node.state() != NodeState.REPLACED)
        .map(NodeRecord::address)
        .forEach(notifier::sendNotice);
  }

  private CompletableFuture<Void> releaseCells() {
    long[] waitingLabels = survey.getGroupIds(Action.TRUST_DISKS);
    if (waitingLabels.length == 0) {
      return Futures.createCompleted();
    }
    return caller
        .applyOnNodes(nodes, new TrustDisks(waitingLabels))
        .thenCompose(_ -> caller.forEach(LongArrayList.wrap(waitingLabels), caller::waitForQuorum))
        .thenRun(() -> onStep.accept("Waiting cells released: " + waitingLabels.length));
  }

  /** Ends the run if there are any, because their rebuild needs a new plan and new consent. */
  private CompletableFuture<Void> haltRestoredCells(Ownership ownership) {
    Set<Long> restoredLabels = ownership.getRestoredLabels();
    if (restoredLabels.isEmpty()) {
      return Futures.createCompleted();
    }
    long[] haltedIds = restoredLabels.stream().mapToLong(Long::longValue).toArray();
    long[] remainingIds =
        LongStream.concat(Arrays.stream(lostIds), Arrays.stream(haltedIds)).toArray();
    caller.recoveryVersion++;
    return updateNodes(haltedIds, List.of(createRecoveryFact(remainingIds)))
        .thenRun(
            () -> {
              throw RepairCaller.createFailure(
                  ("the disks of the cells %s were restored from before a change of their leaves,"
                          + " so these cells are halted and must be rebuilt")
                      .formatted(restoredLabels));
            });
  }

  /** A separate step, because a node removes a retired cell's replica unless it is halted. */
  private CompletableFuture<Void> retireLostCells() {
    return rebuildRemainingGroups(
        lostIds,
        Arrays.stream(lostIds)
            .filter(Ids::isCell)
            .<Fact>mapToObj(Placement::createRetired)
            .toList());
  }

  /**
   * Learns all that the lost groups and earlier runs have told any node before the fence. Yields
   * true if it has extended the fence to nodes that have joined since the survey.
   */
  private CompletableFuture<Boolean> mergeMaps() {
    return survey.findJoinedNodes(nodes).thenCompose(this::fenceNewNodes);
  }

  private CompletableFuture<Boolean> fenceNewNodes(List<NodeRecord> newNodes) {
    if (newNodes.isEmpty()) {
      return completedFuture(false);
    }
    nodes.addAll(newNodes);
    return caller
        .applyOnNodes(newNodes, new UpdateNode(lostIds, map.createDelta(0).facts()))
        .thenApply(_ -> true);
  }

  private void listMembers() {
    memberNodeIds = nodes.stream().mapToLong(NodeRecord::nodeId).toArray();
  }

  /** The merge that has filled an unreconciled cell has already decided on the intents for it. */
  private CompletableFuture<Void> replayIntents(Ownership ownership) {
    return forEachCollectionWithLostShards(
        (collection, shardIds) -> {
          var leafIds = new LongOpenHashSet();
          ownership.getLeafIdsByLabel(collection).entrySet().stream()
              .filter(entry -> !unreconciledLabels.contains(entry.getKey()))
              .forEach(entry -> leafIds.addAll(LongArrayList.wrap(entry.getValue())));
          RoutingTree tree = ownership.getTree(collection);
          return new IntentReplay(
                  caller,
                  collection,
                  row ->
                      leafIds.contains(
                          tree.findLeaf(collection.getRoutingVector(row.vector(), row.payload()))
                              .id()))
              .run(shardIds, survey.getPresentNodes());
        });
  }

  private CompletableFuture<Void> forEachCollectionWithLostShards(
      BiFunction<CollectionSpec, long[], CompletableFuture<?>> task) {
    return Futures.forEach(
        caller.scheduler,
        Arrays.stream(lostShardIds).mapToObj(map::getCollectionOf).distinct().toList(),
        MAX_PARALLEL_COLLECTION_COUNT,
        collection ->
            task.apply(
                collection, Arrays.stream(lostShardIds).filter(collection::hasGroup).toArray()));
  }

  private CompletableFuture<Void> rebuildCells(Ownership ownership) {
    var facts = new ArrayList<Fact>();
    var assignments = new LinkedHashMap<CollectionSpec, OrphanAssignment>();
    var newLabels = new TreeSet<Long>();
    long firstCellNumber = Math.max(RepairFence.DONOR_LABEL, findMaxCellNumber(Long.MAX_VALUE)) + 1;
    for (CollectionSpec collection : ownership.getCollections()) {
      var ownedLeafIds = new LongOpenHashSet();
      ownership
          .getLeafIdsByLabel(collection)
          .forEach(
              (label, leafIds) -> {
                ownedLeafIds.addAll(LongArrayList.wrap(leafIds));
                if (leafIds.length > 0) {
                  labels.add(label);
                } else if (Ids.getCellNumber(label) > RepairFence.DONOR_LABEL) {
                  facts.add(Placement.createRetired(label));
                }
              });
      OrphanAssignment assignment =
          OrphanAssignment.create(
              ownership.getTree(collection),
              ownedLeafIds,
              Ids.createLabel(collection.id(), firstCellNumber));
      if (newLabels.addAll(assignment.leafIdsByLabel().keySet())) {
        assignments.put(collection, assignment);
      }
    }
    labels.addAll(newLabels);
    unreconciledLabels.addAll(newLabels);
    List<Placement> placements =
        newLabels.stream().map(label -> voterSelector.createPlacement(label, 1)).toList();
    facts.addAll(placements);
    return caller
        .forEach(placements, this::prepareVoters)
        .thenCompose(_ -> rebuildRemainingGroups(lostIds, facts))
        .thenCompose(
            _ ->
                newLabels.isEmpty()
                    ? Futures.createCompleted()
                    : fillCells(ownership, assignments, newLabels));
  }

  private CompletableFuture<Void> fillCells(
      Ownership ownership, Map<CollectionSpec, OrphanAssignment> assignments, Set<Long> newLabels) {
    var rowCount = new AtomicLong();
    var regions = new ArrayList<Fact>();
    assignments.forEach(
        (collection, assignment) ->
            assignment
                .pathNodes()
                .forEach(node -> regions.add(Fact.TreeFact.create(collection.id(), node))));
    return Futures.forEach(
            caller.scheduler,
            assignments.entrySet(),
            MAX_PARALLEL_COLLECTION_COUNT,
            entry ->
                new CellRebuild(caller, survey, entry.getKey(), ownership, entry.getValue(), onStep)
                    .run()
                    .thenAccept(rowCount::addAndGet))
        .thenCompose(
            _ -> {
              onStep.accept(
                  "Copied %d rows to the new cells %s".formatted(rowCount.get(), newLabels));
              return rebuildRemainingGroups(
                  Arrays.stream(lostIds).filter(groupId -> !Ids.isCell(groupId)).toArray(),
                  regions);
            });
  }

  private CompletableFuture<Void> rebuildShards(Ownership ownership) {
    if (lostShardIds.length == 0) {
      return Futures.createCompleted();
    }
    var rowCount = new AtomicLong();
    return caller
        .forEach(LongArrayList.wrap(lostShardIds), groupId -> replaceGroup(groupId, new byte[0]))
        .thenCompose(
            _ ->
                forEachCollectionWithLostShards(
                    (collection, shardIds) ->
                        new ShardRebuild(caller, collection, shardIds)
                            .run(
                                labels.stream().filter(collection::hasGroup).toList(),
                                ownership,
                                survey.getPresentNodes())
                            .thenAccept(rowCount::addAndGet)))
        .thenRun(
            () -> onStep.accept("Copied %d rows to the new ID shards".formatted(rowCount.get())));
  }

  private CompletableFuture<Void> rebuildDirectory() {
    if (!LongArrayList.wrap(lostIds).contains(Ids.DIRECTORY)) {
      return Futures.createCompleted();
    }
    long mapVersion = map.getVersion() + MAP_VERSION_GAP;
    var facts = new ArrayList<>(map.createDelta(0).facts());
    facts.add(createIdReservation(mapVersion));
    byte[] firstCommand =
        Directory.createFirstCommand(
            facts, mapVersion, findMaxCellNumber(RepairFence.DONOR_LABEL) + LABEL_GAP);
    return replaceGroup(Ids.DIRECTORY, firstCommand)
        .thenCompose(_ -> caller.waitForQuorum(Ids.DIRECTORY))
        .thenRun(() -> onStep.accept("Rebuilt the directory from the maps of the nodes"));
  }

  /**
   * Returns the record of a deleted collection, whose id exceeds those that clients may have from
   * the lost directory. Near the end of the ids, it leaves half of them to new collections.
   */
  private CollectionRecord createIdReservation(long version) {
    int maxId = map.getCollections().getIdLimit() - 1;
    int id = maxId + Math.clamp((Ids.MAX_COLLECTION_ID - maxId) / 2, 1, COLLECTION_ID_GAP);
    return new CollectionRecord(
        new CollectionSpec(id, 1, map.getSettings().getDefaultCollection().metric(), 1, null),
        "",
        version,
        version,
        version,
        CollectionRecord.State.DELETED,
        List.of(),
        FieldDeclarations.create(Fields.NONE),
        null);
  }

  /** The voters go last, so that no halted replica remains when their leader adds a member. */
  private CompletableFuture<Void> replaceGroup(long groupId, byte[] firstCommand) {
    long version =
        requireNonNull(map.getPlacement(groupId)).version() + GroupReplacer.PLACEMENT_VERSION_GAP;
    Placement placement = voterSelector.createPlacement(groupId, version);
    Map<Boolean, List<NodeRecord>> nodesByIsVoter =
        nodes.stream().collect(Collectors.partitioningBy(node -> placement.hasNode(node.nodeId())));
    return prepareVoters(placement)
        .thenCompose(
            _ ->
                caller.applyOnNodes(
                    requireNonNull(nodesByIsVoter.get(false)),
                    new ReplaceGroup(placement, new byte[0])))
        .thenCompose(
            _ ->
                caller.applyOnNodes(
                    requireNonNull(nodesByIsVoter.get(true)),
                    new ReplaceGroup(placement, firstCommand)));
  }

  /** A voter that this misses starts as recovering, like one that restarts a moment later. */
  private CompletableFuture<?> prepareVoters(Placement placement) {
    var future = new CompletableFuture<Boolean>();
    GroupFounder.prepareVoters(caller.context, placement, future::complete);
    return future;
  }

  /** Returns the highest known cell number below {@code limit}, those of retired cells included. */
  private long findMaxCellNumber(long limit) {
    return map.createDelta(0).facts().stream()
        .flatMapToLong(
            fact ->
                switch (fact) {
                  case Placement placement -> LongStream.of(placement.groupId());
                  case Fact.RetiredCells block -> block.streamLabels();
                  case Fact.CacheSet cacheSet -> LongStream.of(cacheSet.label());
                  default -> LongStream.empty();
                })
        .filter(Ids::isCell)
        .map(Ids::getCellNumber)
        .filter(cellNumber -> cellNumber < limit)
        .reduce(Ids.FIRST_LABEL, Math::max);
  }

  /** Gives every node {@code facts} and the next version of the {@link Recovery} fact. */
  private CompletableFuture<Void> rebuildRemainingGroups(long[] remainingIds, List<Fact> facts) {
    var allFacts = new ArrayList<>(facts);
    caller.recoveryVersion++;
    allFacts.add(createRecoveryFact(remainingIds));
    return updateNodes(new long[0], allFacts);
  }

  /** Only the rebuild of its ID shard compares the versions of an id in all cells. */
  private Recovery createRecoveryFact(long[] remainingIds) {
    return new Recovery(
        caller.recoveryVersion,
        remainingIds,
        readOnlyIds,
        memberNodeIds,
        Arrays.stream(remainingIds).anyMatch(Ids::isShard)
            ? unreconciledLabels.stream().mapToLong(Long::longValue).toArray()
            : new long[0]);
  }

  private CompletableFuture<Void> updateNodes(long[] haltedIds, List<Fact> facts) {
    return caller.applyOnNodes(nodes, new UpdateNode(haltedIds, facts));
  }
}
