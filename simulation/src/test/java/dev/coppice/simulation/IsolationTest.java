package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 4 have the directory, 5 to 7 the ID shard and the cell, and 8 has no replica. */
final class IsolationTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 9).mapToObj("a%d:1"::formatted).toList();

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;

  IsolationTest() {
    cluster.settings = new ClusterSettings(1, 1, 1000, /* isBalancerEnabled= */ false);
    servers = cluster.foundCluster(ADDRESSES, 3);
    cluster.runSeconds(10);
    // Keeps the planner from moving the replicas again.
    cluster.network.addRule(
        (source, _, type) ->
            ADDRESSES.contains(source) && type.equals("OperationOrder") ? Rule.DROP : 0,
        SECONDS.toNanos(300));
    GroupPlacer.placeGroup(cluster, servers, Ids.DIRECTORY, 0, 1, 2, 3, 4);
    GroupPlacer.placeGroup(cluster, servers, Ids.getShardGroupId(0), 5, 6, 7);
    GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 5, 6, 7);
    cluster.runSeconds(10);
  }

  @Test
  void directoryOutageIsolatesNoNodeThatReachesAnIdShard() {
    servers.subList(0, 3).forEach(Server::kill);
    cluster.runSeconds(5);

    for (int second = 0; second < 20; second++) {
      cluster.runSeconds(1);
      for (Server server : servers.subList(3, servers.size())) {
        assertThat(server.node.getClusterHealth().hasProblem(Kind.DIRECTORY_UNAVAILABLE)).isTrue();
        assertThat(server.node.isIsolated()).as(server.address).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 8})
  void partitionedNodeIsIsolatedUntilThePartitionEnds(int index) {
    Server server = servers.get(index);
    cluster.network.addRule(
        (source, destination, _) ->
            source.equals(server.address) != destination.equals(server.address) ? Rule.DROP : 0,
        SECONDS.toNanos(9));

    cluster.runSeconds(8);
    assertThat(server.node.isIsolated()).isTrue();
    cluster.runSeconds(10);
    assertThat(server.node.isIsolated()).isFalse();
  }
}
