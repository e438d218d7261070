package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.node.Node;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.replica.Replica;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Cache sets change faster than the directory's link could send them to every node. The sets are
 * large, so that a small cluster needs as many bytes as one of 1,000 nodes.
 */
final class MapFloodTest {
  private static final int NODE_COUNT = 200;
  private static final int SET_COUNT = 90;
  private static final int SET_SIZE = 300;
  private static final long FIRST_LABEL = 1 << 20;

  @Test
  void directoryKeepsItsLeaderAndItsNodes() {
    var model = new MeteredCluster.Model(4, 100, 1, NetworkCosts.TUNNEL);
    var cluster = new MeteredCluster(model, NODE_COUNT, 1, 1, 1, /* isBalancerEnabled= */ false, 1);
    cluster.setCostFactor(1);
    Node leader =
        cluster.getNodes().stream()
            .filter(node -> findLeaderReplica(node) != null)
            .findFirst()
            .orElseThrow();
    Replica replica = findLeaderReplica(leader);
    var directory = (DirectoryLeader) replica.getLeaderRole();
    long term = replica.getTerm();
    ClusterMap map = leader.getContext().map();
    MeteredHost host = cluster.getHost(map.getAddress(leader.getContext().nodeId()));

    for (int step = 1; step <= 50; step++) {
      long[] nodeIds = LongStream.range(step, step + SET_SIZE).toArray();
      host.process.execute(
          () ->
              LongStream.range(FIRST_LABEL, FIRST_LABEL + SET_COUNT)
                  .forEach(label -> directory.setCaches(label, nodeIds)));
      cluster.events.runFor(MILLISECONDS.toNanos(200));
      assertThat(replica.getTerm()).isEqualTo(term);
      assertThat(map.getNodes()).allMatch(node -> node.state() == NodeState.UP);
    }
    cluster.events.runFor(SECONDS.toNanos(3));
    long version = map.getVersion();
    cluster.events.runFor(SECONDS.toNanos(2));
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getContext().map().getVersion() >= version);
  }

  private static Replica findLeaderReplica(Node node) {
    return node.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == Ids.DIRECTORY && replica.getLeaderRole() != null)
        .findFirst()
        .orElse(null);
  }
}
