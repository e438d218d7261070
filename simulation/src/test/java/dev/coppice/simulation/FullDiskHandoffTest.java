package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The free space of a majority falls to what deletes need, after upserts that fill a cell. */
final class FullDiskHandoffTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final int DIMENSION = 256;
  private static final int ROW_COUNT = 140;
  private static final int RESERVE_BYTES = 1 << 20;
  private static final int DELETE_LIMIT_BYTES = RESERVE_BYTES / 16;
  private static final int FREE_BYTES = DELETE_LIMIT_BYTES * 3 / 2;

  private final ManualCluster cluster = new ManualCluster(0);
  private List<Server> fullServers;
  private ClientCore client;

  @Test
  void deleteSucceedsWithoutAHandoff() {
    fillCell(100_000);
    cluster.runSeconds(1);
    limitFreeSpace(FREE_BYTES);
    cluster.runSeconds(60);

    deletePoint();
  }

  /** The notices are lost, so the leader of the recipient proposes the moving rows. */
  @Test
  void handoffLeavesTheReserveToDeletes() {
    fillCell(100);
    cluster.waitUntil(
        () ->
            fullServers.getFirst().node.getReplicas().stream()
                .anyMatch(replica -> replica.getGroupId() > Ids.FIRST_LABEL));
    cluster.network.addRule(
        (_, _, type) -> type.equals("DiskStallNotice") ? Rule.DROP : 0, SECONDS.toNanos(30));
    limitFreeSpace(FREE_BYTES);
    cluster.runSeconds(60);

    KnownIssue.expectFailure(
        () ->
            assertThat(
                    fullServers.stream()
                        .anyMatch(server -> server.disk.getFreeBytes() > DELETE_LIMIT_BYTES))
                .isTrue());
    KnownIssue.expectFailure(
        "0 have an unknown outcome: ID shard 0 is unavailable",
        () -> assertThatCode(this::deletePoint).doesNotThrowAnyException());
  }

  private void deletePoint() {
    cluster.await(() -> client.delete(new long[] {1}, null));
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
  }

  private void fillCell(int maxCellSize) {
    cluster.settings = new ClusterSettings(DIMENSION, 1, maxCellSize, true);
    NodeTuning defaults = cluster.tuning;
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.store(),
            RESERVE_BYTES / 2,
            RESERVE_BYTES * 3 / 2,
            defaults.chunkBytes() / 64,
            defaults.scrubIntervalNanos(),
            defaults.writeMemoryBytes());
    fullServers = cluster.foundCluster(ADDRESSES, 3).subList(0, 2);
    client = cluster.connect(ADDRESSES);
    // The next write of the log fails, which releases the reserve.
    limitFreeSpace(0);
    float[] vectors = new float[ROW_COUNT * DIMENSION];
    IntStream.range(0, ROW_COUNT).forEach(row -> vectors[row * DIMENSION] = row);
    cluster.await(() -> client.upsert(LongStream.range(0, ROW_COUNT).toArray(), vectors, null));
  }

  private void limitFreeSpace(long freeBytes) {
    for (Server server : fullServers) {
      long usedBytes = server.disk.list().stream().mapToLong(server.disk::getSize).sum();
      server.disk.setCapacityBytes(usedBytes + freeBytes);
    }
  }
}
