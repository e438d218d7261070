package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.formats.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class TransferIT {
  private static final int DIMENSION = 4;
  private static final int POINT_COUNT = 150_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final long[] ids = LongStream.range(0, POINT_COUNT).toArray();
  private final float[] vectors = new float[POINT_COUNT * DIMENSION];

  @Test
  void killedExportAndImportResume() throws Exception {
    var random = new SplittableRandom(1);
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = random.nextFloat();
    }
    var cluster = new TestCluster(directory.resolve("cluster"));
    Path backup = directory.resolve("backup");
    Path checkpoint = directory.resolve("checkpoint.json");
    try {
      cluster.create(1, "--dimension", DIMENSION, "--id-shards", 64);
      try (CoppiceClient client = cluster.connect()) {
        vectors[vectors.length - 1] = Float.NaN;
        assertThatThrownBy(() -> client.upsert(ids, vectors)).hasMessageContaining("point 149999");
        assertThat(client.get(0)).isEmpty();
        vectors[vectors.length - 1] = 0;
        client.upsert(ids, vectors);

        runAndKill(
            cluster,
            backup.resolve("manifest.json"),
            manifest -> !manifest.get("parts").isEmpty(),
            "export",
            backup,
            "--parallel",
            1);
        assertThat(cluster.run("import", backup).errorOutput()).contains("of 64 parts");
        assertThat(cluster.run("export", backup, "--resume").checkSuccess())
            .contains("150,000 points");
        assertThat(backup).isDirectoryNotContaining("glob:**.tmp");

        // With a point in the collection, the import sends upserts and counts them in its
        // checkpoint.
        client.delete(Arrays.copyOfRange(ids, 1, POINT_COUNT));
        assertThat(findStoredIds(client).cardinality()).isOne();
        runAndKill(
            cluster,
            checkpoint,
            saved -> saved.get("stored_row_count").asLong() > 0,
            "import",
            backup,
            "--checkpoint",
            checkpoint);
        assertThat(cluster.run("import", backup, "--checkpoint", checkpoint).checkSuccess())
            .contains("an earlier run had stored");
        assertThat(checkpoint).doesNotExist();
        assertThat(findStoredIds(client).cardinality()).isEqualTo(POINT_COUNT);

        List<Query> queries =
            IntStream.range(0, 2000)
                .mapToObj(row -> Query.create(copyRow(vectors, row), 1))
                .toList();
        assertThat(
                client.searchBatch(queries).stream()
                    .mapToLong(result -> result.neighbors().getFirst().id())
                    .toArray())
            .isEqualTo(Arrays.copyOf(ids, queries.size()));
      }
    } finally {
      cluster.destroy();
    }
  }

  /** Also checks the vector of each id. */
  private BitSet findStoredIds(CoppiceClient client) {
    var storedIds = new BitSet();
    client.export(
        batch -> {
          for (int row = 0; row < batch.ids().length; row++) {
            int id = Math.toIntExact(batch.ids()[row]);
            assertThat(copyRow(batch.vectors(), row)).isEqualTo(copyRow(vectors, id));
            storedIds.set(id);
          }
        });
    return storedIds;
  }

  private static float[] copyRow(float[] rows, int index) {
    return Arrays.copyOfRange(rows, index * DIMENSION, (index + 1) * DIMENSION);
  }

  /** Sends SIGKILL to a command as soon as its {@code progressFile} shows progress. */
  static void runAndKill(
      TestCluster cluster, Path progressFile, Predicate<JsonNode> hasProgress, Object... arguments)
      throws Exception {
    var builder =
        new ProcessBuilder(
            Stream.concat(
                    Stream.of(System.getProperty("coppice.launcher")),
                    Stream.of(arguments).map(Object::toString))
                .toList());
    builder
        .environment()
        .put("COPPICE_SEEDS", cluster.readNodes().get(0).get("address").asString());
    Process process =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      while (!Files.exists(progressFile) || !hasProgress.test(Json.MAPPER.readTree(progressFile))) {
        assertThat(process.isAlive()).isTrue();
        Thread.sleep(1);
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
