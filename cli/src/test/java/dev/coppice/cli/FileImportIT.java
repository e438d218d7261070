package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.CollectionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An import by files on real processes. */
final class FileImportIT {
  private static final int ID_COUNT = 6000;
  private static final int ROW_COUNT = 9000;
  private static final int TENANT_COUNT = 7;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void importResumesAfterTheCommandAndANodeAreKilled() throws Exception {
    var lines = new StringBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      lines.append(
          "{\"id\":%d,\"vector\":%s,\"payload\":%s}\n"
              .formatted(row % ID_COUNT, Arrays.toString(createVector(row)), createPayload(row)));
    }
    Path input = Files.writeString(directory.resolve("points.jsonl"), lines);
    Path checkpoint = directory.resolve("checkpoint.json");
    Object[] command = {"import", input, "--collection", "c", "--checkpoint", checkpoint};
    var cluster = new TestCluster(directory.resolve("cluster"));
    try {
      cluster.create(3, "--dimension", 2, "--id-shards", 2, "--max-cell-size", 1000);
      try (CoppiceClient root = cluster.connect()) {
        root.createCollection(
            "c",
            CollectionOptions.create(3)
                .withMetric(Metric.COSINE)
                .withFields(Fields.of(new Field("tenant", FieldType.INTEGER)))
                .withPartitionKey("tenant"));
        CoppiceClient client = root.getCollection("c");

        TransferIT.runAndKill(
            cluster, checkpoint, saved -> saved.get("import_id").asLong() > 0, command);
        byte[] savedCheckpoint = Files.readAllBytes(checkpoint);
        assertThatThrownBy(() -> client.delete(1)).hasMessageContaining("while an import fills it");
        assertThat(client.countPoints(null)).isZero();
        cluster.killNodes(2);
        cluster.start();
        assertThat(cluster.run(command).checkSuccess()).contains("6,000 points");

        assertThat(client.countPoints(null)).isEqualTo(ID_COUNT);
        for (int row = ROW_COUNT - ID_COUNT; row < ROW_COUNT; row += 37) {
          SearchResult result =
              client.search(
                  Query.create(createVector(row), 1)
                      .withFilter(Filter.equalTo("tenant", row % TENANT_COUNT))
                      .withPayload());
          assertThat(result.neighbors().getFirst().id()).isEqualTo(row % ID_COUNT);
          assertThat(result.payloads()).containsExactly(createPayload(row));
        }
        // The command may also be killed after the cluster has taken over.
        Files.write(checkpoint, savedCheckpoint);
        client.delete(1);
        assertThat(cluster.run(command).checkSuccess()).contains("an earlier run had stored 9,000");
        assertThat(client.countPoints(null)).isEqualTo(ID_COUNT - 1);
      }
    } finally {
      cluster.destroy();
    }
  }

  private static float[] createVector(int row) {
    var random = new SplittableRandom(row);
    return new float[] {
      (float) random.nextGaussian(), (float) random.nextGaussian(), (float) random.nextGaussian()
    };
  }

  private static String createPayload(int row) {
    return "{\"row\":%d,\"tenant\":%d}".formatted(row, row % TENANT_COUNT);
  }
}
