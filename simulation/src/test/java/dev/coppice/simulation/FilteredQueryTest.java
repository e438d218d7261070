package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Field;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Payloads;
import dev.coppice.payload.RandomFilters;
import dev.coppice.payload.RandomFilters.Case;
import dev.coppice.payload.RandomFilters.Payload;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filtered searches and their pages on a whole cluster. */
final class FilteredQueryTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1");
  private static final int MAX_CELL_SIZE = 150;
  private static final int ID_COUNT = 2500;

  /** Few distinct values, so that most distances tie, within cells and between them. */
  private static final int VALUE_BOUND = 200;

  private record Point(long id, int value, Payload payload) {}

  private final ManualCluster cluster = new ManualCluster(1);
  private final Map<Long, Point> pointsById = new HashMap<>();
  private List<Server> servers;
  private ClientCore client;
  private SplittableRandom random;
  private RandomFilters generator;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void pagesEqualTheOracleThroughFlushesSplitsAndRestarts(long seed) {
    startCluster(seed);
    upsertPoints(100);
    // A second client has connected before the fields existed, and the rows are older too.
    ClientCore declarer = cluster.connect(ADDRESSES);
    for (Field field : RandomFilters.FIELDS.list()) {
      cluster.await(() -> declarer.changeCatalog(new DeclareField("default", field)));
    }
    checkSearches("in buffers", () -> {});
    upsertPoints(ID_COUNT);
    checkSearches("during splits", () -> cluster.runSeconds(1));
    cluster.runSeconds(60);
    assertThat(
            search(Query.create(new float[1], 1).withFilter(Filter.anyOf())).stats().cellsVisited())
        .isGreaterThan(10);
    checkSearches("after splits", () -> {});
    upsertPoints(200);
    servers.forEach(Server::kill);
    servers.replaceAll(
        server -> cluster.start(server.address, ADDRESSES.subList(0, 3), server.disk));
    cluster.waitUntilRecovered(servers);
    checkSearches("after a restart", () -> {});
  }

  @Test
  void selectiveQueryDoesNotFollowPointsThatFailItsFilter() {
    startCluster(3);
    upsertPoints(600);
    cluster.runSeconds(60);
    cluster.network.addRule(
        (_, _, type) -> type.equals("ScanReply") ? MILLISECONDS.toNanos(100) : 0,
        SECONDS.toNanos(60));
    var result =
        cluster.startRequest(
            () -> client.search(Query.create(new float[1], 5).withFilter(Filter.hasId(-1))));
    while (!result.isDone()) {
      upsertPoints(20);
    }
    assertThat(result.join().neighbors()).isEmpty();
    assertThat(servers)
        .allMatch(
            server -> server.node.getContext().counters().get(Counter.DEPARTURES_FOLLOWED) == 0);
  }

  private void startCluster(long seed) {
    random = new SplittableRandom(seed);
    generator = new RandomFilters(random, LongStream.range(0, ID_COUNT).boxed().toList());
    cluster.settings = new ClusterSettings(1, 2, MAX_CELL_SIZE, true);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
    client = cluster.connect(ADDRESSES);
  }

  private void upsertPoints(int count) {
    long[] ids =
        random.longs(0, Math.max(count, pointsById.size())).distinct().limit(count).toArray();
    float[] vectors = new float[count];
    var payloads = new ArrayList<byte[]>();
    for (int row = 0; row < count; row++) {
      var point = new Point(ids[row], random.nextInt(VALUE_BOUND), generator.createPayload());
      pointsById.put(point.id(), point);
      vectors[row] = point.value();
      payloads.add(point.payload().toBytes());
    }
    cluster.await(
        () -> client.upsert(new PointBatch(ids, vectors, payloads), null, WriteCaller.WAITING));
  }

  private void checkSearches(String state, Runnable betweenPages) {
    for (int round = 0; round < 20; round++) {
      Case filter = generator.createFilter();
      int center = random.nextInt(VALUE_BOUND);
      int maxDistance = random.nextBoolean() ? VALUE_BOUND : random.nextInt(30);
      List<Point> expected =
          pointsById.values().stream()
              .filter(
                  point ->
                      Math.abs(point.value() - center) <= maxDistance
                          && filter.oracle().test(point.id(), point.payload()))
              .sorted(
                  Comparator.<Point>comparingInt(point -> Math.abs(point.value() - center))
                      .thenComparingLong(Point::id))
              .toList();
      int k = random.nextInt(1, 2 << random.nextInt(8));
      Query query =
          Query.create(new float[] {center}, k)
              .withMaxDistance(maxDistance)
              .withFilter(filter.toFilter())
              .withPayload();
      for (int start = 0;
          start < 3 * k && (start == 0 || query.options().cursor() != null);
          start += k) {
        SearchResult result = search(query);
        List<Point> page = expected.stream().skip(start).limit(k).toList();
        assertThat(result.neighbors())
            .extracting(Neighbor::id)
            .as("%s, filter=%s", state, filter.json())
            .isEqualTo(page.stream().map(Point::id).toList());
        assertThat(result.payloads())
            .isEqualTo(
                page.stream().map(point -> Payloads.toJson(point.payload().toBytes())).toList());
        assertThat(result.nextCursor() != null)
            .isEqualTo(result.hasMore())
            .isEqualTo(expected.size() > start + k);
        query = query.withCursor(result.nextCursor());
        betweenPages.run();
      }
    }
  }

  private SearchResult search(Query query) {
    return cluster.await(() -> client.search(query));
  }
}
