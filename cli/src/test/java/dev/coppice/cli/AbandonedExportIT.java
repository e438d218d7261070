package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientClosedException;
import dev.coppice.client.CoppiceClient;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class AbandonedExportIT {
  private static final int DIMENSION = 1024;
  private static final int POINT_COUNT = 2000;
  private static final int MAX_CURSOR_COUNT = 64;

  @Test
  void exportsWaitForAbandonedCursors(@TempDir Path directory) throws Exception {
    var cluster = new TestCluster(directory);
    cluster.create(1, "--dimension", DIMENSION, "--id-shards", 1);
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(LongStream.range(0, POINT_COUNT).toArray(), new float[POINT_COUNT * DIMENSION]);
      for (int index = 0; index < MAX_CURSOR_COUNT; index++) {
        abandonCursor(cluster);
      }
      assertThatThrownBy(() -> client.exportShard(0, _ -> {}))
          .hasMessageContaining("already serves 64 exports");

      var fileExport = new FutureTask<>(() -> cluster.run("export", directory.resolve("all.npy")));
      Thread.startVirtualThread(fileExport);
      assertThat(cluster.run("export", directory.resolve("parts")).checkSuccess())
          .contains("Exported 2,000 points");
      assertThat(fileExport.get().checkSuccess()).contains("Exported 2,000 points");
    } finally {
      cluster.destroy();
    }
  }

  /** A closed client, like a killed one, can neither renew nor release its cursor. */
  private static void abandonCursor(TestCluster cluster) throws Exception {
    CoppiceClient client = cluster.connect();
    assertThatThrownBy(() -> client.exportShard(0, _ -> client.close()))
        .isInstanceOf(ClientClosedException.class);
  }
}
