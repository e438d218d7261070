package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of four nodes are evicted, miss their eviction check, and form a cluster of their own. */
final class EvictionTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1");
  private static final List<String> SEEDS = ADDRESSES.subList(0, 3);
  private static final List<String> MOVED_SEEDS = List.of("b0:1", "b1:1", "b2:1");
  private static final int PARTITION_SECONDS = 240;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, SEEDS.size());
  private final List<Server> victims = servers.subList(0, 3);
  private final Server survivor = servers.getLast();
  private long runCount;

  @Test
  void nodesBehindAPartitionLearnOfTheirEvictionWhenItEnds() {
    partitionSurvivor();
    runRecovery(survivor);
    assertThat(servers).noneMatch(server -> server.isEvicted);

    cluster.runSeconds(PARTITION_SECONDS);
    assertThat(victims).allMatch(server -> server.isEvicted);
    assertThat(survivor.isEvicted).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void nodesThatReturnWhileTheSurvivorIsDownLearnOfTheirEviction(String hostPrefix) {
    victims.forEach(Server::kill);
    runRecovery(survivor);
    survivor.kill();
    List<String> addresses = SEEDS.stream().map(seed -> seed.replace("a", hostPrefix)).toList();
    var returnedServers = new ArrayList<Server>();
    for (int index = 0; index < victims.size(); index++) {
      returnedServers.add(cluster.start(addresses.get(index), addresses, victims.get(index).disk));
    }
    cluster.runSeconds(120);
    assertThat(returnedServers).noneMatch(server -> server.isEvicted);

    Server restarted = cluster.start(survivor.address, SEEDS, survivor.disk);
    cluster.runSeconds(10);
    assertThat(returnedServers).allMatch(server -> server.isEvicted);
    assertThat(restarted.isEvicted).isFalse();
  }

  @Test
  void nodesThatMoveBehindAPartitionLearnOfTheirEviction() {
    partitionSurvivor();
    runRecovery(survivor);
    victims.forEach(Server::kill);
    var movedServers = new ArrayList<Server>();
    for (int index = 0; index < victims.size(); index++) {
      movedServers.add(cluster.start(MOVED_SEEDS.get(index), MOVED_SEEDS, victims.get(index).disk));
    }
    // They wait for the survivor, which they have demoted.
    cluster.runSeconds(10);
    for (Server server : movedServers) {
      server.process.execute(() -> server.node.getReplicas().forEach(Replica::trustDisk));
    }
    cluster.waitUntilRecovered(movedServers);

    cluster.runSeconds(PARTITION_SECONDS);
    assertThat(movedServers).allMatch(server -> server.isEvicted);
  }

  @Test
  void newNodeGetsNoMapFromASeedDuringItsEvictionCheck() {
    victims.forEach(Server::kill);
    runRecovery(survivor);
    cluster.network.addRule(
        (source, _, _) -> source.equals(survivor.address) ? MILLISECONDS.toNanos(400) : 0,
        SECONDS.toNanos(10));
    Server seed = cluster.start(SEEDS.getFirst(), SEEDS, victims.getFirst().disk);
    Server newServer = cluster.start("b0:1", List.of(seed.address), new InMemoryDisk());

    cluster.runSeconds(10);
    assertThat(seed.isEvicted).isTrue();
    assertThat(newServer.node.getClusterId()).isZero();
  }

  @Test
  void onlyEvictedMajoritiesMayHaveDivergedWrites() {
    partitionSurvivor();
    runRecovery(survivor);
    cluster.runSeconds(PARTITION_SECONDS);
    assertThat(victims).allMatch(server -> server.node.mayHaveDivergedWrites());
    assertThat(survivor.node.mayHaveDivergedWrites()).isFalse();
  }

  @Test
  void evictedNodeRejoinsOnlyItsOwnCluster() {
    victims.forEach(Server::kill);
    runRecovery(survivor);
    Server evicted = cluster.start(SEEDS.getLast(), SEEDS, victims.getLast().disk);
    cluster.waitUntil(() -> evicted.isEvicted);
    List<String> foreignSeeds = SEEDS.subList(0, 2);
    cluster.foundCluster(foreignSeeds, foreignSeeds.size());

    Server successor = evicted.rejoin(SEEDS);
    cluster.waitUntil(successor.node::isReady);

    assertThat(successor.node.getClusterId()).isEqualTo(survivor.node.getClusterId());
  }

  @Test
  void recoveriesOnBothSidesOfAPartitionSetNoDataAside() {
    partitionSurvivor();
    runRecovery(survivor);
    // The other side rebuilds, and evicts, only if it has lost a group too.
    victims.subList(1, 3).forEach(Server::kill);
    runRecovery(victims.getFirst());
    cluster.runSeconds(PARTITION_SECONDS);
    Server newServer = cluster.start("b0:1", List.of(survivor.address), new InMemoryDisk());

    cluster.runSeconds(20);
    assertThat(newServer.node.isReady()).isTrue();
    assertThat(List.of(survivor, newServer, victims.getFirst()))
        .noneMatch(server -> server.isEvicted);
  }

  private void partitionSurvivor() {
    cluster.network.addRule(
        (source, destination, _) ->
            !source.startsWith("client")
                    && !destination.startsWith("client")
                    && source.equals(survivor.address) != destination.equals(survivor.address)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(PARTITION_SECONDS));
  }

  private void runRecovery(Server coordinator) {
    var request = new RecoverRequest(++runCount, false, false, true);
    cluster.startRecovery(coordinator.address, request);
    cluster.runSeconds(40);
    var reply = (RecoverReply) cluster.await(() -> cluster.call(coordinator.address, request));
    assertThat(reply.report().state()).isEqualTo(State.SUCCEEDED);
    assertThat(reply.report().absentNodes()).hasSize(3);
  }
}
