package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node with a full disk rewrites its log, which needs free space before it frees any. */
final class LogRewriteTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final int DIMENSION = 256;
  private static final int RESERVE_BYTES = 4 << 20;

  /** Below this free space a node announces a restriction. */
  private static final int UPSERT_LIMIT_BYTES = RESERVE_BYTES * 3 / 8;

  private final Random random = new Random(0);
  private final ManualCluster cluster = new ManualCluster(0);
  private ClientCore client;
  private long nextId;

  /** The deletes alone never take the free space below the limit, but each rewrite does. */
  @Test
  void voterThatRewritesItsLogCanReplaceALostOne() {
    List<Server> servers = startCluster();
    Server full = servers.getFirst();
    limitFreeSpace(full, RESERVE_BYTES * 44 / 64);
    assertThat(hasDemotedVoter(servers.get(1))).isFalse();

    for (int round = 0; round < 120 && !hasDemotedVoter(servers.get(1)); round++) {
      long[] absentIds = random.longs(3000, nextId, Long.MAX_VALUE).toArray();
      cluster.await(() -> client.delete(absentIds, null));
    }
    servers.getLast().kill();
    cluster.runSeconds(15);

    assertThat(full.disk.getFreeBytes()).isGreaterThan(UPSERT_LIMIT_BYTES);
    assertThat(cluster.await(() -> client.get(0))).isPresent();
  }

  @Test
  void fullVoterIsDemotedOnceUpsertsBegin() {
    List<Server> servers = startCluster();
    limitFreeSpace(servers.getFirst(), RESERVE_BYTES * 20 / 64);
    cluster.runSeconds(20);
    assertThat(hasDemotedVoter(servers.get(1))).isFalse();

    upsertBatch();
    cluster.events.runFor(MILLISECONDS.toNanos(200));

    assertThat(hasDemotedVoter(servers.get(1))).isTrue();
  }

  @Test
  void fullVoterIsDemotedIfItCannotStoreMissedUpserts() {
    List<Server> servers = startCluster();
    Server full = servers.getFirst();
    Server other = servers.get(1);
    // The leaders learn of the restriction only when the upsert is no longer recent.
    cluster.network.addRule(
        (_, _, type) -> type.equals("DiskStallNotice") ? Rule.DROP : 0, SECONDS.toNanos(10));
    limitFreeSpace(full, RESERVE_BYTES * 6 / 64);
    cluster.runSeconds(1);
    upsertBatch();
    cluster.runSeconds(8);
    assertThat(hasDemotedVoter(other)).isFalse();

    cluster.runSeconds(10);

    assertThat(hasDemotedVoter(other)).isTrue();
  }

  private static boolean hasDemotedVoter(Server server) {
    long groupId = Ids.getShardGroupId(0);
    return server.node.getContext().map().getActivePlacements().stream()
        .anyMatch(each -> each.groupId() == groupId && each.demotedNodeIds().length > 0);
  }

  private static void limitFreeSpace(Server server, long freeBytes) {
    long usedBytes = server.disk.list().stream().mapToLong(server.disk::getSize).sum();
    server.disk.setCapacityBytes(usedBytes + freeBytes);
  }

  /** The first node has released its reserve, and its log holds the rows. */
  private List<Server> startCluster() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 100_000, true);
    NodeTuning defaults = cluster.tuning;
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.store(),
            RESERVE_BYTES / 2,
            RESERVE_BYTES * 3 / 2,
            defaults.chunkBytes(),
            defaults.scrubIntervalNanos(),
            defaults.writeMemoryBytes());
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
    limitFreeSpace(servers.getFirst(), 0);
    IntStream.range(0, 25).forEach(_ -> upsertBatch());
    cluster.runSeconds(20);
    return servers;
  }

  private void upsertBatch() {
    long[] ids = LongStream.range(nextId, nextId + 20).toArray();
    nextId += ids.length;
    float[] vectors = new float[ids.length * DIMENSION];
    IntStream.range(0, ids.length).forEach(row -> vectors[row * DIMENSION] = random.nextFloat());
    cluster.await(() -> client.upsert(ids, vectors, null));
  }
}
