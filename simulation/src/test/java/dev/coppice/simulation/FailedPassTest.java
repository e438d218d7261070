package dev.coppice.simulation;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.geometry.NeighborPosition;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One scan of a pass reads a damaged row, after another has found its neighbors. */
final class FailedPassTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c");
  private static final int POINT_COUNT = 900;
  private static final float DAMAGED_VALUE = 800.25f;

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void profiledSearchOmitsAPointWhoseDeleteTheDamagedReplicaHasMissed() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    float[] vectors = new float[POINT_COUNT];
    for (int id = 0; id < POINT_COUNT; id++) {
      vectors[id] = id + 0.25f;
    }
    cluster.await(() -> client.upsert(LongStream.range(0, POINT_COUNT).toArray(), vectors, null));
    cluster.runSeconds(20);
    List<Server> leaders =
        List.of(
            ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL),
            ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0)));
    Server follower =
        servers.stream().filter(server -> !leaders.contains(server)).findFirst().orElseThrow();
    Rpc rpc = cluster.createClientRpc();
    cluster.await(() -> search(rpc, follower, 0, /* isProfiled= */ false));
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(follower.address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        SECONDS.toNanos(1));
    cluster.await(() -> client.delete(new long[] {0}, null));
    assertThat(damageVector(follower)).isPositive();

    follower.process.pauseThread(MILLISECONDS.toNanos(50));
    CompletableFuture<Message> reply = search(rpc, follower, 0, /* isProfiled= */ true);
    var _ = search(rpc, follower, DAMAGED_VALUE, /* isProfiled= */ false);

    assertThat(((SearchReply) cluster.await(() -> reply)).ids()).containsExactly(1);
  }

  private CompletableFuture<Message> search(
      Rpc rpc, Server server, float value, boolean isProfiled) {
    var options = new SearchOptions(null, NeighborPosition.START, null, isProfiled, 0, 0);
    return cluster.call(
        rpc,
        server.address,
        new SearchRequest(
            new float[] {value},
            1,
            false,
            5000,
            false,
            1,
            false,
            Double.POSITIVE_INFINITY,
            0,
            false,
            0,
            false,
            options,
            0));
  }

  /** Returns the number of damaged copies of {@link #DAMAGED_VALUE}. */
  private static int damageVector(Server server) {
    int count = 0;
    for (String name : server.disk.list()) {
      if (name.endsWith(".seg")) {
        try (var mapping = server.disk.map(name)) {
          MemorySegment bytes = mapping.getContents();
          for (int offset = 0; offset < bytes.byteSize(); offset += Float.BYTES) {
            if (bytes.get(JAVA_FLOAT_UNALIGNED, offset) == DAMAGED_VALUE) {
              server.disk.corruptByte(name, offset);
              count++;
            }
          }
        }
      }
    }
    return count;
  }
}
