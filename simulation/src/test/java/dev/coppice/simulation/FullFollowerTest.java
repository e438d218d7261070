package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deletes compete with the truncation of a log that mostly holds the rows of small cells. */
final class FullFollowerTest {
  private static final int DIMENSION = 256;
  private static final int RESERVE_BYTES = 4 << 20;

  private final Random random = new Random(0);
  private ManualCluster cluster;
  private ClientCore client;
  private long nextId;

  @ParameterizedTest
  @CsvSource({
    "0, 0, 16, 256",
    "1, 20, 16, 256",
    "2, 100, 16, 256",
    "3, 400, 16, 256",
    "4, 100, 6, 3",
    "4, 100, 5, 4"
  })
  void deletesLeaveSpaceToTruncateTheLog(
      int seed, int intervalMillis, int shardCount, long writeMemoryMebibytes) {
    List<Server> servers = startCluster(seed, shardCount, writeMemoryMebibytes << 20);
    List<Server> fullServers = servers.subList(0, 2);
    fillDisksAndAssertRefusals(fullServers);

    for (int round = 0; round < 200; round++) {
      long[] absentIds = random.longs(3000, nextId, Long.MAX_VALUE).toArray();
      cluster.await(() -> client.delete(absentIds, null));
      cluster.events.runFor(MILLISECONDS.toNanos(intervalMillis));
      assertThat(fullServers).allMatch(server -> server.disk.getFreeBytes() > RESERVE_BYTES / 16);
    }

    servers.get(2).kill();
    cluster.runSeconds(15);
    cluster.await(() -> client.delete(new long[] {1}, null));
    assertThat(cluster.await(() -> client.get(0))).isPresent();
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
  }

  /** No single buffer is full, but an ID shard's entry takes all together beyond their limit. */
  @Test
  void upsertThatFillsTheWriteMemoryIsCompleted() {
    fillDisksAndAssertRefusals(startCluster(2, 16, 2 << 20).subList(0, 2));
  }

  private void fillDisksAndAssertRefusals(List<Server> fullServers) {
    for (Server server : fullServers) {
      server.disk.setCapacityBytes(
          server.disk.list().stream().mapToLong(server.disk::getSize).sum());
    }
    for (int round = 0; round < 3; round++) {
      assertThatCode(() -> upsertBatches(1000)).hasMessageContaining("free disk space");
      cluster.runSeconds(15);
    }
  }

  private List<Server> startCluster(int seed, int shardCount, long writeMemoryBytes) {
    cluster = new ManualCluster(seed);
    cluster.settings = new ClusterSettings(DIMENSION, shardCount, 100, true);
    NodeTuning defaults = cluster.tuning;
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.store(),
            RESERVE_BYTES / 2,
            RESERVE_BYTES * 3 / 2,
            defaults.chunkBytes(),
            defaults.scrubIntervalNanos(),
            writeMemoryBytes);
    List<String> addresses = List.of("server0:1", "server1:1", "server2:1");
    List<Server> servers = cluster.foundCluster(addresses, 3);
    client = cluster.connect(addresses);
    upsertBatches(50);
    cluster.runSeconds(120);
    return servers;
  }

  private void upsertBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      long[] ids = LongStream.range(nextId, nextId + 20).toArray();
      nextId += ids.length;
      float[] vectors = new float[ids.length * DIMENSION];
      IntStream.range(0, ids.length).forEach(row -> vectors[row * DIMENSION] = random.nextFloat());
      cluster.await(() -> client.upsert(ids, vectors, null));
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }
  }
}
