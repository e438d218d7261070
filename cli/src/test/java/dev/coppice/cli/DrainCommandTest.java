package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DrainCommandTest {
  @Test
  void followsTheNodeToAnotherAddress() {
    List<NodeStatus> nodes = List.of(createNode(1, "a:1"), createNode(2, "b:1"));

    assertThat(DrainCommand.createNodeFilter("a:1", nodes))
        .accepts(createNode(1, "a:1"), createNode(1, "c:1"), createNode(3, "a:1"))
        .rejects(createNode(2, "b:1"));
  }

  @Test
  void ignoresUnavailableGroupsOfOtherNodes() {
    List<GroupStatus> cells =
        List.of(createUnavailableCell(1, "a:1"), createUnavailableCell(2, "b:1"));
    var status =
        new ClusterStatus(
            null, null, null, 0, 0, List.of(), cells, List.of(), null, List.of(), null, List.of());

    assertThat(DrainCommand.findUnavailableGroups(status, List.of(createNode(2, "b:1"))))
        .containsExactly("cell 2");
  }

  private static GroupStatus createUnavailableCell(long groupId, String voter) {
    return new GroupStatus(
        groupId,
        GroupState.UNAVAILABLE,
        false,
        0,
        0,
        null,
        List.of(voter),
        List.of(),
        List.of(),
        0,
        0,
        0);
  }

  private static NodeStatus createNode(long nodeId, String address) {
    return new NodeStatus(nodeId, address, "", "", NodeState.UP, 1, 0, null, null);
  }
}
