package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One client sends more batches than the cluster can store. Each has rows of all ID shards. */
final class BatchFloodTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int DIMENSION = 1536;
  private static final int ROW_COUNT = 64;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<WriteException> failures = new ArrayList<>();
  private int endCount;

  @Test
  void excessBatchesAreRefusedAsAWhole() {
    cluster.settings = new ClusterSettings(DIMENSION, 32, 1_000_000, true);
    cluster.limitWriteMemory(256 << 20);
    cluster.foundCluster(ADDRESSES, 3);
    Transport transport =
        cluster.network.createTransport("writer", cluster.clientProcess, Role.READ_WRITE);
    ClientCore client =
        cluster.await(
            () ->
                ClientCore.connect(
                    cluster.clientProcess, transport, ADDRESSES, Duration.ofSeconds(10)));
    cluster.runSeconds(20);
    cluster.network.addRule(
        (_, _, type) -> type.equals("RaftBatch") ? MILLISECONDS.toNanos(10) : 0,
        SECONDS.toNanos(600));

    int batchCount = 400;
    for (int index = 0; index < batchCount; index++) {
      long[] ids = LongStream.range((long) ROW_COUNT * index, ROW_COUNT * (index + 1L)).toArray();
      cluster.clientProcess.execute(() -> startUpsert(client, ids));
      cluster.events.runFor(MILLISECONDS.toNanos(15));
    }
    long startNanos = cluster.clientProcess.nanoTime();
    long[] smallIds = LongStream.range(-9, 0).toArray();
    cluster.await(() -> client.delete(smallIds, null));
    assertThat(cluster.clientProcess.nanoTime() - startNanos).isLessThan(SECONDS.toNanos(1));
    cluster.waitUntil(() -> endCount == batchCount);

    // Without the client's window, 88 batches succeed, and each of the others is stored in part.
    assertThat(batchCount - failures.size()).isGreaterThan(200);
    assertThat(
            failures.stream().filter(failure -> failure.getRefusedIds().length < ROW_COUNT).count())
        .as("batches that are stored in part")
        .isLessThan(40);
  }

  private void startUpsert(ClientCore client, long[] ids) {
    var _ =
        client
            .upsert(ids, new float[ROW_COUNT * DIMENSION], null)
            .whenComplete(
                (_, failure) -> {
                  endCount++;
                  if (failure != null) {
                    failures.add((WriteException) CoppiceException.unwrapFailure(failure));
                  }
                });
  }
}
