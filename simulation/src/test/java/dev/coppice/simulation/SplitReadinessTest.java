package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SplitReadinessTest {
  @Test
  void nodesStayReadyWhileCellsSplitOnASlowNetwork() {
    var cluster = new ManualCluster(1);
    cluster.settings = new ClusterSettings(1, 1, 100, true);
    List<Server> servers = cluster.foundCluster(List.of("a", "b", "c"), 1);
    ClientCore client = cluster.connect(List.of("a"));
    var random = new SplittableRandom(1);
    cluster.network.addRule(
        (_, _, type) ->
            random.nextLong(
                MILLISECONDS.toNanos(
                    type.equals("CreateGroup") || type.contains("Snapshot") ? 600 : 30)),
        HOURS.toNanos(1));

    for (int index = 0; index < 2000; index++) {
      long id = index;
      cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
      for (Server server : servers) {
        assertThat(server.node.isRecovered()).as("%s after id=%d", server.address, id).isTrue();
      }
    }
    assertThat(servers.getFirst().node.getReplicas()).hasSizeGreaterThan(20);
  }
}
