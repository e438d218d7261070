package dev.coppice.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drains a dead node while a cell with a replica on it has no majority. */
@Timeout(300)
class DrainObstacleIT {
  private static final int TIMEOUT_SECONDS = 60;

  @TempDir Path directory;

  private TestCluster cluster;
  private Process drainProcess;
  private Path output;
  private int drainedIndex;

  @BeforeEach
  void startDrain() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.create(5, "--dimension", 1, "--id-shards", 2);
    List<String> addresses =
        cluster.readNodes().valueStream().map(node -> node.get("address").asString()).toList();
    try (CoppiceClient client = cluster.connect()) {
      List<String> voters = client.getStatus().cells().getFirst().voters();
      int[] indexes = voters.stream().mapToInt(addresses::indexOf).sorted().skip(1).toArray();
      drainedIndex = indexes[0];
      cluster.killNodes(indexes);
    }
    output = directory.resolve("output.txt");
    drainProcess =
        new ProcessBuilder(
                System.getProperty("coppice.launcher"),
                "drain",
                addresses.get(drainedIndex),
                "--seeds=" + String.join(",", addresses))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    waitForOutput(" left");
  }

  @AfterEach
  void stopProcesses() throws Exception {
    if (drainProcess != null) {
      drainProcess.destroyForcibly().waitFor();
    }
    cluster.destroy();
  }

  @Test
  void namesTheUnavailableCell() throws Exception {
    waitForOutput("cell 1 is unavailable");
  }

  @Test
  void failsIfAnEmptyNodeTakesTheAddress() throws Exception {
    PathUtils.deleteDirectory(
        Path.of(cluster.readNodes().get(drainedIndex).get("data_dir").asString()));
    cluster.start();

    waitForOutput("a new node has started");
    assertThat(drainProcess.waitFor()).isEqualTo(1);
  }

  private void waitForOutput(String expected) throws Exception {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    while (drainProcess.isAlive()
        && !Files.readString(output).contains(expected)
        && System.nanoTime() < deadlineNanos) {
      Thread.sleep(100);
    }
    assertThat(Files.readString(output)).contains(expected);
  }
}
