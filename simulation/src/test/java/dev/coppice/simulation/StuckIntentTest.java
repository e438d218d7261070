package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A cell loses its majority when the intents of a delete have filled the write memory. */
final class StuckIntentTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final long WRITE_MEMORY_BYTES = 128 << 10;
  private static final int POINT_COUNT = 2000;
  private static final int DIMENSION = 64;

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void writeThatNeedsNoLostCellSucceeds() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 100_000, true);
    cluster.limitWriteMemory(WRITE_MEMORY_BYTES);
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    cluster.await(() -> client.upsert(ids, new float[POINT_COUNT * DIMENSION], null));
    cluster.runSeconds(2);
    var shard =
        (IdShard)
            ReplicaFinder.findReplica(ReplicaFinder.findLeader(servers, SHARD_ID), SHARD_ID)
                .orElseThrow()
                .getMachine();
    List<Server> voters = ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, SHARD_ID);

    // The cell commits nothing, but answers probes until the intents have filled the memory.
    voters.forEach(voter -> voter.workers.stallLane(Lane.LOG, SECONDS.toNanos(1)));
    cluster.await(() -> completedFuture(List.of(client.delete(ids, null))));
    cluster.waitUntil(() -> shard.getIntentBytes() >= WRITE_MEMORY_BYTES);
    voters.forEach(voter -> voter.process.pause(SECONDS.toNanos(30)));
    cluster.runSeconds(15);

    assertThat(shard.getIntentBytes()).isBetween(WRITE_MEMORY_BYTES, 2 * WRITE_MEMORY_BYTES);
    // The delete of an absent id needs no cell.
    CompletableFuture<Void> write =
        cluster
            .await(() -> completedFuture(List.of(client.delete(new long[] {-1}, null))))
            .getFirst();
    cluster.runSeconds(1);
    assertThat(write).isCompleted();

    cluster.runSeconds(30);
    cluster.await(() -> client.delete(ids, null));
    cluster.runSeconds(1);
    assertThat(shard.getIntentBytes()).isZero();
  }
}
