package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.restart.MembershipLease;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three nodes run with intact disks. A restart is no reboot unless the test says so. */
final class LiveMajorityTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final Server first = servers.get(0);
  private final Server second = servers.get(1);
  private final Server third = servers.get(2);

  @BeforeEach
  void writeFirstPoint() {
    upsertPoint(first, 1);
  }

  @Test
  void servesAfterOneFailsAndAnotherRestarts() {
    third.kill();
    cluster.runSeconds(1);
    checkService(restartServer(second));
  }

  @Test
  void servesAfterAllStopAndTwoRestart() {
    servers.forEach(Server::kill);
    restartServer(first);
    checkService(restartServer(second));
  }

  /** A node answers no recovery while it verifies its files, so that time counts as stopped. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void servesAfterAllStopAndTwoVerifyTheirFilesSlowly(int verificationSeconds) {
    cluster.verificationNanos = SECONDS.toNanos(verificationSeconds);
    servers.forEach(Server::kill);
    List<Server> restarted =
        Stream.of(first, second)
            .map(server -> cluster.start(server.address, SEEDS, server.disk))
            .toList();
    cluster.runSeconds(verificationSeconds - 1);
    assertThat(restarted).noneMatch(server -> server.node.isReady());
    cluster.runSeconds(60);
    assertThat(restarted).allMatch(server -> server.node.isReady());

    Runnable assertion =
        () -> assertThat(restarted.stream().allMatch(server -> server.node.isRecovered())).isTrue();
    if (verificationSeconds < 20) {
      assertion.run();
    } else {
      expectFailure(assertion);
    }
  }

  @Test
  void servesAfterOneLosesItsDiskAndAnotherRestarts() {
    third.kill();
    second.kill();
    Server successor = cluster.start(third.address, SEEDS, new InMemoryDisk());
    checkService(restartServer(second));
    cluster.waitUntilRecovered(List.of(successor));
  }

  /** Its disk cannot be told from a snapshot that lacks a write of the absent node. */
  @Test
  void servesAfterOneFailsAndAnotherReboots() {
    third.kill();
    second.kill();
    second.disk.crash(cluster.events.getRandom());
    Server rebooted = restartServer(second);
    cluster.runSeconds(60);

    expectFailure(() -> assertThat(rebooted.node.isRecovered()).isTrue());
  }

  /** The synced sequence lags a sync by 100 ms, so only the restart rule can detect this loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheLastBatchOfALogLosesNoWrite(boolean isRebooted) {
    third.kill();
    ClientCore writer = upsertPoint(first, 3);
    cluster.runSeconds(1);
    List<String> oldFileNames = second.disk.list();
    String logName =
        oldFileNames.stream()
            .filter(name -> name.matches("wal-\\d+\\.log"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    byte[] oldLog = second.disk.read(logName);
    cluster.await(() -> writer.upsert(new long[] {2}, new float[] {2}, null));
    List.of(first, second).forEach(Server::kill);
    assertThat(second.disk.list()).as("the synced sequence is unchanged").isEqualTo(oldFileNames);
    assertThat(second.disk.read(logName)).isNotEqualTo(oldLog);
    try (Disk.Writer log = second.disk.create(logName)) {
      log.append(List.of(MemorySegment.ofArray(oldLog)));
      log.sync();
    }
    if (isRebooted) {
      second.disk.eraseCommitPositions();
    }
    List<Server> restarted = Stream.of(second, third).map(this::restartServer).toList();
    cluster.runSeconds(20);
    ClientCore client = cluster.connect(List.of(third.address));

    // The get may fail, since only the first node has the write.
    assertThat(cluster.await(() -> client.get(2).exceptionally(_ -> null)))
        .isNotEqualTo(Optional.empty());
    restartServer(first);
    cluster.waitUntilRecovered(restarted);
    assertThat(cluster.await(() -> client.get(2)).orElseThrow()).containsExactly(2);
  }

  /** The snapshot has the disk and the tmpfs of a stopped node, and no clock shows its age. */
  @Test
  void resumedMemorySnapshotLosesNoWrite() {
    second.kill();
    InMemoryDisk snapshot = copyMachine(second);
    Server restarted = restartServer(second);
    cluster.waitUntilRecovered(List.of(restarted));
    third.kill();
    upsertPoint(first, 2);
    first.kill();
    restarted.kill();
    cluster.start(second.address, SEEDS, snapshot);
    Server lagging = restartServer(third);
    cluster.runSeconds(20);
    ClientCore client = cluster.connect(List.of(lagging.address));
    var point = cluster.await(() -> client.get(2).exceptionally(_ -> null));

    // The get may fail, since only the first node has the write.
    assertThat(point).isNotEqualTo(Optional.empty());
  }

  @Test
  void memorySnapshotLosesNoWriteOfARunThatTheLaggingVoterMissed() {
    List.of(second, third).forEach(Server::kill);
    InMemoryDisk snapshot = copyMachine(second);
    Server restarted = restartServer(second);
    upsertPoint(first, 2);
    List.of(first, restarted).forEach(Server::kill);
    cluster.start(second.address, SEEDS, snapshot);
    restartServer(third);

    expectLostWrite(2);
  }

  /** A paused original stands for a snapshot of the running node, and any other for a clone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondInstanceOfARunningNodeLosesNoWrite(boolean isOriginalPaused) {
    List<String> writers = List.of(first.address, "a3:1");
    List<String> readers = List.of(second.address, third.address);
    // Both sides have leaders, so a client that reached both could write to and read from the same.
    var sideWithoutClients = new AtomicReference<>(readers);
    cluster.network.addRule(
        (source, destination, _) ->
            sideWithoutClients.get().contains(source)
                    != sideWithoutClients.get().contains(destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(120));
    if (isOriginalPaused) {
      second.process.pause(SECONDS.toNanos(10));
    }
    cluster.start(writers.getLast(), SEEDS, copyMachine(second));
    upsertPoint(first, 2);
    sideWithoutClients.set(writers);

    expectLostWrite(2);
  }

  @Test
  void servesAfterADemotedVoterReturnsInsteadOfAnActiveOne() {
    Server returned = replaceActiveVoterByDemotedOne();
    cluster.runSeconds(60);

    expectFailure(() -> assertThat(returned.node.isRecovered()).isTrue());
  }

  @Test
  void recoveryFromARunningActiveVoterNeedsNoConsent() {
    Server returned = replaceActiveVoterByDemotedOne();

    RecoveryReport report = runRecovery(returned, /* acceptsDataLoss= */ false);

    assertThat(report.isDataAtRisk()).isFalse();
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    ClientCore client = cluster.connect(List.of(returned.address));
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
    assertThat(cluster.await(() -> client.get(2))).isPresent();
  }

  /** Only the busy groups have demoted the third node, so the directory waits for the second. */
  @Test
  void recoveryFromARunningActiveVoterRebuildsWaitingGroupsToo() {
    ClientCore client = cluster.connect(List.of(first.address));
    demoteThirdInBusyGroups(client);
    second.kill();
    third.disk.eraseCommitPositions();
    Server returned = restartServer(third);
    cluster.runSeconds(20);

    RecoveryReport report = runRecovery(returned, /* acceptsDataLoss= */ true);

    assertThat(report.dataRisks()).containsExactly(DataRisk.CATALOG);
    assertThat(report.mayBeEvicted()).isFalse();
    assertThat(report.groups()).anyMatch(UnavailableGroup::isWaiting);
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(cluster.await(() -> client.get(1))).isPresent();
  }

  /** The plan is that of the previous test, but here the directory has lost a collection. */
  @Test
  void runningActiveVoterCannotRuleOutAChangeOfTheCatalog() {
    demoteThirdInBusyGroups(cluster.connect(List.of(first.address)));
    InMemoryDisk oldDisk = third.disk.copy();
    var isFirstCutOff = new AtomicBoolean(true);
    cluster.network.addRule(
        (source, destination, _) ->
            isFirstCutOff.get() && source.equals(first.address) != destination.equals(first.address)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(600));
    ClientCore client = cluster.connect(List.of(second.address, third.address));
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("lost", CollectionOptions.create(1))));
    List.of(second, third).forEach(Server::kill);
    isFirstCutOff.set(false);
    Server returned = cluster.start(third.address, SEEDS, oldDisk);
    cluster.runSeconds(20);

    RecoveryReport report = runRecovery(returned, /* acceptsDataLoss= */ true);

    assertThat(report.dataRisks()).containsExactly(DataRisk.CATALOG);
    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(first.node.getContext().map().getCollections().resolveName("lost")).isNull();
  }

  /** A copy of the first node's disk may have run with the second, unknown to the third. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryFromARestartedActiveVoterNeedsConsent(boolean isReboot) {
    Server returned = replaceActiveVoterByDemotedOne();
    first.kill();
    if (isReboot) {
      first.disk.eraseCommitPositions();
    }
    restartServer(first);

    RecoveryReport report = runRecovery(returned, /* acceptsDataLoss= */ false);

    assertThat(report.dataRisks()).contains(DataRisk.CELL_AND_SHARD);
    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.error()).contains("--accept-data-loss", "Nothing was changed");
    assertThat(report.steps()).isEmpty();
    assertThat(returned.node.getContext().map().getRecovery().version()).isZero();
  }

  @Test
  void evictedMajorityServesNothingWhileTheRecoveredNodeIsDown() {
    List<Server> evicted = restartEvictedMajority();

    assertThat(evicted)
        .flatMap(server -> server.node.getReplicas())
        .allMatch(Replica::isRecovering);
  }

  @Test
  void evictedMajorityKeepsItsData() {
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(third.address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        SECONDS.toNanos(10));
    upsertPoint(first, 2);
    List<Server> evicted = restartEvictedMajority();

    Server recovered = restartServer(third);

    cluster.waitUntil(() -> evicted.stream().allMatch(server -> server.isEvicted));
    assertThat(evicted).allMatch(server -> server.node.mayHaveDivergedWrites());
    checkDivergedPoint(recovered, evicted, 2);
  }

  /** The two see the same as in {@link #restartEvictedMajority}. */
  @Test
  void servesAfterAllStopForAMinuteAndTwoRestart() {
    servers.forEach(Server::kill);
    cluster.runSeconds(60);
    restartServer(first);
    Server restarted = restartServer(second);
    cluster.runSeconds(60);

    expectFailure(() -> assertThat(restarted.node.isRecovered()).isTrue());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void recoveryResumesAnIntactMajorityWithoutTrustInItsDisks(
      boolean isThirdDemoted, boolean isReboot) {
    third.kill();
    cluster.runSeconds(isThirdDemoted ? 20 : 0);
    upsertPoint(first, 3);
    servers.forEach(Server::kill);
    if (isReboot) {
      servers.forEach(server -> server.disk.eraseCommitPositions());
    }
    cluster.runSeconds(60);
    restartServer(first);
    Server restarted = restartServer(second);

    RecoveryReport report = runRecovery(restarted, /* acceptsDataLoss= */ true);

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.isDataAtRisk()).isFalse();
    assertThat(report.groups()).isNotEmpty().allMatch(UnavailableGroup::isWaiting);
    checkService(restarted);
    Server returned = restartServer(third);
    checkService(returned);
    ClientCore client = cluster.connect(List.of(returned.address));
    assertThat(cluster.await(() -> client.get(3))).isPresent();
  }

  @Test
  void recoveryRebuildsALostCellFromAResumedShard() {
    var larger = new ManualCluster(1);
    List<String> addresses = restartWithoutCellMajority(larger).presentAddresses();

    var request = new RecoverRequest(1, false, false, /* acceptsDataLoss= */ true);
    larger.startRecovery(addresses.getFirst(), request);
    larger.runSeconds(60);
    RecoveryReport report =
        ((RecoverReply) larger.await(() -> larger.call(addresses.getFirst(), request))).report();

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.isDataAtRisk()).isFalse();
    assertThat(report.groups())
        .extracting(UnavailableGroup::action)
        .contains(Action.WAIT, Action.REBUILD);
    ClientCore reader = larger.connect(addresses);
    assertThat(larger.await(() -> reader.get(1))).isPresent();
  }

  @Test
  void recoveryWithoutFlagsRefusesAMajorityWithARestoredDisk() {
    InMemoryDisk oldDisk = second.disk.copy();
    first.kill();
    upsertPoint(third, 2);
    servers.forEach(Server::kill);
    cluster.runSeconds(60);
    oldDisk.adoptCommitPositions(second.disk);
    cluster.start(second.address, SEEDS, oldDisk);
    Server lagging = restartServer(first);

    RecoveryReport report = runRecovery(lagging, /* acceptsDataLoss= */ false);

    assertThat(report.error()).contains("--trust-disks");
    assertThat(lagging.node.getReplicas()).allMatch(Replica::isRecovering);
  }

  /** With {@code hasCopyRun}, only the copy and the emptied voter had id 2 and the copy's fence. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryWithoutFlagsRefusesOneIntactVoterOfTwo(boolean hasCopyRun) {
    third.kill();
    cluster.runSeconds(20);
    second.kill();
    if (hasCopyRun) {
      Server copy = cluster.start(second.address, SEEDS, second.disk.copy());
      cluster.waitUntilRecovered(List.of(copy));
      upsertPoint(first, 2);
      copy.kill();
    }
    first.kill();
    cluster.start(first.address, SEEDS, new InMemoryDisk());
    restartServer(third);
    Server original = restartServer(second);
    cluster.runSeconds(10);

    RecoveryReport report = runRecovery(original, /* acceptsDataLoss= */ false);

    assertThat(report.error()).contains("--accept-data-loss");
    assertThat(original.node.getReplicas()).allMatch(Replica::isRecovering);

    var request = new RecoverRequest(2, false, false, /* acceptsDataLoss= */ true);
    cluster.startRecovery(original.address, request);
    cluster.runSeconds(180);
    ClientCore client = cluster.connect(List.of(original.address));
    assertThat(cluster.await(() -> client.get(2))).isEmpty();
    checkService(original);
  }

  /** The plan resumes the groups, or releases the cell if {@code isReboot}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryRefusesAnEvictedMajorityUnlessDataLossIsAccepted(boolean isReboot) {
    List<Server> evicted = restartEvictedMajority();
    if (isReboot) {
      evicted.forEach(Server::kill);
      evicted.forEach(server -> server.disk.eraseCommitPositions());
      evicted = evicted.stream().map(this::restartServer).toList();
    }
    String address = evicted.getFirst().address;

    cluster.startRecovery(address, new RecoverRequest(1, false, /* trustsDisks= */ true, false));
    cluster.runSeconds(40);

    RecoveryReport report = pollRecovery(cluster, address);
    assertThat(report.groups())
        .allSatisfy(
            group -> {
              Action actionAfterReboot =
                  Ids.isCell(group.groupId()) ? Action.TRUST_DISKS : Action.REBUILD;
              assertThat(group.action()).isEqualTo(isReboot ? actionAfterReboot : Action.WAIT);
            })
        .isNotEmpty();
    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.error()).contains("evicted", "--accept-data-loss", "Nothing was changed");
    assertThat(evicted)
        .flatMap(server -> server.node.getReplicas())
        .isNotEmpty()
        .allMatch(Replica::isRecovering);
  }

  /** The operator accepts the loss although the absent node has run a recovery. */
  @Test
  void evictedMajorityKeepsItsDataAfterASecondRecovery() {
    List<Server> evicted = restartEvictedMajority();
    runRecovery(evicted.getFirst(), /* acceptsDataLoss= */ true);
    upsertPoint(evicted.getFirst(), 2);

    Server recovered = restartServer(third);

    cluster.waitUntil(() -> evicted.stream().allMatch(server -> server.isEvicted));
    assertThat(evicted).allMatch(server -> server.node.mayHaveDivergedWrites());
    checkDivergedPoint(recovered, evicted, 2);
  }

  @Test
  void leaseOfAnotherNodeEndsTheWaitForAnAbsentVoter() {
    var larger = new ManualCluster(1);
    var addresses = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
    List<Server> all = larger.foundCluster(addresses, 3);
    var cell = all.getFirst().node.getContext().map().getPlacement(Ids.FIRST_LABEL);
    List<Server> voters = all.stream().filter(server -> cell.hasNode(server.getNodeId())).toList();
    voters.forEach(Server::kill);
    larger.runSeconds(60);

    larger.waitUntilRecovered(
        voters.stream().skip(1).map(old -> larger.start(old.address, SEEDS, old.disk)).toList());
  }

  @Test
  void repeatedRestartGivesAnEvictedMajorityNoLease() {
    List<Server> evicted = restartEvictedMajority().stream().map(this::restartServer).toList();
    cluster.runSeconds(30);

    assertThat(evicted)
        .flatMap(server -> server.node.getReplicas())
        .allMatch(Replica::isRecovering);
  }

  /** The coordinator stops as soon as it has evicted the others. */
  @Test
  void leaseExpiresBeforeTheEviction() {
    List.of(first, second).forEach(Server::kill);
    cluster.startRecovery(third.address, new RecoverRequest(1, false, false, true));
    cluster.waitUntil(() -> third.node.getContext().map().getNode(first.getNodeId()).isEvicted());
    third.kill();
    List<Server> evicted = Stream.of(first, second).map(this::restartServer).toList();
    cluster.runSeconds(30);

    assertThat(evicted)
        .flatMap(server -> server.node.getReplicas())
        .allMatch(Replica::isRecovering);
  }

  @Test
  void recoveryEvictsNoNodeThatReturnsDuringItsLease() {
    List.of(first, second).forEach(Server::kill);
    cluster.startRecovery(third.address, new RecoverRequest(1, false, false, true));
    cluster.runSeconds(15);
    RecoveryReport plan = pollRecovery(cluster, third.address);
    assertThat(plan.state()).isEqualTo(State.PLANNING);
    assertThat(plan.groups()).extracting(UnavailableGroup::action).containsOnly(Action.REBUILD);
    List<Server> returned = Stream.of(first, second).map(this::restartServer).toList();
    cluster.runSeconds(60);

    assertThat(returned).allMatch(server -> !server.isEvicted && server.node.isRecovered());
    RecoveryReport report = pollRecovery(cluster, third.address);
    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).isEmpty();
  }

  @Test
  void recoveryWaitsForTheLeaseOfARunAtAnotherAddress() {
    List.of(first, second).forEach(Server::kill);
    cluster.startRecovery(third.address, new RecoverRequest(1, false, false, true));
    cluster.runSeconds(15);
    List<Server> moved =
        Stream.of(first, second)
            .map(server -> cluster.start("new-" + server.address, SEEDS, server.disk))
            .toList();
    cluster.runSeconds(15);
    long movedNodeId = moved.getFirst().getNodeId();
    moved.forEach(Server::kill);
    long stopNanos = cluster.events.getNowNanos();

    cluster.waitUntil(() -> third.node.getContext().map().getNode(movedNodeId).isEvicted());

    assertThat(cluster.events.getNowNanos() - stopNanos)
        .isGreaterThanOrEqualTo(MembershipLease.EVICTION_DELAY_NANOS);
  }

  @Test
  void recoveryWaitsForTheLeaseOfARunDuringTheCoordinatorsPause() {
    List.of(first, second).forEach(Server::kill);
    var request = new RecoverRequest(1, false, false, true);
    cluster.startRecovery(third.address, request);
    cluster.runSeconds(12);
    third.process.pause(SECONDS.toNanos(15));
    cluster.runSeconds(2);
    List<Server> returned = Stream.of(first, second).map(this::restartServer).toList();
    cluster.runSeconds(8);
    assertThat(returned).allMatch(server -> server.node.isRecovered());
    returned.forEach(Server::kill);
    long stopNanos = cluster.events.getNowNanos();
    cluster.runSeconds(6);
    cluster.startRecovery(third.address, request); // Polls the same run again.

    cluster.waitUntil(() -> third.node.getContext().map().getNode(first.getNodeId()).isEvicted());

    assertThat(cluster.events.getNowNanos() - stopNanos)
        .isGreaterThanOrEqualTo(MembershipLease.EVICTION_DELAY_NANOS);
  }

  @Test
  void recoveryEvictsNoNodeThatReturnsWhileItResumesGroups() {
    var larger = new ManualCluster(1);
    PartialRestart restart = restartWithoutCellMajority(larger);
    String address = restart.presentAddresses().getFirst();
    larger.startRecovery(address, new RecoverRequest(1, false, false, true));
    larger.runSeconds(25);
    while (pollRecovery(larger, address).state() == State.PLANNING) {
      larger.events.runFor(MILLISECONDS.toNanos(5));
    }
    larger.network.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? Rule.DROP : 0, SECONDS.toNanos(8));

    List<Server> returned =
        restart.absentServers().stream()
            .map(old -> larger.start(old.address, SEEDS, old.disk))
            .toList();
    larger.runSeconds(60);

    assertThat(returned).allMatch(server -> !server.isEvicted && server.node.isRecovered());
    RecoveryReport report = pollRecovery(larger, address);
    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.error()).contains("no node was evicted");
    assertThat(report.isDataAtRisk()).isFalse();
  }

  /** {@code RecoverCommand} must print the second plan too, since only that has a warning. */
  @Test
  void planChangesFromRebuildToResumeIfAVoterReturns() {
    servers.forEach(Server::kill);
    cluster.runSeconds(60);
    restartServer(first);
    cluster.startRecovery(first.address, new RecoverRequest(1, false, false, true));
    cluster.runSeconds(15);
    assertThat(pollRecovery(cluster, first.address).groups())
        .extracting(UnavailableGroup::action)
        .containsOnly(Action.REBUILD);

    restartServer(second);
    cluster.runSeconds(40);

    RecoveryReport report = pollRecovery(cluster, first.address);
    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups())
        .isNotEmpty()
        .allMatch(group -> group.action() == Action.WAIT && group.isWaiting());
  }

  private record PartialRestart(List<String> presentAddresses, List<Server> absentServers) {}

  /** Stops five nodes, and starts the majority of the ID shard but not that of the cell. */
  private static PartialRestart restartWithoutCellMajority(ManualCluster larger) {
    List<Server> all = larger.foundCluster(List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1"), 3);
    ClientCore writer = larger.connect(SEEDS);
    larger.await(() -> writer.upsert(new long[] {1}, new float[] {1}, null));
    larger.runSeconds(120);
    ClusterMap map = all.getFirst().node.getContext().map();
    var cell = map.getPlacement(Ids.FIRST_LABEL);
    var shard = map.getPlacement(Ids.getShardGroupId(0));
    List<Server> absent =
        all.stream()
            .filter(server -> cell.hasNode(server.getNodeId()))
            .sorted(Comparator.comparing(server -> shard.hasNode(server.getNodeId())))
            .limit(2)
            .toList();
    all.forEach(Server::kill);
    larger.runSeconds(60);
    List<String> addresses =
        all.stream()
            .filter(server -> !absent.contains(server))
            .map(old -> larger.start(old.address, SEEDS, old.disk).address)
            .toList();
    larger.runSeconds(30);
    return new PartialRestart(addresses, absent);
  }

  private static RecoveryReport pollRecovery(ManualCluster cluster, String address) {
    return ((RecoverReply) cluster.await(() -> cluster.call(address, new RecoverPoll(1)))).report();
  }

  private List<Server> restartEvictedMajority() {
    List.of(first, second).forEach(Server::kill);
    assertThat(runRecovery(third, /* acceptsDataLoss= */ true).state()).isEqualTo(State.SUCCEEDED);
    third.kill();
    List<Server> evicted = Stream.of(first, second).map(this::restartServer).toList();
    cluster.runSeconds(30);
    return evicted;
  }

  /** The returned node has missed the upsert of id 2 and the delete of id 1. */
  private Server replaceActiveVoterByDemotedOne() {
    third.kill();
    cluster.runSeconds(20);
    ClientCore client = upsertPoint(first, 2);
    cluster.await(() -> client.delete(new long[] {1}, null));
    second.kill();
    cluster.runSeconds(10);
    return restartServer(third);
  }

  private void demoteThirdInBusyGroups(ClientCore client) {
    ClusterMap map = first.node.getContext().map();
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(third.address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        SECONDS.toNanos(10));
    cluster.await(() -> client.delete(new long[] {999}, null));
    cluster.waitUntil(() -> map.getPlacement(Ids.getShardGroupId(0)).demotedNodeIds().length > 0);
  }

  private static InMemoryDisk copyMachine(Server server) {
    InMemoryDisk copy = server.disk.copy();
    copy.adoptCommitPositions(server.disk);
    return copy;
  }

  private void expectLostWrite(long id) {
    cluster.runSeconds(20);
    ClientCore client = cluster.connect(List.of(third.address));
    var point = cluster.await(() -> client.get(id).exceptionally(_ -> null));
    expectFailure(
        () -> assertThat(Optional.empty().equals(point)).as("id=%d is absent", id).isFalse());
  }

  /** Reads an id that {@code recovered} lacks from the evicted stores, as an operator does. */
  private void checkDivergedPoint(Server recovered, List<Server> evicted, long id) {
    ClientCore client = cluster.connect(List.of(recovered.address));
    assertThat(cluster.await(() -> client.get(id))).isEmpty();
    recovered.kill();
    Server isolated = evicted.stream().map(this::restartServer).toList().getFirst();
    RecoveryReport report = runRecovery(isolated, /* acceptsDataLoss= */ true);
    assertThat(report.error()).isEmpty();
    assertThat(report.isDataAtRisk()).isFalse();
    ClientCore reader = cluster.connect(List.of(isolated.address));
    assertThat(cluster.await(() -> reader.get(id))).isPresent();
  }

  private void checkService(Server restarted) {
    cluster.waitUntilRecovered(List.of(restarted));
    ClientCore client = upsertPoint(restarted, 2);
    assertThat(cluster.await(() -> client.get(1))).isPresent();
  }

  private ClientCore upsertPoint(Server seed, long id) {
    ClientCore client = cluster.connect(List.of(seed.address));
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
    return client;
  }

  private Server restartServer(Server server) {
    server.kill();
    Server restarted = cluster.start(server.address, SEEDS, server.disk);
    cluster.waitUntil(() -> restarted.node.isReady());
    return restarted;
  }

  private RecoveryReport runRecovery(Server coordinator, boolean acceptsDataLoss) {
    var request = new RecoverRequest(1, false, false, acceptsDataLoss);
    cluster.startRecovery(coordinator.address, request);
    cluster.runSeconds(40);
    return ((RecoverReply) cluster.await(() -> cluster.call(coordinator.address, request)))
        .report();
  }
}
