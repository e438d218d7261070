package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One of nine nodes is lost permanently. */
final class LostNodeTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 9).mapToObj(index -> "node" + index + ":1").toList();
  private static final int POINT_COUNT = 4000;
  private static final long CHUNK_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final ManualCluster cluster = new ManualCluster(Long.getLong("coppice.firstSeed", 1));
  private final Set<String> sources = new HashSet<>();
  private final Set<String> destinations = new HashSet<>();

  @Test
  void itsReplicasAreCopiedBetweenManyNodesAtOnce() {
    List<Server> servers = foundClusterWithSegments();
    Server lost = servers.getLast();
    long lostId = lost.getNodeId();
    cluster.network.addRule(
        (source, destination, type) -> {
          if (!type.equals("ChunkReply")) {
            return 0;
          }
          sources.add(source);
          destinations.add(destination);
          return CHUNK_DELAY_NANOS;
        },
        HOURS.toNanos(1));

    lost.kill();
    cluster.waitUntil(() -> !sources.isEmpty());
    cluster.events.runFor(CHUNK_DELAY_NANOS);

    assertThat(sources).as("before the first copy has ended").hasSizeGreaterThanOrEqualTo(4);
    assertThat(destinations).hasSizeGreaterThanOrEqualTo(4);
    cluster.waitUntil(
        () ->
            servers.getFirst().node.getContext().map().getActivePlacements().stream()
                .noneMatch(placement -> placement.hasNode(lostId)));
  }

  private List<Server> foundClusterWithSegments() {
    NodeTuning defaults = NodeTuning.createDefault();
    cluster.settings = new ClusterSettings(1, /* shardCount= */ 32, 2 * POINT_COUNT, true);
    cluster.tuning =
        new NodeTuning(
            defaults.raft(),
            new StoreOptions(32, 4096),
            defaults.walFileBytes(),
            defaults.minWalBytes(),
            defaults.chunkBytes(),
            defaults.scrubIntervalNanos(),
            defaults.writeMemoryBytes());
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    cluster.await(() -> client.upsert(ids, new float[POINT_COUNT], null));
    cluster.runSeconds(30);
    return servers;
  }
}
