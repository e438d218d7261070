package dev.coppice.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.geometry.NeighborPosition;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scan of a pass reads a damaged row, after another has found its neighbors. */
final class FailedPassTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c");
  private static final int POINT_COUNT = 900;
  private static final float DAMAGED_VALUE = 800.25f;

  private final ManualCluster cluster = new ManualCluster(1);

  /**
   * A damaged vector ends a pass after its profiled scans, and a payload after any earlier scan.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchOmitsAPointWhoseDeleteTheDamagedReplicaHasMissed(boolean isPayloadDamaged) {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    float[] vectors = new float[POINT_COUNT];
    for (int id = 0; id < POINT_COUNT; id++) {
      vectors[id] = id + 0.25f;
    }
    List<String> payloads =
        LongStream.range(0, POINT_COUNT).mapToObj("{\"name\":\"point%d\"}"::formatted).toList();
    PointBatch points =
        PointBatch.create(LongStream.range(0, POINT_COUNT).toArray(), vectors, payloads);
    cluster.await(() -> client.upsert(points, null, WriteCaller.WAITING));
    cluster.runSeconds(20);
    List<Server> leaders =
        List.of(
            ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL),
            ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0)));
    Server follower =
        servers.stream().filter(server -> !leaders.contains(server)).findFirst().orElseThrow();
    Rpc rpc = cluster.createClientRpc();
    cluster.await(() -> search(rpc, follower, 0, SearchOptions.NONE));
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(follower.address) && type.equals("RaftBatch") ? Rule.DROP : 0,
        SECONDS.toNanos(1));
    cluster.await(() -> client.delete(new long[] {0}, null));
    byte[] vector =
        ByteBuffer.allocate(Float.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putFloat(DAMAGED_VALUE)
            .array();
    assertThat(
            damageSegments(
                follower, isPayloadDamaged ? "point800" : new String(vector, ISO_8859_1)))
        .isPositive();

    follower.process.pauseThread(MILLISECONDS.toNanos(50));
    CompletableFuture<Message> reply =
        search(rpc, follower, 0, createOptions(null, /* isProfiled= */ !isPayloadDamaged));
    cluster.events.runFor(MILLISECONDS.toNanos(20));
    var _ =
        search(
            rpc,
            follower,
            DAMAGED_VALUE,
            createOptions(PayloadSelection.ALL, /* isProfiled= */ false));

    assertThat(((SearchReply) cluster.await(() -> reply)).ids()).containsExactly(1);
  }

  private static SearchOptions createOptions(PayloadSelection selection, boolean isProfiled) {
    return new SearchOptions(null, NeighborPosition.START, selection, isProfiled, 0, 0);
  }

  private CompletableFuture<Message> search(
      Rpc rpc, Server server, float value, SearchOptions options) {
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

  /** Damages {@code pattern}, whose characters are bytes, and returns in how many files. */
  private static int damageSegments(Server server, String pattern) {
    int fileCount = 0;
    for (String name : server.disk.list()) {
      int offset =
          name.endsWith(".seg")
              ? new String(server.disk.read(name), ISO_8859_1).indexOf(pattern)
              : -1;
      if (offset >= 0) {
        server.disk.corruptByte(name, offset);
        fileCount++;
      }
    }
    return fileCount;
  }
}
