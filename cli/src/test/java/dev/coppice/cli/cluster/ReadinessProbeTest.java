package dev.coppice.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeStats;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ReadinessProbeTest {
  private static final long NODE_ID = 7;
  private static final long SHARD_ID = Ids.getShardGroupId(0);

  static long[] getGroupIds() {
    return new long[] {Ids.FIRST_LABEL, SHARD_ID, Ids.DIRECTORY};
  }

  @ParameterizedTest
  @MethodSource("getGroupIds")
  void nodeThatHasNotLearnedOfItsDemotionIsNotReady(long groupId) {
    assertThat(findProblemAfterDemotion(groupId, "a:1"))
        .contains("node a:1 is demoted in " + Ids.formatGroup(groupId));
  }

  @Test
  void demotionOfAnotherNodeLeavesTheNodeReady() {
    assertThat(findProblemAfterDemotion(Ids.FIRST_LABEL, "b:1")).isEmpty();
  }

  /** Probes the node at {@code a:1}, which reports itself as recovered. */
  private static Optional<String> findProblemAfterDemotion(long groupId, String demotedAddress) {
    LongFunction<GroupStatus> createGroup =
        id ->
            new GroupStatus(
                id,
                id == groupId ? GroupState.UNDER_REPLICATED : GroupState.HEALTHY,
                true,
                0,
                1,
                "c:1",
                List.of("a:1", "b:1", "c:1"),
                id == groupId ? List.of(demotedAddress) : List.of(),
                List.of(),
                0,
                0,
                0);
    var node = new NodeStatus(NODE_ID, "a:1", "", "", NodeState.UP, 3, 0, null, null);
    var status =
        new ClusterStatus(
            null,
            null,
            null,
            0,
            1,
            List.of(node),
            List.of(createGroup.apply(Ids.FIRST_LABEL)),
            List.of(createGroup.apply(SHARD_ID)),
            createGroup.apply(Ids.DIRECTORY),
            List.of(),
            null,
            List.of());
    var stats = new NodeStats(NODE_ID, true, 0, 0, null, List.of(), List.of(), null, null);
    return ReadinessProbe.findNodeProblem(status, "a:1", stats);
  }
}
