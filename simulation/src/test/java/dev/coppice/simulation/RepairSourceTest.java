package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.index.StoreManifest;
import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.OutgoingHandoff;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.RecoveryCall.ListSurvivors;
import dev.coppice.server.message.RecoveryCall.OpenRows;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RecoveryResult.RowPage;
import dev.coppice.server.message.RecoveryResult.SurvivorList;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replicas {@code recover} reads, on five nodes with one cell and one ID shard. */
final class RepairSourceTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "a" + index + ":1").toList();
  private static final long CELL = Ids.FIRST_LABEL;
  private static final long SHARD = Ids.getShardGroupId(0);
  private static final int POINT_COUNT = 300;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 5));
  private final ClientCore client = cluster.connect(ADDRESSES);
  private final List<Server> cellVoters =
      servers.stream().filter(server -> findReplica(server, CELL) != null).toList();
  private final List<Server> others =
      servers.stream().filter(server -> !cellVoters.contains(server)).toList();
  private long runCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void longerLogOfTwoSurvivorsIsKept(int laggingIndex) {
    upsertPoints(0, POINT_COUNT);
    cluster.runSeconds(2);
    Server lagging = others.get(laggingIndex);
    cluster.network.addRule(
        (_, destination, type) ->
            type.equals("RaftBatch") && destination.equals(lagging.address) ? Rule.DROP : 0,
        SECONDS.toNanos(2));
    upsertPoints(POINT_COUNT, 2 * POINT_COUNT);
    cellVoters.forEach(Server::kill);

    // Neither has seen the commit of the last entry, so both have applied the same.
    assertThat(runRecovery(others.getFirst(), true).state()).isEqualTo(State.SUCCEEDED);
    checkIds(0, 2 * POINT_COUNT);
  }

  @Test
  void replicaFromBeforeARebuildDoesNotOverrideALaterOne() {
    for (int id = 0; id < POINT_COUNT; id++) {
      upsertPoints(id, id + 1);
    }
    Server restored = cellVoters.getFirst();
    InMemoryDisk oldDisk = restored.disk.copy();
    upsertPoints(POINT_COUNT, 2 * POINT_COUNT);
    deletePoints(0, 50);
    haltGroup(SHARD);
    assertThat(runRecovery(restored, false).state()).isEqualTo(State.SUCCEEDED);
    Server current = others.getFirst();
    killAllExcept(current);
    restartServer(current);
    servers.set(servers.indexOf(restored), cluster.start(restored.address, ADDRESSES, oldDisk));
    // The current replica must not replace the old one before the recovery.
    cluster.network.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? Rule.DROP : 0, SECONDS.toNanos(15));

    assertThat(runRecovery(findServer(current.address), true).state()).isEqualTo(State.SUCCEEDED);
    checkIds(50, 2 * POINT_COUNT);
  }

  @Test
  void waitingCellIsRebuiltAlthoughDisksAreTrusted() {
    upsertPoints(0, POINT_COUNT);
    cellVoters.get(0).kill();
    cellVoters.get(1).disk.eraseCommitPositions();
    restartServer(cellVoters.get(1));
    cluster.runSeconds(10);

    RecoveryReport report = runRecovery(others.getFirst(), false);
    assertThat(report.groups())
        .singleElement()
        .matches(UnavailableGroup::isWaiting)
        .matches(group -> group.action() == Action.REBUILD);
    checkIds(0, POINT_COUNT);
  }

  @Test
  void damagedRowOfAnAvailableGroupIsReadFromAnotherVoter() {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    haltGroup(CELL);
    damageRows(findLeader(SHARD), SHARD);

    assertThat(runRecovery(others.getFirst(), false).state()).isEqualTo(State.SUCCEEDED);
    checkIds(0, POINT_COUNT, Ids::isCell);
  }

  @Test
  void damagedIdIsDetectedAlthoughItSelectsNoShard() {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    Server leader = findLeader(SHARD);
    damageRows(leader, SHARD);

    var request = new RecoveryRequest(SHARD, 0, new OpenRows(new int[0], List.of(), false, 0));
    var reply = (RecoveryReply) cluster.await(() -> cluster.call(leader.address, request));
    assertThat(reply.result()).isNotInstanceOf(RowPage.class);
  }

  @Test
  void recoveryFailsIfARowIsDamagedInEveryVoter() {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    haltGroup(CELL);
    servers.forEach(server -> damageRows(server, SHARD));

    assertThat(runRecovery(others.getFirst(), false).state()).isEqualTo(State.FAILED);
    assertThat(cellVoters).allMatch(server -> findReplica(server, CELL) != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void damagedSurvivorIsReplacedByAnEqualOne(int damagedIndex) {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    cellVoters.forEach(Server::kill);
    damageRows(others.get(damagedIndex), SHARD);

    assertThat(runRecovery(others.getFirst(), true).state()).isEqualTo(State.SUCCEEDED);
    checkIds(0, POINT_COUNT);
  }

  @Test
  void damagedLastSurvivorIsKept() {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    Server survivor = others.getFirst();
    killAllExcept(survivor);
    cluster.runSeconds(5);
    damageRows(survivor, SHARD);
    waitForSegments();

    assertThat(runRecovery(survivor, true).error()).contains("has a damaged row");
    waitForSegments();
    assertThat(runRecovery(survivor, true).error()).contains("has a damaged row");
    Server restarted = restartServer(survivor);
    cluster.runSeconds(3);
    assertThat(restarted.disk.list()).anyMatch(name -> name.endsWith(".dropped"));
    assertThat(runRecovery(restarted, true).state()).isEqualTo(State.SUCCEEDED);
  }

  /** A deposed leader of the ID shard may still send a write that its successor has completed. */
  @Test
  void rebuiltCellIgnoresALateInsertionOfADeletedPoint() {
    upsertPoints(0, POINT_COUNT);
    Row row = readRows(findLeader(CELL), CELL).get(7);
    deletePoints(0, POINT_COUNT);
    upsertPoints(POINT_COUNT, 2 * POINT_COUNT);
    haltGroup(CELL);
    assertThat(runRecovery(others.getFirst(), false).state()).isEqualTo(State.SUCCEEDED);

    var map = findLeader(SHARD).node.getContext().map();
    long label =
        map.getActivePlacements().stream()
            .mapToLong(placement -> placement.groupId())
            .filter(Ids::isCell)
            .findFirst()
            .orElseThrow();
    var insertion = new Insertion(row, TreeNode.ROOT_ID);
    var changes = new PointChanges(List.of(insertion), List.of());
    var write = new CellWrite(label, List.of(), changes, map.getRecovery().version());
    var reply =
        (CellWriteReply) cluster.await(() -> cluster.call(findLeader(label).address, write));

    assertThat(reply.unownedLeafIds()).isEmpty();
    checkIds(POINT_COUNT, 2 * POINT_COUNT);
  }

  @Test
  void haltedShardThatDiffersFromTheCellsNeedsConsent() {
    upsertPoints(0, POINT_COUNT);
    cluster.runSeconds(2);
    // After a rollback of the shard, the cell has ignored an insertion with a reused version.
    Server leader = findLeader(CELL);
    Row row = readRows(leader, CELL).get(7);
    var removal = new Removal(row.id(), row.version(), TreeNode.ROOT_ID, null);
    var write = new CellWrite(CELL, List.of(), new PointChanges(List.of(), List.of(removal)), 0);
    cluster.await(() -> cluster.call(leader.address, write));
    haltGroup(SHARD);

    RecoveryReport report = runRecovery(leader, false);
    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.isDataAtRisk()).isTrue();
    assertThat(report.groups().getFirst().reason()).endsWith("in the ids " + row.id());
    assertThat(readRows(leader, SHARD)).hasSize(POINT_COUNT);
    assertThat(runRecovery(leader, true).state()).isEqualTo(State.SUCCEEDED);
  }

  @Test
  void nodesThatReturnDuringTheSurveyAreNotEvicted() {
    upsertPoints(0, POINT_COUNT);
    cellVoters.subList(0, 2).forEach(Server::kill);
    others.forEach(server -> server.process.pause(SECONDS.toNanos(7)));

    RecoveryReport report = runRecovery(cellVoters.getLast(), false);
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(report.absentNodes()).hasSize(2);
    checkIds(0, POINT_COUNT);
    assertThat(others).noneMatch(server -> server.isEvicted);
  }

  @Test
  void majorityThatOnlyTheCoordinatorMissesIsNotEvicted() {
    upsertPoints(0, POINT_COUNT);
    cellVoters.subList(0, 2).forEach(Server::kill);
    cluster.network.addRule(
        (_, destination, type) ->
            type.equals("RecoveryRequest")
                    && others.stream().anyMatch(server -> server.address.equals(destination))
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(100));

    RecoveryReport report = runRecovery(cellVoters.getLast(), true);
    assertThat(report.error()).contains(others.getFirst().address, "Nothing was changed");
    assertThat(others).noneMatch(server -> server.isEvicted);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodeOfAnotherClusterOrOfNoneCountsAsAbsent(int clusterCount) {
    upsertPoints(0, POINT_COUNT);
    cellVoters.subList(0, 2).forEach(Server::kill);
    String address = cellVoters.getFirst().address;
    if (clusterCount == 0) {
      cluster.start(address, List.of("b0:1"), new InMemoryDisk());
    } else {
      cluster.start(address, List.of(address), ManualCluster.createFoundingDisk());
    }
    cluster.runSeconds(10);

    assertThat(runRecovery(cellVoters.getLast(), false).state()).isEqualTo(State.SUCCEEDED);
    checkIds(0, POINT_COUNT);
  }

  @Test
  void nodeThatNoSurvivorKnewIsEvictedButALaterOneIsNot() {
    Server survivor = servers.getFirst();
    survivor.kill();
    Server unknown = cluster.start("b0:1", ADDRESSES, new InMemoryDisk());
    cluster.waitUntil(() -> unknown.node.isReady() && findReplica(unknown, SHARD) != null);
    cluster.runSeconds(3);
    unknown.kill();
    killAllExcept(survivor);
    assertThat(runRecovery(restartServer(survivor), true).state()).isEqualTo(State.SUCCEEDED);

    Server returned = cluster.start(unknown.address, ADDRESSES, unknown.disk);
    Server later = cluster.start("b1:1", List.of(survivor.address), new InMemoryDisk());
    cluster.runSeconds(150);
    assertThat(returned.isEvicted).isTrue();
    assertThat(later.isEvicted).isFalse();
    assertThat(later.node.isRecovered()).isTrue();
  }

  @Test
  void healthShowsAnUnfinishedRecovery() {
    upsertPoints(0, POINT_COUNT);
    haltGroup(SHARD);
    Server coordinator = others.getFirst();
    long oldVersion = getPlacementVersion(coordinator, SHARD);
    cluster.startRecovery(coordinator.address, new RecoverRequest(-1, false, false, false));
    cluster.waitUntil(() -> getPlacementVersion(cellVoters.getFirst(), SHARD) > oldVersion);
    Server restarted = restartServer(coordinator);
    cluster.runSeconds(30);
    assertThat(requireNonNull(restarted.node.getClusterHealth()).problems())
        .anyMatch(
            problem ->
                problem.kind() == Kind.GROUPS_UNAVAILABLE
                    && problem.message().contains("run it again"));

    assertThat(runRecovery(restarted, false).state()).isEqualTo(State.SUCCEEDED);
    cluster.runSeconds(30);

    assertThat(requireNonNull(restarted.node.getClusterHealth()).problems()).isEmpty();
  }

  @Test
  void replacedShardReplicaIsKeptUntilTheRecoveryHasFinished() {
    upsertPoints(0, POINT_COUNT);
    waitForSegments();
    haltGroup(SHARD);
    Server survivor = others.getFirst();
    long oldVersion = getPlacementVersion(survivor, SHARD);
    cluster.startRecovery(survivor.address, new RecoverRequest(-1, false, false, false));
    cluster.waitUntil(() -> getPlacementVersion(survivor, SHARD) > oldVersion);
    killAllExcept(survivor);
    cluster.runSeconds(30);
    Server restarted = restartServer(survivor);

    assertThat(runRecovery(restarted, true).state()).isEqualTo(State.SUCCEEDED);
    checkIds(0, POINT_COUNT);
    // The copy is removed, and stays so.
    Server finished = restartServer(restarted);
    var request = new RecoveryRequest(0, 0, new ListSurvivors());
    assertThat(cluster.await(() -> cluster.call(finished.address, request)))
        .isEqualTo(new RecoveryReply(new SurvivorList(List.of())));
  }

  @Test
  void frozenPointsOfAnAvailableDonorAreKept() {
    upsertPoints(0, POINT_COUNT);
    // The cell moves to a majority of nodes that have no replica of the ID shard.
    for (String address : List.of("b0:1", "b1:1")) {
      servers.add(cluster.start(address, ADDRESSES, new InMemoryDisk()));
    }
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(60);
    List<Server> survivors =
        servers.stream().filter(server -> findReplica(server, SHARD) == null).toList();
    List<Server> victims = servers.stream().filter(server -> !survivors.contains(server)).toList();
    long[] voterIds = getNodeIds(List.of(survivors.get(0), survivors.get(1), victims.get(0)));
    // The planner would undo the orders, and a change of the leader ends one.
    haltGroup(Ids.DIRECTORY);
    for (int count = 0; count < 3; count++) {
      sendOrder(new Operation.Reconfigure(CELL, voterIds, new long[0], voterIds[0]));
      cluster.runSeconds(5);
    }
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("HandoffActivate") && victims.getFirst().process.isAlive() ? Rule.DROP : 0,
        SECONDS.toNanos(100));
    sendOrder(
        new Operation.Split(
            CELL,
            Operation.SplitCause.SIZE,
            1 << 20,
            getNodeIds(victims.subList(1, 4)),
            new long[0]));
    var donor = (Cell) requireNonNull(findReplica(survivors.get(0), CELL)).getMachine();
    cluster.waitUntil(
        () -> Stream.ofNullable(donor.getOutgoing()).anyMatch(OutgoingHandoff::isFrozen));
    victims.forEach(Server::kill);

    RecoveryReport report = runRecovery(survivors.get(0), true);
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).noneMatch(group -> group.groupId() == CELL);
    checkIds(0, POINT_COUNT, Ids::isShard);
  }

  private void sendOrder(Operation operation) {
    var _ = cluster.call(findLeader(CELL).address, new OperationOrder(operation));
  }

  private static long[] getNodeIds(List<Server> servers) {
    return servers.stream().mapToLong(Server::getNodeId).toArray();
  }

  private static long getPlacementVersion(Server server, long groupId) {
    return requireNonNull(server.node.getContext().map().getPlacement(groupId)).version();
  }

  private void upsertPoints(int firstId, int endId) {
    long[] ids = LongStream.range(firstId, endId).toArray();
    float[] vectors = new float[ids.length];
    for (int row = 0; row < ids.length; row++) {
      vectors[row] = (float) ids[row];
    }
    cluster.await(() -> client.upsert(ids, vectors, null).thenApply(_ -> true));
    cluster.events.runFor(MILLISECONDS.toNanos(20));
  }

  private void deletePoints(int firstId, int endId) {
    long[] ids = LongStream.range(firstId, endId).toArray();
    cluster.await(() -> client.delete(ids, null).thenApply(_ -> true));
    cluster.events.runFor(MILLISECONDS.toNanos(20));
  }

  /** Waits for the flush, and for two turns of the scrubbers. */
  private void waitForSegments() {
    cluster.events.runFor(2 * NodeTuning.createDefault().scrubIntervalNanos());
  }

  private void killAllExcept(Server survivor) {
    servers.stream().filter(server -> !server.equals(survivor)).forEach(Server::kill);
  }

  private Server restartServer(Server server) {
    server.kill();
    Server restarted = cluster.start(server.address, ADDRESSES, server.disk);
    servers.set(servers.indexOf(server), restarted);
    cluster.waitUntil(restarted.node::isReady);
    return restarted;
  }

  private Server findServer(String address) {
    return servers.get(ADDRESSES.indexOf(address));
  }

  private Server findLeader(long groupId) {
    return servers.stream()
        .filter(server -> server.process.isAlive())
        .filter(
            server -> {
              Replica replica = findReplica(server, groupId);
              return replica != null && replica.getLeaderRole() != null;
            })
        .findFirst()
        .orElseThrow();
  }

  private void haltGroup(long groupId) {
    var request = new RecoveryRequest(0, 0, new UpdateNode(new long[] {groupId}, List.of()));
    servers.forEach(server -> cluster.await(() -> cluster.call(server.address, request)));
  }

  /** Damages the id of the first row of the replica's segment. */
  private static void damageRows(Server server, long groupId) {
    var snapshot =
        requireNonNull(findReplica(server, groupId))
            .getMachine()
            .getStores()
            .getFirst()
            .acquireSnapshot();
    StoreManifest manifest = snapshot.createManifest();
    snapshot.release();
    assertThat(manifest.segments()).hasSize(1);
    String name = "segment-%d.seg".formatted(manifest.getFileIds()[0]);
    // The keys follow the header and the vectors, at a multiple of 64 bytes.
    server.disk.corruptByte(name, 64 + Math.ceilDiv(Float.BYTES * POINT_COUNT, 64) * 64 + 3);
  }

  private RecoveryReport runRecovery(Server coordinator, boolean acceptsDataLoss) {
    var request = new RecoverRequest(++runCount, false, true, acceptsDataLoss);
    RecoveryReport report;
    do {
      cluster.runSeconds(1);
      report =
          ((RecoverReply) cluster.await(() -> cluster.call(coordinator.address, request))).report();
    } while (report.state() != State.SUCCEEDED && report.state() != State.FAILED);
    return report;
  }

  private void checkIds(int firstId, int endId) {
    checkIds(firstId, endId, groupId -> groupId != Ids.DIRECTORY);
  }

  /** Checks the leader of each group that {@code isChecked} accepts. */
  private void checkIds(int firstId, int endId, LongPredicate isChecked) {
    cluster.runSeconds(2);
    List<Long> expectedIds = LongStream.range(firstId, endId).boxed().toList();
    // The idle ID shard has no leader if the scrubber has emptied a damaged one.
    Server anyServer =
        servers.stream()
            .filter(server -> server.process.isAlive() && findReplica(server, SHARD) != null)
            .findFirst()
            .orElseThrow();
    anyServer.node.getContext().map().getActivePlacements().stream()
        .map(placement -> placement.groupId())
        .filter(isChecked::test)
        .forEach(
            groupId ->
                assertThat(readRows(findLeader(groupId), groupId).stream().map(Row::id))
                    .as(Ids.formatGroup(groupId))
                    .containsExactlyInAnyOrderElementsOf(expectedIds));
  }

  private static List<Row> readRows(Server server, long groupId) {
    return ReplicaRows.readReplica(requireNonNull(findReplica(server, groupId)), 1).rows();
  }

  private static @Nullable Replica findReplica(Server server, long groupId) {
    return server.node.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == groupId)
        .findFirst()
        .orElse(null);
  }
}
