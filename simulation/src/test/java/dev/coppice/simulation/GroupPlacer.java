package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.Arrays;
import java.util.List;

/** Moves a group of a {@link ManualCluster} to chosen servers. */
final class GroupPlacer {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private GroupPlacer() {}

  /** The server with the first of {@code indexes} becomes the leader. */
  static void placeGroup(
      ManualCluster cluster, List<Server> servers, long groupId, int... indexes) {
    long[] nodeIds =
        Arrays.stream(indexes).mapToLong(index -> servers.get(index).getNodeId()).toArray();
    for (int attempt = 0;
        attempt < 2 || (attempt < MAX_ATTEMPT_COUNT && !isPlaced(servers, groupId, indexes));
        attempt++) {
      var _ =
          cluster.call(
              ReplicaFinder.findLeader(servers, groupId).address,
              new OperationOrder(new Reconfigure(groupId, nodeIds, new long[0], nodeIds[0])));
      cluster.runSeconds(2);
    }
    assertThat(isPlaced(servers, groupId, indexes)).as("groupId=%d is placed", groupId).isTrue();
  }

  private static boolean isPlaced(List<Server> servers, long groupId, int[] indexes) {
    return ReplicaFinder.findLeader(servers, groupId).equals(servers.get(indexes[0]));
  }
}
