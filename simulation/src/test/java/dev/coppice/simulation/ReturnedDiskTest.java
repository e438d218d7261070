package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts once without its disk, and then again with it. */
final class ReturnedDiskTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private ManualCluster cluster = new ManualCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void groupsWithTwoActiveVotersTakeTheNodeBack(int nodeCount) {
    List<String> seeds = ADDRESSES.subList(0, nodeCount);
    List<Server> servers = cluster.foundCluster(seeds, nodeCount);
    servers.subList(2, nodeCount).forEach(Server::kill);
    cluster.runSeconds(15);
    Server original = servers.get(1);
    original.kill();
    Server interim = cluster.start(original.address, seeds, new InMemoryDisk());
    cluster.waitUntilRecovered(List.of(interim));
    cluster.runSeconds(8);
    interim.kill();

    Server returned = cluster.start(original.address, seeds, original.disk);

    cluster.waitUntilRecovered(List.of(servers.getFirst(), returned));
  }

  @Test
  void returnedNodeIsNotRecoveredWhileItIsListedAsReplaced() {
    Server returned = returnBeforeTheInterimNodeIsDown().getLast();

    cluster.waitUntilRecovered(List.of(returned));

    assertThat(getOwnState(returned)).isEqualTo(NodeState.UP);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 14})
  void returnedNodeThatLeadsTheDirectoryAdmitsItself(int seed) {
    cluster = new ManualCluster(seed);
    List<Server> servers = returnBeforeTheInterimNodeIsDown();
    Server other = servers.getFirst();
    Server returned = servers.getLast();
    // The returned node's own map may be the one from before its replacement.
    ClusterMap map = other.node.getContext().map();
    cluster.waitUntil(() -> returned.node.isReady() && isActiveVoterOfAllGroups(returned, map));
    other.process.execute(other.node::handOverLeadership);
    cluster.events.runFor(MILLISECONDS.toNanos(500));
    assertThat(getOwnState(returned)).isEqualTo(NodeState.REPLACED);
    other.kill();

    Server restarted = cluster.start(other.address, ADDRESSES, other.disk);

    cluster.waitUntilRecovered(List.of(restarted, returned));
    assertThat(getOwnState(returned)).isEqualTo(NodeState.UP);
  }

  /** Returns the other active voter and the returned node. The third node is demoted. */
  private List<Server> returnBeforeTheInterimNodeIsDown() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    servers.getLast().kill();
    cluster.runSeconds(15);
    Server original = servers.get(1);
    ClusterMap map = servers.getFirst().node.getContext().map();
    original.kill();
    Server interim = cluster.start(original.address, ADDRESSES, new InMemoryDisk());
    cluster.waitUntil(() -> map.getNode(original.getNodeId()).state() == NodeState.REPLACED);
    interim.kill();
    cluster.runSeconds(5);
    return List.of(servers.getFirst(), cluster.start(original.address, ADDRESSES, original.disk));
  }

  private static boolean isActiveVoterOfAllGroups(Server server, ClusterMap map) {
    return map.getActivePlacements().stream()
        .allMatch(
            placement ->
                Arrays.stream(placement.getActiveVoterNodeIds())
                    .anyMatch(nodeId -> nodeId == server.getNodeId()));
  }

  private static NodeState getOwnState(Server server) {
    return server.node.getContext().map().getNode(server.getNodeId()).state();
  }

  @Test
  void nodeIsNotRecoveredWhileAGroupLacksItsThirdVoter() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Server original = servers.getLast();
    ClusterMap map = servers.getFirst().node.getContext().map();
    original.kill();
    cluster.runSeconds(15);
    Server interim = cluster.start(original.address, ADDRESSES, new InMemoryDisk());
    cluster.waitUntil(() -> map.getNode(original.getNodeId()).state() == NodeState.REPLACED);
    interim.kill();
    cluster.waitUntil(
        () ->
            map.getActivePlacements().stream()
                .allMatch(placement -> placement.voterNodeIds().length == 2));

    // The rule stands for a copy that takes long.
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(original.address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        SECONDS.toNanos(10));
    Server returned = cluster.start(original.address, ADDRESSES, original.disk);
    cluster.waitUntilRecovered(List.of(returned));

    assertThat(map.getActivePlacements())
        .extracting(Placement::getActiveVoterNodeIds)
        .allSatisfy(nodeIds -> assertThat(nodeIds).hasSize(3).contains(returned.getNodeId()));
  }
}
