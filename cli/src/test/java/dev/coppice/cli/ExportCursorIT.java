package dev.coppice.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.CoppiceClient;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class ExportCursorIT {
  private static final int DIMENSION = 1024;
  private static final int POINT_COUNT = 2000;
  private static final int MAX_CURSOR_COUNT = 64;
  private static final int CURSOR_TIMEOUT_SECONDS = 60;

  @Test
  void throwingConsumerReleasesItsCursor(@TempDir Path directory) throws Exception {
    var cluster = new TestCluster(directory);
    cluster.create(1, "--dimension", DIMENSION, "--id-shards", 1);
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(LongStream.range(0, POINT_COUNT).toArray(), new float[POINT_COUNT * DIMENSION]);
      for (int index = 0; index <= MAX_CURSOR_COUNT; index++) {
        assertThatThrownBy(() -> client.export(_ -> cancelExport()))
            .isInstanceOf(CancellationException.class);
        assertThatThrownBy(() -> client.exportShard(0, _ -> cancelExport()))
            .isInstanceOf(CancellationException.class);
      }
    } finally {
      cluster.destroy();
    }
  }

  @Test
  void slowConsumerKeepsItsCursorAndPurgeReportsTheWait(@TempDir Path directory) throws Exception {
    var cluster = new TestCluster(directory);
    cluster.create(1, "--dimension", DIMENSION, "--id-shards", 1);
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(LongStream.range(0, POINT_COUNT).toArray(), new float[POINT_COUNT * DIMENSION]);
      // Writes the rows to a segment file, which the cursor then holds.
      cluster.run("purge").checkSuccess();
      var purge = new FutureTask<>(() -> cluster.run("purge"));
      var pointCount = new AtomicInteger();

      client.exportShard(
          0,
          batch -> {
            if (pointCount.getAndAdd(batch.ids().length) == 0) {
              client.delete(0);
              Thread.startVirtualThread(purge);
              assertThatThrownBy(() -> purge.get(CURSOR_TIMEOUT_SECONDS + 15, SECONDS))
                  .isInstanceOf(TimeoutException.class);
            }
          });

      assertThat(pointCount).hasValue(POINT_COUNT);
      assertThat(purge.get().checkSuccess()).contains("Every node is purged");
      assertThat(purge.get().errorOutput()).contains("an export holds them until it ends");
    } finally {
      cluster.destroy();
    }
  }

  private static void cancelExport() {
    throw new CancellationException();
  }
}
