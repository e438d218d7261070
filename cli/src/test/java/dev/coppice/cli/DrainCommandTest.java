package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.NodeState;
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

  private static NodeStatus createNode(long nodeId, String address) {
    return new NodeStatus(nodeId, address, "", "", NodeState.UP, 1, 0, null, null);
  }
}
