package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.restart.MembershipLease;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes is demoted in every group, and the two others stop. */
final class DemotedVoterTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final List<Server> activeVoters = servers.subList(0, 2);
  private final Server demoted = servers.getLast();

  @BeforeEach
  void demoteVoter() {
    demoted.kill();
    cluster.runSeconds(30);
  }

  @Test
  void evictedVotersServeNothingWhileTheRecoveredNodeIsDown() {
    activeVoters.forEach(Server::kill);
    Server survivor = restartServer(demoted);
    runRecovery(survivor, new RecoverRequest(1, false, false, true));
    survivor.kill();

    List<Server> evicted = restartActiveVoters();
    assertThat(getReplicas(evicted)).isNotEmpty().allMatch(Replica::isRecovering);

    restartServer(survivor);
    cluster.waitUntil(() -> evicted.stream().allMatch(server -> server.isEvicted));
  }

  @Test
  void nodeThatWasPausedDuringItsEvictionRenewsNoLease() {
    Server paused = activeVoters.getFirst();
    long resumeNanos = cluster.events.getNowNanos() + SECONDS.toNanos(60);
    paused.process.pause(SECONDS.toNanos(60));
    cluster.network.addRule(
        (_, destination, _) -> destination.equals(paused.address) ? Rule.DROP : 0,
        SECONDS.toNanos(60));
    activeVoters.getLast().kill();
    Server survivor = restartServer(demoted);
    runRecovery(survivor, new RecoverRequest(1, false, false, true));
    survivor.kill();
    cluster.events.runFor(resumeNanos + SECONDS.toNanos(5) - cluster.events.getNowNanos());

    paused.kill();
    List<Server> evicted = activeVoters.stream().map(this::restartServer).toList();
    cluster.runSeconds(30);

    assertThat(getReplicas(evicted)).isNotEmpty().allMatch(Replica::isRecovering);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherNodeAtTheRecoveredNodesAddressDoesNotEndTheWait(boolean isEmpty) {
    activeVoters.forEach(Server::kill);
    Server survivor = restartServer(demoted);
    runRecovery(survivor, new RecoverRequest(1, false, false, true));
    survivor.kill();

    Server second = activeVoters.getLast();
    List<Server> evicted =
        List.of(
            restartServer(activeVoters.getFirst()),
            cluster.start(isEmpty ? second.address : survivor.address, SEEDS, second.disk));
    if (isEmpty) {
      cluster.start(survivor.address, SEEDS, new InMemoryDisk());
    }
    cluster.runSeconds(30);

    assertThat(getReplicas(evicted)).isNotEmpty().allMatch(Replica::isRecovering);
  }

  @Test
  void restartedVotersServeOnceTheDemotedOneReturns() {
    List<Server> restarted = restartActiveVoters();
    assertThat(getReplicas(restarted))
        .anyMatch(
            replica ->
                replica.getAwaitedNodeIds().length == 1
                    && replica.getAwaitedNodeIds()[0] == demoted.getNodeId());
    restartServer(demoted);
    cluster.waitUntilRecovered(restarted);
  }

  @Test
  void restartedVotersServeOnceTheDemotedOneIsReplaced() {
    List<Server> restarted = restartActiveVoters();
    cluster.start(demoted.address, SEEDS, new InMemoryDisk());
    cluster.runSeconds(90);
    // The voters see the same as if the demoted node had evicted them and moved.
    KnownIssue.expectFailure(
        () ->
            assertThat(restarted.stream().allMatch(server -> server.node.isRecovered())).isTrue());

    runLosslessRecovery(restarted.getFirst(), new RecoverRequest(1, false, false, true));
    cluster.waitUntilRecovered(restarted);
  }

  @Test
  void waitNamesAnActiveVoterThatHasSinceLostItsDisk() {
    List<Server> restarted = restartActiveVoters();
    Server lost = restarted.getLast();
    long lostNodeId = lost.getNodeId();
    lost.kill();
    cluster.start(lost.address, SEEDS, new InMemoryDisk());
    restartServer(demoted);
    cluster.runSeconds(30);

    assertThat(restarted.getFirst().node.getReplicas())
        .isNotEmpty()
        .allSatisfy(replica -> assertThat(replica.getAwaitedNodeIds()).containsExactly(lostNodeId));
  }

  @Test
  void restartedVotersServeOnceTheirDisksAreTrusted() {
    List<Server> restarted = restartActiveVoters();
    runLosslessRecovery(restarted.getFirst(), new RecoverRequest(1, false, true, true));
    cluster.waitUntilRecovered(restarted);
  }

  @Test
  void rollingRestartNeedsNoDemotedVoter() {
    for (Server server : activeVoters) {
      server.kill();
      cluster.waitUntilRecovered(List.of(restartServer(server)));
    }
  }

  private List<Server> restartActiveVoters() {
    activeVoters.forEach(Server::kill);
    cluster.events.runFor(MembershipLease.EVICTION_DELAY_NANOS);
    List<Server> restarted = activeVoters.stream().map(this::restartServer).toList();
    cluster.runSeconds(30);
    return restarted;
  }

  private Server restartServer(Server stopped) {
    Server server = cluster.start(stopped.address, SEEDS, stopped.disk);
    cluster.waitUntil(() -> server.node.isReady());
    return server;
  }

  private void runLosslessRecovery(Server coordinator, RecoverRequest request) {
    assertThat(runRecovery(coordinator, request).isDataAtRisk()).isFalse();
  }

  private RecoveryReport runRecovery(Server coordinator, RecoverRequest request) {
    cluster.startRecovery(coordinator.address, request);
    cluster.runSeconds(40);
    var reply = (RecoverReply) cluster.await(() -> cluster.call(coordinator.address, request));
    assertThat(reply.report().state()).as(reply.report().error()).isEqualTo(State.SUCCEEDED);
    return reply.report();
  }

  private static List<Replica> getReplicas(List<Server> servers) {
    return servers.stream().flatMap(server -> server.node.getReplicas().stream()).toList();
  }
}
