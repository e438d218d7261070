package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of three seeds has changed its address, and the seed lists are unchanged. */
final class MovedSeedTest {
  @Test
  void anotherSeedRejoinsWithAnEmptyDisk() {
    var cluster = new ManualCluster(1);
    List<String> seeds = List.of("a0:1", "a1:1", "a2:1");
    List<Server> servers = cluster.foundCluster(seeds, 3);
    servers.get(1).kill();
    cluster.start("b1:1", seeds, servers.get(1).disk);
    cluster.runSeconds(30);

    servers.get(2).kill();
    Server emptied = cluster.start("a2:1", seeds, new InMemoryDisk());
    cluster.runSeconds(30);

    assertThat(emptied.node.getClusterId()).isEqualTo(servers.getFirst().node.getClusterId());
  }

  @Test
  void emptySeedDoesNotJoinAClusterThatOnceHadItsAddress() {
    var cluster = new ManualCluster(1);
    cluster.foundCluster(List.of("f0:1", "a1:1", "a2:1"), 3).getLast().kill();

    Server emptied = cluster.start("a2:1", List.of("a0:1", "a1:1", "a2:1"), new InMemoryDisk());
    cluster.runSeconds(30);

    assertThat(emptied.node.getClusterId()).isZero();
  }
}
