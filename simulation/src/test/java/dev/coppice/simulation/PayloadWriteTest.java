package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Projection;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Payload updates, deletes by filter and lookups, at the moments at which they could go wrong. */
final class PayloadWriteTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final Filter FIRST_JOB = Filter.equalTo("job", 1);

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;

  /** The network knows it as client0. */
  private ClientCore first;

  private ClientCore second;

  @Test
  void anUpsertThatChangesOnlyThePayloadReachesTheCell() {
    startCluster(1);
    for (String payload : List.of("{\"job\":1}", "{\"job\":2}", "", "{\"job\":3}")) {
      upsert(first, payload, 7);
      String expected = payload.isEmpty() ? "{}" : payload;
      assertThat(getPayloads(7)).containsExactly(expected);
      assertThat(
              cluster
                  .await(() -> second.search(Query.create(new float[1], 2).withPayload()))
                  .payloads())
          .containsExactly(expected);
    }
  }

  @Test
  void concurrentUpdatesOfOneIdKeepEveryKey() {
    startCluster(1);
    upsert(first, "{\"job\":1}", 7);
    cluster.await(
        () ->
            CompletableFuture.allOf(
                IntStream.range(0, 20)
                    .mapToObj(
                        index ->
                            startUpdate(
                                index % 2 == 0 ? first : second,
                                "{\"k" + index + "\":null}",
                                null,
                                7))
                    .toArray(CompletableFuture<?>[]::new)));
    assertThat(getPayloads(7).getFirst().split(",", -1)).hasSize(21);
  }

  @Test
  void aRepeatedUpdateHasItsFirstOutcomeAfterAFullRestart() {
    startCluster(1);
    upsert(first, "{\"job\":1}", 7);
    var identity = new WriteIdentity("caller", 1);
    assertThat(cluster.await(() -> startUpdate(first, "{\"job\":2}", identity, 7, 8)))
        .containsExactly(8);
    upsert(second, "{\"job\":3}", 7, 8);
    restartNodes();

    assertThat(cluster.await(() -> startUpdate(first, "{\"job\":2}", identity, 7, 8)))
        .containsExactly(8);
    assertThat(getPayloads(7, 8)).containsOnly("{\"job\":3}");
    assertThatThrownBy(() -> cluster.await(() -> startUpdate(first, "{\"job\":4}", identity, 7, 8)))
        .hasMessageContaining("for a different write");
  }

  @Test
  void theShardRefusesAWrongTypeAndAMergedPayloadAboveTheLimit() {
    startCluster(1);
    assertThatThrownBy(() -> upsert(first, "{\"job\":\"one\"}", 7, 8))
        .hasMessageContainingAll("2 ids were refused", "job");
    assertThat(getPayloads(7, 8)).isEmpty();

    String text = "x".repeat(40_000);
    upsert(first, "{\"a\":\"" + text + "\"}", 7);
    upsert(first, "", 8);
    assertThatThrownBy(
            () -> cluster.await(() -> startUpdate(first, "{\"b\":\"" + text + "\"}", null, 7, 8)))
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> {
              assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
              assertThat(failure.getRefusedIds()).containsExactly(7);
            });
    assertThat(getPayloads(7, 8))
        .containsExactly("{\"a\":\"" + text + "\"}", "{\"b\":\"" + text + "\"}");
  }

  @Test
  void aDeleteChecksEachPointAgainWhenItArrives() {
    startCluster(4);
    upsert(first, "{\"job\":1}", LongStream.range(0, 100).toArray());
    delayWritesOfFirstClient(1, 1);
    CompletableFuture<Long> delete =
        CompletableFuture.completedFuture(first)
            .thenComposeAsync(PayloadWriteTest::startDelete, cluster.clientProcess);
    cluster.events.runFor(SECONDS.toNanos(1) / 4);
    upsert(second, "{\"job\":2}", LongStream.range(0, 30).toArray());
    assertThat(delete).isNotDone();

    assertThat(cluster.await(() -> delete)).isEqualTo(70);
    assertThat(scrollIds(null, 1000)).isEqualTo(LongStream.range(0, 30).boxed().toList());
  }

  @Test
  void writesThatArriveAfterTheirCallHasEndedChangeNoLaterPoint() {
    startCluster(4);
    long[] ids = LongStream.range(0, 100).toArray();
    upsert(first, "{\"job\":1}", ids);
    delayWritesOfFirstClient(100, 62);
    assertThatThrownBy(() -> cluster.await(() -> startDelete(first)))
        .hasMessageContaining("safe to repeat");
    assertThatThrownBy(() -> cluster.await(() -> startUpdate(first, "{\"late\":true}", null, ids)))
        .hasMessageContaining("100 have an unknown outcome");
    upsert(second, "{\"job\":1}", ids);
    cluster.runSeconds(120);

    assertThat(getPayloads(ids)).hasSize(100).containsOnly("{\"job\":1}");
    restartNodes();
    assertThat(cluster.await(() -> startDelete(second))).isEqualTo(100);
  }

  /** Small chunks make every request end early, so that the client must continue each. */
  @Test
  void lookupsMatchAModelWhateverThePageSize() {
    cluster.limitWriteMemory(64 << 20);
    startCluster(5);
    var random = new SplittableRandom(1);
    var jobsById = new TreeMap<Long, Integer>(Long::compareUnsigned);
    for (int round = 0; round < 6; round++) {
      long[] ids =
          LongStream.concat(LongStream.of(0, -1, Long.MIN_VALUE), random.longs(900, -3000, 3000))
              .toArray();
      int job = round % 3;
      upsert(
          first,
          "{\"job\":%d,\"text\":\"%s\"}".formatted(job, "x".repeat(random.nextInt(400))),
          ids);
      Arrays.stream(ids).forEach(id -> jobsById.put(id, job));
      long[] deletedIds = random.longs(200, -3000, 3000).toArray();
      cluster.await(() -> first.delete(deletedIds, null));
      Arrays.stream(deletedIds).forEach(jobsById::remove);
      cluster.runSeconds(round);

      List<Long> expectedIds =
          jobsById.keySet().stream().filter(id -> jobsById.get(id) == 1).toList();
      assertThat(scrollIds(FIRST_JOB, 1 + random.nextInt(300))).isEqualTo(expectedIds);
      assertThat(cluster.await(() -> second.countPoints(FIRST_JOB, LookupCaller.WAITING)))
          .isEqualTo(expectedIds.size());
      assertThat(cluster.await(() -> second.countPoints(null, LookupCaller.WAITING)))
          .isEqualTo(jobsById.size());
      assertThat(
              cluster
                  .await(() -> second.getPoints(ids, Projection.ALL, LookupCaller.WAITING))
                  .ids())
          .isEqualTo(Arrays.stream(ids).distinct().filter(jobsById::containsKey).toArray());
    }
    assertThat(scrollIds(null, jobsById.size())).containsExactlyElementsOf(jobsById.keySet());
    assertThat(cluster.await(() -> startDelete(first)))
        .isEqualTo(Collections.frequency(jobsById.values(), 1));
    assertThat(scrollIds(FIRST_JOB, 1)).isEmpty();
  }

  @Test
  void theLargestPayloadsPassSplitsWithLittleWriteMemory() {
    cluster.limitWriteMemory(2 << 20);
    cluster.settings = new ClusterSettings(1, 2, 100, true);
    servers = cluster.foundCluster(ADDRESSES, 3);
    second = cluster.connect(ADDRESSES);
    String payload = "{\"a\":\"" + "x".repeat(65_528) + "\"}";
    for (int start = 0; start < 300; start += 10) {
      upsert(second, payload, LongStream.range(start, start + 10).toArray());
    }
    cluster.waitUntil(
        () -> servers.getFirst().node.getContext().map().getTree(0).getNodeCount() > 4);
    cluster.runSeconds(10);

    assertThat(
            cluster
                .await(() -> second.search(Query.create(new float[1], 400).withPayload()))
                .payloads())
        .hasSize(300)
        .containsOnly(payload);
    assertThat(scrollIds(null, 1000)).hasSize(300);
  }

  @Test
  void searchesForLargePayloadsAreAcceptedByTheirSize() {
    servers = cluster.foundCluster(ADDRESSES, 3);
    second = cluster.connect(ADDRESSES);
    // One client has only two credits per node.
    List<ClientCore> clients = Stream.generate(() -> cluster.connect(ADDRESSES)).limit(6).toList();
    String payload = "{\"a\":\"" + "x".repeat(65_528) + "\"}";
    upsert(second, payload, LongStream.range(0, 4).toArray());
    // Each may return 500 payloads of 64 KiB, so no node has the memory for more than two at once.
    Query query = Query.create(new float[1], 500).withPayload();
    List<CompletableFuture<SearchResult>> searches =
        cluster.await(
            () ->
                CompletableFuture.completedFuture(
                    IntStream.range(0, 12)
                        .mapToObj(index -> clients.get(index % clients.size()).search(query))
                        .toList()));
    cluster.waitUntil(() -> searches.stream().allMatch(CompletableFuture::isDone));

    assertThat(searches).allSatisfy(search -> assertThat(search.join().payloads()).hasSize(4));
    assertThat(servers)
        .anyMatch(server -> server.node.getContext().counters().get(Counter.QUERIES_SHED) > 0);
  }

  private void startCluster(int shardCount) {
    cluster.settings = ManualCluster.createSettings(shardCount);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
    first = cluster.connect(ADDRESSES);
    second = cluster.connect(ADDRESSES);
    cluster.await(
        () ->
            first.changeCatalog(new DeclareField("default", new Field("job", FieldType.INTEGER))));
  }

  private void restartNodes() {
    servers.forEach(Server::kill);
    servers.replaceAll(server -> cluster.start(server.address, ADDRESSES, server.disk));
    cluster.waitUntilRecovered(servers);
  }

  private void delayWritesOfFirstClient(int delaySeconds, int durationSeconds) {
    cluster.network.addRule(
        (source, _, type) ->
            source.equals("client0") && type.contains("Write") ? SECONDS.toNanos(delaySeconds) : 0,
        SECONDS.toNanos(durationSeconds));
  }

  /** Each vector is its id. */
  private void upsert(ClientCore client, String payload, long... ids) {
    float[] vectors = new float[ids.length];
    IntStream.range(0, ids.length).forEach(row -> vectors[row] = (int) ids[row]);
    PointBatch points = PointBatch.create(ids, vectors, Collections.nCopies(ids.length, payload));
    cluster.await(() -> client.upsert(points, null, WriteCaller.WAITING));
  }

  /** Yields the missing ids. */
  private static CompletableFuture<long[]> startUpdate(
      ClientCore client, String payload, WriteIdentity identity, long... ids) {
    var missingIds = new LongOpenHashSet();
    PointBatch updates =
        PointBatch.create(ids, new float[0], Collections.nCopies(ids.length, payload));
    return client
        .updatePayloads(updates, identity, WriteCaller.WAITING, missingIds)
        .thenApply(_ -> missingIds.toLongArray());
  }

  private static CompletableFuture<Long> startDelete(ClientCore client) {
    return client.delete(FIRST_JOB, WriteCaller.WAITING, _ -> {});
  }

  private List<String> getPayloads(long... ids) {
    PointBatch points =
        cluster.await(() -> second.getPoints(ids, Projection.PAYLOADS, LookupCaller.WAITING));
    return IntStream.range(0, points.ids().length).mapToObj(points::getPayloadJson).toList();
  }

  private List<Long> scrollIds(Filter filter, int limit) {
    var ids = new ArrayList<Long>();
    String cursor = null;
    do {
      Scroll scroll = Scroll.create(filter, limit).withCursor(cursor);
      PointPage page = cluster.await(() -> second.scrollPoints(scroll, LookupCaller.WAITING));
      assertThat(page.points().ids()).hasSizeBetween(cursor == null ? 0 : 1, limit);
      Arrays.stream(page.points().ids()).forEach(ids::add);
      cursor = page.nextCursor();
    } while (cursor != null);
    return ids;
  }
}
