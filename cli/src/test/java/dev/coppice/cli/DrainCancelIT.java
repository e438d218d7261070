package dev.coppice.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DrainCancelIT {
  @TempDir Path directory;

  private TestCluster cluster;
  private Process drainProcess;

  @AfterEach
  void stopProcesses() throws Exception {
    if (drainProcess != null) {
      drainProcess.destroyForcibly().waitFor();
    }
    cluster.destroy();
  }

  @Test
  void waitingDrainFailsAfterACancel() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.create(4, "--dimension", 1, "--id-shards", 16);
    Path output = directory.resolve("output.txt");
    try (CoppiceClient client = cluster.connect()) {
      String address = client.getStatus().directory().leader();
      drainProcess =
          new ProcessBuilder(
                  System.getProperty("coppice.launcher"), "drain", address, "--seeds=" + address)
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      // Repeated, so that the drain is cancelled before it can finish.
      boolean isWaiting;
      do {
        isWaiting = Files.readString(output).contains(" left");
        client.setDraining(address, false);
      } while (!isWaiting && drainProcess.isAlive());
    }

    assertThat(drainProcess.waitFor(60, SECONDS)).isTrue();
    assertThat(Files.readString(output)).contains("is not draining");
    assertThat(drainProcess.exitValue()).isEqualTo(1);
  }
}
