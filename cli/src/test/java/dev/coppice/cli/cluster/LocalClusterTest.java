package dev.coppice.cli.cluster;

import static dev.coppice.cli.cluster.LocalClusterOptions.DEFAULT_SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.protocol.cluster.ClusterSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private static final LocalClusterOptions OPTIONS =
      LocalClusterOptions.create(2, 9000, DEFAULT_SETTINGS);

  @TempDir Path directory;

  @Test
  void pinsNodesWithinAllowedCores() {
    LocalClusterOptions options = OPTIONS.withPinning(2, 3);
    assertThat(Cores.assignCores("1-3,8,10-12", options, 0)).isEqualTo("3,8");
    assertThat(Cores.assignCores("1-3,8,10-12", options, 1)).isEqualTo("10,11");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Cores.assignCores("0-5", options, 0))
        .withMessageContaining("need 4 cores");
  }

  @Test
  void limitsSeedsToTheFirstNodes() {
    assertThat(LocalClusterOptions.create(100, 9000, DEFAULT_SETTINGS).getSeeds())
        .hasSize(32)
        .startsWith("127.0.0.1:9000", "127.0.0.1:9002");
  }

  @Test
  void remembersOptionsAndRefusesIncompatibleOnes() throws IOException {
    LocalClusterOptions options = OPTIONS.withChurn(true).withPinning(1, 2);
    ClusterFiles.writeFiles(directory, options, List.of());
    assertThat(LocalCluster.readOptions(directory)).contains(options);
    var otherSettings = new ClusterSettings(8, 64, 130_000, true);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> LocalCluster.open(directory, LocalClusterOptions.create(2, 9000, otherSettings)))
        .withMessageContaining("created with --dimension=64");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                LocalCluster.open(directory, LocalClusterOptions.create(1, 9000, DEFAULT_SETTINGS)))
        .withMessageContaining("--nodes=1");
  }

  @Test
  void neverSignalsARecycledPid() throws Exception {
    Process unrelated = new ProcessBuilder("sleep", "60").start();
    try {
      var node = new LocalNode(directory, OPTIONS, 0, true, unrelated.pid());
      ClusterFiles.writeFiles(directory, OPTIONS, List.of(node));
      try (LocalCluster cluster = LocalCluster.open(directory, OPTIONS)) {
        assertThat(cluster.getNode(0).getPid()).isEqualTo(unrelated.pid());
        assertThat(cluster.stop()).isZero();
      }
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  @Test
  void reportsPortInUseBeforeStartingAnyNode() throws IOException {
    int basePort = Ports.findFreeBasePort(2);
    try (var socket = new ServerSocket(basePort + 3, 1, InetAddress.getLoopbackAddress());
        LocalCluster cluster =
            LocalCluster.open(
                directory, LocalClusterOptions.create(2, basePort, DEFAULT_SETTINGS))) {
      assertThatIOException()
          .isThrownBy(cluster::start)
          .withMessageContaining("port %d of node 1 is in use", socket.getLocalPort());
      assertThat(LocalCluster.readOptions(directory)).isEmpty();
    }
  }
}
