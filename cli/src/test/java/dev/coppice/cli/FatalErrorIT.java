package dev.coppice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class FatalErrorIT {
  @TempDir Path directory;
  private Process node;

  @AfterEach
  void stopNode() {
    node.destroyForcibly();
  }

  @Test
  void exhaustedHeapLeavesAStackTrace() throws Exception {
    startNode("-Xms8m -Xmx8m");

    assertThat(node.waitFor()).isEqualTo(1);
    assertThat(directory.resolve("fatal-error.log"))
        .content()
        .contains("OutOfMemory", "JavaThread");
  }

  /** {@code init} makes the node create files in the store directory, which is missing. */
  @Test
  void storageFailureLeavesAStackTrace() throws Exception {
    String address = startNode("-Xmx256m");
    assertThat(node.errorReader(UTF_8).lines().anyMatch(line -> line.contains("Listening on")))
        .isTrue();
    Files.move(directory.resolve("store"), directory.resolve("moved"));
    // The node exits without a reply, so init would retry until its timeout.
    Process init =
        new ProcessBuilder(System.getProperty("coppice.launcher"), "init", "--seeds", address)
            .start();
    try {
      assertThat(node.waitFor()).isEqualTo(1);
    } finally {
      init.destroyForcibly();
    }
    assertThat(directory.resolve("fatal-error.log"))
        .content()
        .contains("UncheckedIOException", "at dev.coppice");
  }

  /** Returns the node's address. */
  private String startNode(String javaOptions) throws IOException {
    String address = "127.0.0.1:" + Ports.findFreeBasePort(1);
    var builder =
        new ProcessBuilder(
            System.getProperty("coppice.launcher"),
            "node",
            "--data-dir",
            directory.toString(),
            "--listen",
            address,
            "--seeds",
            address);
    builder.environment().put("COPPICE_JAVA_OPTIONS", javaOptions);
    node = builder.start();
    return address;
  }
}
