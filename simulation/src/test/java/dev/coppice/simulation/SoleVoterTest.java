package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes is restored to a copy from when it was the sole voter of every group. */
final class SoleVoterTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final String FIRST_ADDRESS = ADDRESSES.getFirst();
  private static final long LATE_POINT_ID = 2;
  private static final int PARTITION_SECONDS = 30;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> others = new ArrayList<>();

  @Test
  void singleNodeRestartsUnattended() {
    Server server = cluster.foundCluster(List.of(FIRST_ADDRESS), 1).getFirst();
    upsertPoint(List.of(FIRST_ADDRESS), 1);
    server.kill();
    Server restarted = cluster.start(FIRST_ADDRESS, ADDRESSES, server.disk);

    cluster.runSeconds(6);
    assertThat(restarted.node.isRecovered()).isTrue();
    grow(restarted, List.of(FIRST_ADDRESS));
    assertThat(restarted.isEvicted).isFalse();
  }

  @Test
  void standaloneNodeRebootsUnattendedAndAdmitsNoOther() {
    List<String> seeds = List.of(FIRST_ADDRESS);
    Server rebooted = cluster.startCopies(cluster.foundCluster(seeds, 1), seeds).getFirst();
    Server second = cluster.start(ADDRESSES.get(1), seeds, new InMemoryDisk());
    cluster.runSeconds(20);

    assertThat(rebooted.node.isRecovered()).isTrue();
    assertThat(second.node.getClusterId()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "15, false"})
  void onlySeedAdmitsANodeOnlyShortlyAfterTheFounding(int delaySeconds, boolean isAdmitted) {
    List<String> seeds = List.of(FIRST_ADDRESS);
    cluster.foundCluster(seeds, 1);
    cluster.runSeconds(delaySeconds);

    Server second = cluster.start(ADDRESSES.get(1), seeds, new InMemoryDisk());
    cluster.runSeconds(20);

    assertThat(second.node.isRecovered()).isEqualTo(isAdmitted);
  }

  @Test
  void soleVoterWaitsAfterARebootUntilEverySeedHasAnswered() {
    List<Server> standalone = cluster.foundCluster(List.of(FIRST_ADDRESS), 1);
    Server rebooted = cluster.startCopies(standalone, ADDRESSES).getFirst();
    cluster.start(ADDRESSES.get(1), ADDRESSES, new InMemoryDisk());
    cluster.runSeconds(20);
    assertThat(hasLeader(rebooted)).isFalse();

    cluster.start(ADDRESSES.get(2), ADDRESSES, new InMemoryDisk());

    cluster.waitUntilRecovered(List.of(rebooted));
  }

  /** With one seed, the other nodes were waiting at the founding, so the seed is not standalone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void copyFromAfterARecoveryWaitsForAnOperator(int seedCount) {
    List<String> seeds = ADDRESSES.subList(0, seedCount);
    List<Server> servers = cluster.foundCluster(ADDRESSES, seedCount);
    servers.stream().skip(1).forEach(Server::kill);
    cluster.runRepair(List.of(FIRST_ADDRESS));
    cluster.startCopies(servers.subList(0, 1), seeds);
    ClientCore client = cluster.connect(List.of(FIRST_ADDRESS));

    assertThatThrownBy(() -> cluster.await(() -> client.get(1)))
        .hasMessageContaining("may be a copy from before other nodes joined");

    RecoveryReport report = cluster.runRepair(List.of(FIRST_ADDRESS));
    assertThat(report.state()).isEqualTo(RecoveryReport.State.SUCCEEDED);
    assertThat(report.evictedNodes()).isEmpty();
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
  }

  /** With {@code isSeed} false, the restored node is no seed of the others, nor they of it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyFromBeforeTheGrowthNeverLeads(boolean isSeed) {
    List<String> seeds = List.of(FIRST_ADDRESS);
    Server standalone = cluster.foundCluster(seeds, 1).getFirst();
    InMemoryDisk copy = standalone.disk.copy();
    Server first = cluster.restart(standalone, ADDRESSES);
    grow(first, seeds);
    for (int index = 0; !isSeed && index < others.size(); index++) {
      Server other = others.get(index);
      other.kill();
      others.set(index, cluster.start(other.address, ADDRESSES.subList(1, 3), other.disk));
      cluster.waitUntilRecovered(others);
    }
    first.kill();
    cluster.runSeconds(isSeed ? 0 : 10);

    checkRestore(copy, seeds);
  }

  @Test
  void copyFromAfterARecoveryNeverLeads() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Server first = servers.getFirst();
    servers.stream().skip(1).forEach(Server::kill);
    cluster.startRecovery(FIRST_ADDRESS, new RecoverRequest(1, false, false, true));
    cluster.runSeconds(180);
    InMemoryDisk copy = first.disk.copy();
    grow(first, ADDRESSES);
    first.kill();

    checkRestore(copy, ADDRESSES);
  }

  @Test
  void copyThatHasServedInIsolationStopsWithoutHarmingTheOthers() {
    List<String> seeds = List.of(FIRST_ADDRESS);
    Server restored = restoreInIsolation();
    upsertPoint(seeds, 3);

    cluster.runSeconds(PARTITION_SECONDS);
    assertThat(restored.isEvicted).isTrue();
    assertThat(restored.node.mayHaveDivergedWrites()).isTrue();
    checkRejoin(restored, seeds);
  }

  /** Its disk, its options and its messages are those of the standalone node after a reboot. */
  @Test
  void copyWithItsOldSeedsAnswersNothingInIsolation() {
    restoreInIsolation();

    expectAbsentLatePoint();
  }

  @Test
  void copyFromTheFoundingPeriodAnswersNothingInIsolation() {
    List<String> seeds = List.of(FIRST_ADDRESS);
    Server first = cluster.foundCluster(seeds, 1).getFirst();
    InMemoryDisk copy = first.disk.copy();
    grow(first, seeds);

    startCopyInIsolation(first, copy);

    expectAbsentLatePoint();
  }

  private void expectAbsentLatePoint() {
    ClientCore client = cluster.connect(List.of(FIRST_ADDRESS));
    boolean isReportedAbsent =
        cluster.await(
            () -> client.get(LATE_POINT_ID).thenApply(Optional::isEmpty).exceptionally(_ -> false));

    KnownIssue.expectFailure(() -> assertThat(isReportedAbsent).isFalse());
  }

  @Test
  void clientOfTheOthersRejectsTheAnswersOfAnIsolatedCopy() {
    Server restored = restoreInIsolation();
    ClientCore client = cluster.connect(ADDRESSES.subList(1, 3));
    // The client's requests and pings fail while the copy listens for members.
    cluster.network.addRule(
        (source, destination, _) ->
            source.startsWith("client") && destination.equals(FIRST_ADDRESS) ? Rule.DROP : 0,
        SECONDS.toNanos(5));
    for (int count = 0; count < 200; count++) {
      assertThat(cluster.await(() -> client.get(LATE_POINT_ID))).isPresent();
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }
    assertThat(hasLeader(restored)).isTrue();
  }

  private Server restoreInIsolation() {
    List<String> seeds = List.of(FIRST_ADDRESS);
    Server standalone = cluster.foundCluster(seeds, 1).getFirst();
    InMemoryDisk copy = standalone.disk.copy();
    Server first = cluster.restart(standalone, ADDRESSES);
    grow(first, seeds);
    return startCopyInIsolation(first, copy);
  }

  private Server startCopyInIsolation(Server first, InMemoryDisk copy) {
    first.kill();
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(FIRST_ADDRESS) != destination.equals(FIRST_ADDRESS)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(PARTITION_SECONDS));
    return cluster.start(FIRST_ADDRESS, List.of(FIRST_ADDRESS), copy);
  }

  private void grow(Server first, List<String> seeds) {
    ADDRESSES.stream()
        .skip(1)
        .forEach(address -> others.add(cluster.start(address, seeds, new InMemoryDisk())));
    cluster.runSeconds(60);
    assertThat(first.node.getContext().map().getActivePlacements())
        .allMatch(placement -> placement.voterNodeIds().length == 3);
    upsertPoint(ADDRESSES, LATE_POINT_ID);
  }

  private void checkRestore(InMemoryDisk copy, List<String> seeds) {
    Server restored = cluster.start(FIRST_ADDRESS, seeds, copy);
    cluster.waitUntil(() -> restored.isEvicted || hasLeader(restored));
    assertThat(hasLeader(restored)).isFalse();
    checkRejoin(restored, seeds);
  }

  private void checkRejoin(Server restored, List<String> seeds) {
    cluster.waitUntilRecovered(List.of(restored.rejoin(seeds)));
    assertThat(others.stream().flatMap(other -> other.node.getReplicas().stream()))
        .noneMatch(Replica::isHalted);
    ClientCore client = cluster.connect(List.of(FIRST_ADDRESS));
    assertThat(cluster.await(() -> client.get(LATE_POINT_ID))).isPresent();
  }

  private static boolean hasLeader(Server server) {
    return server.node.isReady()
        && server.node.getReplicas().stream().anyMatch(replica -> replica.getLeaderRole() != null);
  }

  private void upsertPoint(List<String> seeds, long id) {
    ClientCore client = cluster.connect(seeds);
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
  }
}
