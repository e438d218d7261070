package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdleDemotionTest {
  /** A power loss closes no connection. The stopped nodes lead some of the ID shards. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleGroupsDemoteAbsentVotersWithoutTheDirectory(boolean isPowerLoss) {
    var cluster = new ManualCluster(1);
    cluster.settings = new ClusterSettings(1, 16, 1000, true);
    List<Server> servers =
        cluster.foundCluster(IntStream.range(0, 7).mapToObj("a%d:1"::formatted).toList(), 3);
    cluster.runSeconds(60);
    Set<Long> stoppedIds =
        Arrays.stream(getMap(servers.getFirst()).getPlacement(Ids.DIRECTORY).voterNodeIds())
            .limit(3)
            .boxed()
            .collect(Collectors.toSet());
    for (Server server : servers) {
      if (stoppedIds.contains(server.getNodeId()) && isPowerLoss) {
        server.process.kill();
      } else if (stoppedIds.contains(server.getNodeId())) {
        server.kill();
      }
    }
    cluster.runSeconds(20);

    List<Placement> availableGroups =
        servers.stream()
            .filter(server -> !stoppedIds.contains(server.getNodeId()))
            .flatMap(
                server ->
                    server.node.getReplicas().stream()
                        .map(replica -> getMap(server).getPlacement(replica.getGroupId())))
            .filter(
                placement ->
                    2 * countStopped(placement.voterNodeIds(), stoppedIds)
                        < placement.voterNodeIds().length)
            .toList();
    assertThat(availableGroups)
        .anyMatch(placement -> countStopped(placement.voterNodeIds(), stoppedIds) > 0)
        .allMatch(placement -> countStopped(placement.getActiveVoterNodeIds(), stoppedIds) == 0);
  }

  private static long countStopped(long[] nodeIds, Set<Long> stoppedIds) {
    return Arrays.stream(nodeIds).filter(stoppedIds::contains).count();
  }

  private static ClusterMap getMap(Server server) {
    return server.node.getContext().map();
  }
}
