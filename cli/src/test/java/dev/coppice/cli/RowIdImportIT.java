package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.CollectionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RowIdImportIT {
  @TempDir Path directory;

  @Test
  void rowIndexesOverwriteOtherPointsOnlyOnRequest() throws Exception {
    String rows = "[1, -0.0]\n".repeat(1000);
    Path first = Files.writeString(directory.resolve("first.jsonl"), rows + "[3, 4]\n");
    Path second = Files.writeString(directory.resolve("second.jsonl"), rows + "[5, 6]\n[7, 8]\n");
    Path checkpoint = directory.resolve("checkpoint.json");
    var cluster = new TestCluster(directory.resolve("cluster"));
    try {
      cluster.create(1, "--dimension", 2, "--id-shards", 2);
      try (CoppiceClient client = cluster.connect()) {
        cluster.run("import", first).checkSuccess();
        client.delete(0);
        cluster.run("import", first).checkSuccess();
        assertThat(client.get(0)).isPresent();

        Launcher.Result refused = cluster.run("import", second, "--checkpoint", checkpoint);
        assertThat(refused.exitCode()).isEqualTo(2);
        assertThat(refused.errorOutput()).contains("id=1000", "--row-ids");
        assertThat(checkpoint).doesNotExist();
        assertThat(client.get(1000).orElseThrow()).containsExactly(3, 4);
        assertThat(client.get(1001)).isEmpty();

        cluster.run("import", second, "--row-ids").checkSuccess();
        assertThat(client.get(1000).orElseThrow()).containsExactly(5, 6);

        client.updatePayloads(new long[] {1000}, List.of("{\"is_blurred\":true}"));
        client.delete(0);
        assertThat(cluster.run("import", second).exitCode()).isEqualTo(2);
        assertThat(client.get(0)).isEmpty();

        client.createCollection("cosine", CollectionOptions.create(2).withMetric(Metric.COSINE));
        for (int run = 0; run < 2; run++) {
          cluster.run("import", first, "--collection", "cosine").checkSuccess();
        }
      }
    } finally {
      cluster.destroy();
    }
  }

  /** Each import checks the empty cluster before the other one writes. */
  @Test
  void simultaneousImportsDoNotOverwriteEachOther() throws Exception {
    var cluster = new TestCluster(directory.resolve("cluster"));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      cluster.create(1, "--dimension", 2, "--id-shards", 2);
      var imports = new ArrayList<Callable<Launcher.Result>>();
      for (int index = 0; index < 2; index++) {
        String rows = "[%1$d, %1$d]\n".formatted(index + 1).repeat(20_000);
        Path file = Files.writeString(directory.resolve(index + ".jsonl"), rows);
        imports.add(() -> cluster.run("import", file));
      }

      List<Launcher.Result> results =
          executor.invokeAll(imports).stream().map(Future::resultNow).toList();

      assertThat(results).anyMatch(result -> result.exitCode() != 0);
      try (CoppiceClient client = cluster.connect()) {
        for (int index = 0; index < 2; index++) {
          float expected = index + 1;
          if (results.get(index).exitCode() == 0) {
            client.export(batch -> assertThat(batch.vectors()).containsOnly(expected));
          } else {
            assertThat(results.get(index).errorOutput()).contains("id=");
          }
        }
      }
    } finally {
      cluster.destroy();
    }
  }
}
