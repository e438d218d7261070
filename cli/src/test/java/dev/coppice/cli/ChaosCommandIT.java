package dev.coppice.cli;

import static dev.coppice.cli.Launcher.runCoppice;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ChaosCommandIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void runsOneFaultAndChecksTheHistory() throws Exception {
    Path output = directory.resolve("run");
    String report =
        runCoppice(
                "chaos",
                "--nodes=3",
                "--faults=kill_all",
                "--duration=1",
                "--points=500",
                "--rate=50",
                "--seed=1",
                "--output-dir=" + output)
            .checkSuccess();
    assertThat(report).containsPattern("kill_all +1 ").containsPattern("exported points +[1-9]");
    assertThat(output.resolve("history.jsonl")).isNotEmptyFile();
  }

  @Test
  void recordsOnAnExistingClusterAndChecksSeveralHistories() throws Exception {
    var cluster = new TestCluster(directory.resolve("cluster"));
    Path first = directory.resolve("first.jsonl");
    Path second = directory.resolve("second.jsonl");
    try {
      cluster.create(1, "--dimension", 3, "--id-shards", 2);
      recordHistory(cluster, first).checkSuccess();
      recordHistory(cluster, second).checkSuccess();
      try (CoppiceClient client = cluster.connect()) {
        client.upsert(7, new float[3]);
      }
      Path refused = directory.resolve("refused.jsonl");
      assertThat(recordHistory(cluster, refused).errorOutput()).contains("id=7", "empty cluster");
    } finally {
      cluster.destroy();
    }
    assertThat(runCoppice("chaos", "check", first, second).errorOutput())
        .contains("--max-clock-skew-ms");
    runCoppice("chaos", "check", first, second, "--max-clock-skew-ms=10").checkSuccess();

    Path withoutWrites =
        Files.write(
            directory.resolve("without-writes.jsonl"),
            Files.readAllLines(first).stream()
                .filter(line -> !line.contains("\"write\""))
                .toList());
    Launcher.Result result = runCoppice("chaos", "check", withoutWrites);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("Promise 2", "was never written");
  }

  private static Launcher.Result recordHistory(TestCluster cluster, Path path) throws Exception {
    return cluster.run("chaos", "record", path, "--duration=1", "--points=100");
  }
}
