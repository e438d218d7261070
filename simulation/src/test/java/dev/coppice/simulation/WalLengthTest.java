package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Upserts of unchanged points, which fill the WAL and no write buffer. */
final class WalLengthTest {
  private static final List<String> SEEDS = List.of("a");
  private static final int DIMENSION = 4096;
  private static final int POINT_COUNT = 32;

  @Test
  void walStaysShortBetweenTwoTicks() {
    var cluster = new ManualCluster(1);
    NodeTuning defaults = NodeTuning.createDefault();
    cluster.settings = new ClusterSettings(DIMENSION, 1, 1000, true);
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.store(),
            1 << 20,
            1 << 20,
            defaults.chunkBytes(),
            defaults.scrubIntervalNanos(),
            256 << 20);
    InMemoryDisk disk = cluster.foundCluster(SEEDS, 1).getFirst().disk;
    List<ClientCore> clients = Stream.generate(() -> cluster.connect(SEEDS)).limit(8).toList();
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT * DIMENSION];
    long maxWalBytes = 0;
    for (int round = 0; round < 30; round++) {
      cluster.await(
          () ->
              CompletableFuture.allOf(
                  clients.stream()
                      .map(client -> client.upsert(ids, vectors, null))
                      .toArray(CompletableFuture<?>[]::new)));
      long walBytes =
          disk.list().stream().filter(name -> name.endsWith(".log")).mapToLong(disk::getSize).sum();
      maxWalBytes = Math.max(maxWalBytes, walBytes);
    }

    assertThat(maxWalBytes).isLessThan(32 << 20);
  }
}
