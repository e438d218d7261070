package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each command refuses to lose data, and the option that its error names resolves the refusal. */
@Timeout(300)
class DataLossIT {
  private static final String BENCH =
      "bench --generate blobs --dimension 3 --count 500 --duration 1 --warm-up 0 --settle 0"
          + " --query-rate 10 --write-rate 50 --report";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.create(1, "--dimension", 3, "--id-shards", 4);
  }

  @AfterEach
  void destroyCluster() throws Exception {
    cluster.destroy();
  }

  @Test
  void benchRefusesOtherPointsButNotItsOwn() throws Exception {
    Path report = directory.resolve("report.json");
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(7, new float[] {0, 0, 1});
      assertRefused(runBench(report), "id=7;", "--overwrite");
      assertRefused(runBench(report, "--load-only", "--generator-count", 2), "id=7;");
      assertThat(client.get(7).orElseThrow()).containsExactly(0, 0, 1);
      assertThat(client.get(8)).isEmpty();
    }

    runBench(report, "--overwrite").checkSuccess();
    runBench(report).checkSuccess();
  }

  @Test
  void outputReplacesNoFileOfAnotherKind() throws Exception {
    for (String name : List.of("points.jsonl", "vectors.npy", "other.ids.npy")) {
      Path file = Files.writeString(directory.resolve(name), "[1, 2, 3]");
      Path output = directory.resolve(name.replace(".ids", ""));
      assertRefused(cluster.run("export", output), name, "--overwrite");
      assertThat(file).hasContent("[1, 2, 3]");
      cluster.run("export", output, "--overwrite").checkSuccess();
      cluster.run("export", output).checkSuccess();
    }

    Path backup = directory.resolve("points.jsonl");
    assertRefused(runBench(backup), "--report");
    assertRefused(runBench(directory.resolve("report.json"), "--record", backup), "--record");
    assertThat(backup).content().contains("export_checksum");
  }

  @Test
  void importReportsWhatItDidNotStore() throws Exception {
    Path drive =
        Files.writeString(
            directory.resolve("drive.csv"), "drive_id,z,y,x,url\n7,1,0,0,a\n7,3,2,1,b\n");
    assertRefused(cluster.run("import", drive), "--ignore-columns");
    assertRefused(cluster.run("import", drive, "--ignore-columns=url"), "--component-order name");
    assertRefused(
        cluster.run("import", drive, "--ignore-columns=url", "--component-order=name"),
        "--id-column 'drive_id'");
    assertThat(
            cluster
                .run(
                    "import",
                    drive,
                    "--ignore-columns=url",
                    "--component-order=name",
                    "--id-column=drive_id")
                .checkSuccess())
        .contains("Imported 1 point ", "2 rows, 1 distinct id", "Ignored: 'url'");

    assertRefused(cluster.run("query", drive, "--ignore-columns=url"), "--component-order name");
    try (CoppiceClient client = cluster.connect()) {
      assertThat(client.get(7).orElseThrow()).containsExactly(1, 2, 3);
    }
    Path plain = Files.writeString(directory.resolve("plain.csv"), "0.5,1.5,1\n");
    assertThat(cluster.run("import", plain).checkSuccess()).contains("No header was found");
  }

  @Test
  void indexOfADataFrameOverwritesOnlyOnRequest() throws Exception {
    Path first = Files.writeString(directory.resolve("first.csv"), ",x,y,z\n0,1,2,3\n");
    Path second = Files.writeString(directory.resolve("second.csv"), ",x,y,z\n0,4,5,6\n");
    Path ids = Files.writeString(directory.resolve("ids.txt"), "9\n");
    cluster.run("import", first).checkSuccess();
    assertRefused(cluster.run("import", second), "id=0", "--id-column ''");
    assertRefused(cluster.run("import", second, "--ids", ids), "--ignore-columns ''");
    cluster.run("import", second, "--ids", ids, "--ignore-columns", "").checkSuccess();
    try (CoppiceClient client = cluster.connect()) {
      assertThat(client.get(0).orElseThrow()).containsExactly(1, 2, 3);
      cluster.run("import", second, "--id-column", "").checkSuccess();
      assertThat(client.get(0).orElseThrow()).containsExactly(4, 5, 6);
    }
  }

  private Launcher.Result runBench(Object... arguments) throws Exception {
    return cluster.run(Stream.concat(Stream.of(BENCH.split(" ")), Stream.of(arguments)).toArray());
  }

  private static void assertRefused(Launcher.Result result, String... expectedTexts) {
    assertThat(result.errorOutput()).contains(expectedTexts);
    assertThat(result.exitCode()).isEqualTo(2);
  }
}
