package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the cluster while an import is paused after its first checkpoint. */
@Timeout(400)
class ImportFaultIT {
  private static final int DIMENSION = 256;
  private static final int ROW_COUNT = 40_000;

  @TempDir Path directory;

  private TestCluster cluster;
  private Path input;
  private Path checkpoint;
  private Path output;
  private Process importProcess;

  @BeforeEach
  void createInput() throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    checkpoint = directory.resolve("checkpoint.json");
    output = directory.resolve("output.txt");
    var rows = new StringBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      rows.append('[').append(row).append(",0".repeat(DIMENSION - 1)).append("]\n");
    }
    input = Files.writeString(directory.resolve("points.jsonl"), rows);
  }

  @AfterEach
  void stopProcesses() throws Exception {
    if (importProcess != null) {
      importProcess.destroyForcibly().waitFor();
    }
    cluster.destroy();
  }

  @Test
  void conflictIsNotReportedAsAnUnknownOutcome() throws Exception {
    startAndPauseImport(1);
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(new long[] {ROW_COUNT - 1}, new float[DIMENSION]);
    }
    sendSignal("CONT");

    assertThat(importProcess.waitFor()).isEqualTo(1);
    assertThat(Files.readString(output))
        .contains("id=39999 already has another vector", "rows are stored")
        .doesNotContain("OUTCOME_UNKNOWN", "safe to run again")
        .contains("--row-ids");
  }

  @Test
  void checkpointIsRefusedAfterARebuild() throws Exception {
    startAndPauseImport(3);
    importProcess.destroyForcibly().waitFor();
    cluster.killNodes(1, 2);
    cluster.runRecovery("--accept-data-loss").checkSuccess();

    Launcher.Result result = cluster.run("import", input, "--checkpoint", checkpoint);

    assertThat(result.exitCode()).as(result.output()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("precedes a recovery", "delete it");
  }

  /** An old disk that starts without a recovery lacks the last rows. */
  @Test
  void checkpointIsRefusedIfItsLastRowIsMissing() throws Exception {
    startAndPauseImport(1);
    importProcess.destroyForcibly().waitFor();
    long lastId = readStoredRowCount() - 1;
    try (CoppiceClient client = cluster.connect()) {
      client.delete(lastId);
    }

    Launcher.Result result = cluster.run("import", input, "--checkpoint", checkpoint);

    assertThat(result.exitCode()).as(result.output()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("id=" + lastId, "delete");
  }

  @Test
  void checkpointIsRefusedIfItsLastRowHasAnotherVector() throws Exception {
    startAndPauseImport(1);
    importProcess.destroyForcibly().waitFor();
    long lastId = readStoredRowCount() - 1;
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(new long[] {lastId}, new float[DIMENSION]);
    }

    Launcher.Result result = cluster.run("import", input, "--checkpoint", checkpoint);

    assertThat(result.exitCode()).as(result.output()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("id=" + lastId, "has another vector");
  }

  /** The interrupted run may have stored rows beyond its checkpoint. */
  @Test
  void checkpointIsValidIfLaterRowsRepeatItsIds() throws Exception {
    var rows = new StringBuilder("id");
    for (int component = 0; component < DIMENSION; component++) {
      rows.append(",v").append(component);
    }
    rows.append('\n');
    for (int row = 0; row < ROW_COUNT; row++) {
      rows.append(row % 100).append(',').append(row).append(",0.5".repeat(DIMENSION - 1));
      rows.append('\n');
    }
    input = Files.writeString(directory.resolve("points.csv"), rows);
    startAndPauseImport(1);
    importProcess.destroyForcibly().waitFor();
    var lastVector = new float[DIMENSION];
    Arrays.fill(lastVector, 0.5f);
    lastVector[0] = ROW_COUNT - 1;
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(new long[] {99}, lastVector);
    }

    Launcher.Result result = cluster.run("import", input, "--checkpoint", checkpoint);

    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private void startAndPauseImport(int nodeCount) throws Exception {
    cluster.create(nodeCount, "--dimension", DIMENSION, "--id-shards", 2);
    importProcess =
        new ProcessBuilder(
                System.getProperty("coppice.launcher"),
                "import",
                input.toString(),
                "--checkpoint=" + checkpoint,
                "--seeds=" + cluster.readNodes().get(0).get("address").asString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    while (readStoredRowCount() == 0) {
      assertThat(importProcess.isAlive()).isTrue();
      Thread.sleep(1);
    }
    sendSignal("STOP");
  }

  private long readStoredRowCount() {
    return Files.exists(checkpoint)
        ? Json.MAPPER.readTree(checkpoint).get("stored_row_count").asLong()
        : 0;
  }

  private void sendSignal(String name) throws Exception {
    Launcher.runProcess(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, importProcess.pid())))
        .checkSuccess();
  }
}
