package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The intents of a delete, which are far larger than its request. */
final class IntentMemoryTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final long WRITE_MEMORY_BYTES = 128 << 10;
  private static final int POINT_COUNT = 2000;

  private final ManualCluster cluster = new ManualCluster(1);
  private final long[] ids = LongStream.range(0, POINT_COUNT).toArray();
  private long maxIntentBytes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeDeleteStaysWithinTheWriteMemoryAndSucceeds(boolean hasChurn) {
    if (hasChurn) {
      cluster.plannerOptions =
          PlannerOptions.createAccelerated().withChurnInterval(MILLISECONDS.toNanos(200));
    }
    // With few cells, their windows would limit the intents before the memory does.
    cluster.settings = new ClusterSettings(1, 1, 30, true);
    cluster.limitWriteMemory(WRITE_MEMORY_BYTES);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    var vectors = new float[POINT_COUNT];
    for (int row = 0; row < POINT_COUNT; row++) {
      vectors[row] = row;
    }
    cluster.await(() -> gateway.client.upsert(ids, vectors, null));
    // Without churn, the splits and the moves of leadership end.
    cluster.runSeconds(hasChurn ? 10 : 300);

    // The probe before the first intent is answered with the same type, and must pass.
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("CellWriteReply") && maxIntentBytes > 0 ? SECONDS.toNanos(1) : 0,
        SECONDS.toNanos(1));

    // A Java client would send it in parts, because the tiny table of recent writes drops some.
    CompletableFuture<Integer> delete = gateway.writeWithRedirects(ids, new float[0]);
    cluster.waitUntil(
        () -> {
          for (Server server : servers) {
            ReplicaFinder.findReplica(server, SHARD_ID)
                .map(replica -> replica.getMachine().getIntentBytes())
                .ifPresent(intentBytes -> maxIntentBytes = Math.max(maxIntentBytes, intentBytes));
          }
          return delete.isDone();
        });

    assertThat(delete).isCompleted();
    assertThat(maxIntentBytes).isBetween(WRITE_MEMORY_BYTES / 2, WRITE_MEMORY_BYTES * 3 / 2);
  }
}
