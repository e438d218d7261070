package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node that returns after it has missed writes, and needs a snapshot of every group. */
final class CatchUpTest {
  private static final List<String> SEEDS = List.of("a", "b", "c");
  private static final int POINT_COUNT = 4000;
  private static final int CHUNK_BYTES = 256;
  private static final int SNAPSHOT_RETAINED_BYTES = 16384;
  private static final int ROUND_POINT_COUNT = 100;
  private static final int MAX_WRITE_ROUND_COUNT = 2000;

  /** Gives a node four fetch slots. */
  private static final int WRITE_MEMORY_BYTES = 4 * 16 * CHUNK_BYTES;

  private final ManualCluster cluster = new ManualCluster(Long.getLong("coppice.firstSeed", 1));
  private List<Server> servers;
  private int retainedBytes = 256;
  private int offerCount;
  private int releaseCount;
  private int maxDownloadCount;
  private int addedNodeChunkCount;
  private long linkIdleNanos;

  @Test
  void downloadsOfOneNodeAreLimited() {
    Server server = restartAfterWrites(12);
    addRule(type -> type.equals("ChunkReply") ? MILLISECONDS.toNanos(50) : 0);
    cluster.waitUntilRecovered(List.of(server));

    assertThat(offerCount).isGreaterThan(12);
    assertThat(maxDownloadCount).isBetween(2, 4);
  }

  @Test
  void noDownloadRestartsBehindASlowLink() {
    Server server = restartAfterWrites(12);
    addRule(type -> type.equals("ChunkReply") ? transmitChunk() : 0);
    cluster.waitUntilRecovered(List.of(server));

    // One snapshot of each ID shard, of the cell, and possibly of the directory.
    assertThat(offerCount).isBetween(13, 14);
  }

  @Test
  void downloadOutlastsASyncThatExceedsTheIdleTimeout() {
    Server server = restartAfterWrites(1);
    addRule(
        type -> {
          if (type.equals("SnapshotOffer")) {
            server.workers.stallLane(Lane.COPY, SECONDS.toNanos(12));
          }
          return 0;
        });
    cluster.waitUntilRecovered(List.of(server));

    assertThat(offerCount).isBetween(2, 3);
  }

  @Test
  void receiverWithAHungDiskLeavesSessionsToOthers() {
    Server hung = restartAfterWrites(32, NodeTuning.createDefault().writeMemoryBytes());
    addRule(
        type -> {
          if (type.equals("ChunkReply")) {
            hung.workers.stallLane(Lane.COPY, SECONDS.toNanos(200));
          }
          return 0;
        });
    cluster.runSeconds(5);
    assertThat(offerCount - releaseCount)
        .as("the sessions of both sources")
        .isGreaterThanOrEqualTo(16);

    Server added = cluster.start("d", SEEDS, new InMemoryDisk());
    cluster.network.addRule(
        (_, destination, type) -> {
          addedNodeChunkCount +=
              destination.equals(added.address) && type.equals("ChunkReply") ? 1 : 0;
          return 0;
        },
        HOURS.toNanos(1));
    cluster.runSeconds(90);

    assertThat(addedNodeChunkCount).isPositive();
  }

  @Test
  void nodeCatchesUpAlthoughTheWritesDuringACopyExceedTheRetainedLog() {
    retainedBytes = SNAPSHOT_RETAINED_BYTES; // A follower that keeps up then needs no snapshot.
    Server server = restartAfterWrites(1, NodeTuning.createDefault().writeMemoryBytes());
    addRule(type -> type.equals("ChunkReply") ? transmitChunk() : 0);
    ClientCore client = cluster.connect(SEEDS);

    for (int round = 0; round < MAX_WRITE_ROUND_COUNT && !server.node.isRecovered(); round++) {
      long firstId = (long) round * ROUND_POINT_COUNT % POINT_COUNT;
      long[] ids = LongStream.range(firstId, firstId + ROUND_POINT_COUNT).toArray();
      cluster.await(() -> client.upsert(ids, new float[ROUND_POINT_COUNT], null));
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }

    assertThat(server.node.isRecovered()).as("recovered during the writes").isTrue();
    // One of the ID shard, one of the cell, and possibly one of the directory.
    assertThat(server.node.getContext().counters().get(Counter.SNAPSHOTS_INSTALLED))
        .isBetween(2L, 3L);
    assertThat(server.node.getContext().counters().get(Counter.SPOOLED_ENTRIES_APPLIED))
        .isPositive();
    cluster.runSeconds(20);
    assertThat(servers.subList(0, 2))
        .allSatisfy(
            each ->
                assertThat(
                        each.disk.list().stream()
                            .filter(name -> name.startsWith("segment"))
                            .count())
                    .as("files after the spools have expired")
                    .isLessThan(50));
  }

  /** Returns the delay of a chunk on a link that carries 20 per second, in order. */
  private long transmitChunk() {
    long nowNanos = cluster.events.getNowNanos();
    linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + MILLISECONDS.toNanos(50);
    return linkIdleNanos - nowNanos;
  }

  /** Delays the messages to the returning node by type, and counts its downloads. */
  private void addRule(ToLongFunction<String> getDelayNanos) {
    cluster.network.addRule(
        (source, destination, type) -> {
          releaseCount += source.equals("c") && type.equals("SnapshotRelease") ? 1 : 0;
          offerCount += destination.equals("c") && type.equals("SnapshotOffer") ? 1 : 0;
          maxDownloadCount = Math.max(maxDownloadCount, offerCount - releaseCount);
          return destination.equals("c") ? getDelayNanos.applyAsLong(type) : 0;
        },
        HOURS.toNanos(1));
  }

  private Server restartAfterWrites(int shardCount) {
    return restartAfterWrites(shardCount, WRITE_MEMORY_BYTES);
  }

  private Server restartAfterWrites(int shardCount, long writeMemoryBytes) {
    NodeTuning defaults = NodeTuning.createDefault();
    cluster.settings = new ClusterSettings(1, shardCount, 2 * POINT_COUNT, true);
    cluster.tuning = createTuning(defaults, defaults.writeMemoryBytes());
    servers = cluster.foundCluster(SEEDS, SEEDS.size());
    Server absent = servers.getLast();
    absent.kill();
    ClientCore client = cluster.connect(SEEDS);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT];
    for (int index = 0; index < POINT_COUNT; index++) {
      vectors[index] = index;
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(10);
    cluster.tuning = createTuning(defaults, writeMemoryBytes);
    return cluster.start(absent.address, SEEDS, absent.disk.copy());
  }

  private NodeTuning createTuning(NodeTuning defaults, long writeMemoryBytes) {
    return new NodeTuning(
        defaults.raft().withByteLimits(1024, 4096, retainedBytes, SNAPSHOT_RETAINED_BYTES),
        new StoreOptions(32, 4096),
        defaults.walFileBytes(),
        defaults.minWalBytes(),
        CHUNK_BYTES,
        defaults.scrubIntervalNanos(),
        writeMemoryBytes);
  }
}
