package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Known issues in which a node cannot tell a fault from a run in which it must serve. */
final class UndetectableFaultTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore client = cluster.connect(ADDRESSES);

  @Test
  void writeOfTheMajoritySurvivesARecoveryOfTheMinority() {
    Server minority = servers.getLast();
    isolateFromNodes(minority, 100);
    cluster.runSeconds(10);
    var request = new RecoverRequest(1, false, true, true);
    cluster.startRecovery(minority.address, request);
    cluster.runSeconds(40);
    var reply = (RecoverReply) cluster.await(() -> cluster.call(minority.address, request));
    assertThat(reply.report().state()).isEqualTo(State.SUCCEEDED);
    writePoint(1);
    cluster.runSeconds(60);
    cluster.waitUntil(() -> servers.getFirst().isEvicted);

    boolean isLost = isPointReportedAbsent(List.of(minority.address));

    expectFailure(() -> assertThat(isLost).isFalse());
  }

  /** The evicted nodes are stopped throughout, and then start within their membership lease. */
  @ParameterizedTest
  @ValueSource(doubles = {1, 8})
  void evictedNodesThatRestartBehindAPartitionAnswerNothingStale(double coordinatorClockRate) {
    Server survivor = servers.getLast();
    List<Server> evicted = servers.subList(0, 2);
    evicted.forEach(Server::kill);
    survivor.process.getClock().setRate(coordinatorClockRate, SECONDS.toNanos(60));
    assertThat(cluster.runRepair(List.of(survivor.address)).state()).isEqualTo(State.SUCCEEDED);
    isolateFromNodes(survivor, 400);
    evicted.forEach(server -> cluster.start(server.address, ADDRESSES, server.disk));
    cluster.waitForReadOnlyPeriod();
    ClientCore writer = cluster.connect(List.of(survivor.address));
    cluster.await(() -> writer.upsert(IDS, new float[] {1}, null));
    cluster.network.addRule(
        (_, destination, _) -> destination.equals(survivor.address) ? Rule.DROP : 0,
        SECONDS.toNanos(100));

    boolean isStale =
        cluster.await(
            () -> client.get(IDS[0]).thenApply(Optional::isEmpty).exceptionally(_ -> false));

    if (coordinatorClockRate == 1) {
      assertThat(isStale).isFalse();
    } else {
      expectFailure(() -> assertThat(isStale).isFalse());
    }
  }

  @Test
  void writeSurvivesTwoOldDisksAndReboots() {
    servers.getLast().kill();
    cluster.runSeconds(30);
    List<InMemoryDisk> copies = servers.stream().map(server -> server.disk.copy()).toList();
    writePoint(1);
    servers.subList(0, 2).forEach(Server::kill);
    for (int index = 0; index < ADDRESSES.size(); index++) {
      cluster.start(ADDRESSES.get(index), ADDRESSES, copies.get(index));
    }
    cluster.runSeconds(30);

    boolean isLost = isPointReportedAbsent(ADDRESSES);

    expectFailure(() -> assertThat(isLost).isFalse());
  }

  private void isolateFromNodes(Server server, int durationSeconds) {
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(server.address) != destination.equals(server.address)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(durationSeconds));
  }

  private void writePoint(float value) {
    cluster.await(() -> client.upsert(IDS, new float[] {value}, null));
  }

  private boolean isPointReportedAbsent(List<String> seeds) {
    ClientCore reader = cluster.connect(seeds);
    return cluster.await(
        () -> reader.get(IDS[0]).thenApply(Optional::isEmpty).exceptionally(_ -> false));
  }
}
