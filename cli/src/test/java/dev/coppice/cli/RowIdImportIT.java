package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Files;
import java.nio.file.Path;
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
      }
    } finally {
      cluster.stop();
    }
  }
}
