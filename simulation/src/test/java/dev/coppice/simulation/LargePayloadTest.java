package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.Projection;
import dev.coppice.server.message.RecoveryCall.FindRows;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.runtime.NodeContext.Caches;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Payloads of tens of kilobytes count in the limits of cells, searches and repairs. */
final class LargePayloadTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int MAX_CELL_SIZE = 1000;
  private static final int POINT_COUNT = 200;

  /** The lower ids have small payloads, so that their cells predict too little memory. */
  private static final int FIRST_LARGE_ID = 100;

  private static final int LARGE_BYTES = 60_000;

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;
  private ClientCore client;

  @Test
  void cellsSplitByThePayloadsOfTheirPoints() {
    startCluster(1);
    cluster.runSeconds(60);

    // 6 MB count as 2,930 points.
    assertThat(cluster.await(() -> client.search(createQuery(POINT_COUNT))).stats().cellsVisited())
        .isBetween(3, 12);
  }

  @Test
  void searchesRaiseTheirLimitAndReleaseIt() {
    startCluster(1);
    cluster.runSeconds(60);
    List<CompletableFuture<SearchResult>> results =
        IntStream.range(0, 12)
            .mapToObj(
                _ -> cluster.startRequest(() -> client.search(createQuery(160).withPayload())))
            .toList();
    cluster.waitUntil(() -> results.stream().allMatch(CompletableFuture::isDone));

    List<String> expected =
        LongStream.range(0, 160).mapToObj(LargePayloadTest::createPayload).toList();
    results.forEach(result -> assertThat(result.join().payloads().equals(expected)).isTrue());
    cluster.runSeconds(1);
    for (Server server : servers) {
      Caches caches = server.node.getContext().caches();
      assertThat(caches.queryPayloads().getUsedBytes()).isZero();
      assertThat(caches.scanPayloads().getUsedBytes()).isZero();
    }
  }

  @Test
  void lookupsReserveTheirPredictedSizeOnceAndStopAtARefusal() {
    startCluster(16);
    var reservations = new ArrayList<Long>();
    var caller =
        new LookupCaller() {
          @Override
          public void reserveMemory(long byteCount) {
            reservations.add(byteCount);
            throw new CoppiceException(ErrorCode.OVERLOADED, "no memory");
          }
        };
    long[] ids = LongStream.range(FIRST_LARGE_ID, POINT_COUNT).toArray();

    assertThatThrownBy(() -> cluster.await(() -> client.getPoints(ids, Projection.ALL, caller)))
        .hasMessageContaining("no memory");
    assertThatThrownBy(
            () -> cluster.await(() -> client.scrollPoints(Scroll.create(null, 1000), caller)))
        .hasMessageContaining("no memory");

    assertThat(reservations).hasSize(2);
    assertThat(reservations.getFirst()).isGreaterThan((long) ids.length * LARGE_BYTES);
  }

  @Test
  void lookupOfARepairEndsWhenPayloadsFillItsReply() {
    startCluster(1);
    long[] ids = LongStream.range(FIRST_LARGE_ID, POINT_COUNT).toArray();
    var request = new RecoveryRequest(Ids.getShardGroupId(0), 0, new FindRows(0, ids));

    Message reply = cluster.await(() -> cluster.call(ADDRESSES.getFirst(), request));

    var found = (FoundRows) ((RecoveryReply) reply).result();
    assertThat(found.rows()).hasSize(Math.ceilDiv(cluster.tuning.chunkBytes(), LARGE_BYTES));
    assertThat(found.omittedIdCount()).isEqualTo(ids.length - found.rows().size());
  }

  private void startCluster(int shardCount) {
    cluster.settings = new ClusterSettings(1, shardCount, MAX_CELL_SIZE, true);
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
    for (long id = 0; id < POINT_COUNT; id++) {
      var point =
          PointBatch.create(new long[] {id}, new float[] {(float) id}, List.of(createPayload(id)));
      cluster.await(() -> client.upsert(point, null, WriteCaller.WAITING));
    }
  }

  private static String createPayload(long id) {
    return "{\"id\":"
        + id
        + ",\"text\":\""
        + "x".repeat(id < FIRST_LARGE_ID ? 1 : LARGE_BYTES)
        + "\"}";
  }

  private static Query createQuery(int k) {
    return Query.create(new float[1], k);
  }
}
