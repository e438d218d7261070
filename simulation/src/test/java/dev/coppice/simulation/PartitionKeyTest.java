package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.geometry.Distance;
import dev.coppice.payload.ConditionEvaluator;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Location;
import dev.coppice.payload.Payloads;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.ManualCluster.Server;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the searches of a collection with a partition key to brute force. */
final class PartitionKeyTest {
  private static final int DIMENSION = 3;
  private static final int POINT_COUNT = 600;
  private static final int KEY_COUNT = 40;

  /** The ids below this one only move between the keys 1 to 3. */
  private static final int MOVING_POINT_COUNT = 12;

  private record Point(float[] vector, byte[] payload) {}

  private final Map<Long, Point> pointsById = new TreeMap<>();
  private ManualCluster cluster;
  private RandomGenerator random;
  private List<String> addresses;
  private List<Server> servers;
  private ClientCore client;
  private Field key;

  static Stream<Arguments> listCases() {
    List<FieldType> types = List.of(FieldType.GEO, FieldType.KEYWORD, FieldType.INTEGER);
    return IntStream.range(0, Integer.getInteger("coppice.seedCount", 3))
        .mapToObj(seed -> Arguments.of(seed, types.get(seed % types.size())));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void searchesAreExactWhileKeysChangeAndCellsSplitAndMerge(long seed, FieldType type) {
    startCluster(seed, type, 5);

    for (int round = 0; round < 12; round++) {
      if (round % 4 == 3) {
        cluster.waitUntilRecovered(servers);
        int index = random.nextInt(servers.size());
        Server server = servers.get(index);
        server.kill();
        servers.set(index, cluster.start(server.address, addresses, server.disk));
      }
      writePoints(random.longs(30, MOVING_POINT_COUNT, POINT_COUNT).distinct().toArray());
      long deletedId = random.nextLong(MOVING_POINT_COUNT, POINT_COUNT);
      cluster.await(() -> client.delete(new long[] {deletedId}, null));
      pointsById.remove(deletedId);
      checkSearchesDuringMoves();
      checkSearches(10);
      cluster.runSeconds(1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GEO", "KEYWORD"})
  void searchForOneKeyReadsFewCells(FieldType type) {
    startCluster(1, type, 3);

    int[] cellCounts =
        IntStream.range(4, KEY_COUNT)
            .map(index -> search(createVector(), 50, matchKey(index)).stats().cellsVisited())
            .sorted()
            .toArray();

    assertThat(search(createVector(), 1, null).stats().cellsVisited()).isGreaterThan(15);
    assertThat(cellCounts[cellCounts.length / 2]).isLessThanOrEqualTo(2);
  }

  @Test
  void repairRebuildsCellsAndShardsByKey() {
    startCluster(2, FieldType.GEO, 3);

    for (LongPredicate isLost :
        List.<LongPredicate>of(
            id -> Ids.isCell(id) && id % 2 == 0, id -> !Ids.isCell(id), _ -> true)) {
      ClusterMap map = servers.getFirst().node.getContext().map();
      long[] lostIds =
          map.getActivePlacements().stream()
              .mapToLong(Placement::groupId)
              .filter(map.getCollections().resolveName("c").spec()::hasGroup)
              .filter(isLost)
              .toArray();
      cluster.haltGroups(addresses, lostIds);
      var options =
          new RecoveryOptions(false, /* trustsDisks= */ false, /* acceptsDataLoss= */ true);
      RecoveryReport report = cluster.await(() -> client.recoverGroups(options, _ -> {}));
      assertThat(report.state()).as(report.error()).isEqualTo(RecoveryReport.State.SUCCEEDED);
      cluster.waitForReadOnlyPeriod();

      checkSearches(20);
      writePoints(LongStream.range(100, 200).toArray());
      assertThat(search(createVector(), POINT_COUNT + 1, null).neighbors()).hasSize(POINT_COUNT);
      checkSearches(20);
    }
  }

  @Test
  void arrayInTheKeyIsRefused() {
    startCluster(1, FieldType.INTEGER, 3);

    for (String json : List.of("{\"key\": [1]}", "{\"key\": []}")) {
      List<byte[]> payloads = List.of(Payloads.normalize(json));
      var point = new PointBatch(new long[] {1}, createVector(), payloads);
      var update = new PointBatch(new long[] {1}, new float[0], payloads);
      assertThatThrownBy(() -> cluster.await(() -> client.upsert(point, null, WriteCaller.WAITING)))
          .hasMessageContaining("partition_key");
      assertThatThrownBy(() -> cluster.await(() -> updatePayloads(update)))
          .hasMessageContaining("partition_key");
    }
  }

  private void startCluster(long seed, FieldType type, int nodeCount) {
    cluster = new ManualCluster(seed, /* isMultiCore= */ seed % 2 == 0);
    random = cluster.events.getRandom();
    cluster.settings = new ClusterSettings(1, 2, 40, true);
    cluster.plannerOptions =
        PlannerOptions.createAccelerated()
            .withChurnInterval(nodeCount > 3 ? MILLISECONDS.toNanos(200) : 0);
    addresses = IntStream.range(0, nodeCount).mapToObj("a%d:1"::formatted).toList();
    servers = new ArrayList<>(cluster.foundCluster(addresses, nodeCount));
    key = new Field("key", type);
    CollectionOptions options =
        CollectionOptions.create(DIMENSION).withFields(Fields.of(key)).withPartitionKey(key.key());
    client = cluster.connect(addresses).getCollection("c");
    cluster.await(() -> client.changeCatalog(new CreateCollection("c", options)));
    writePoints(LongStream.range(0, POINT_COUNT).toArray());
    cluster.runSeconds(8);
  }

  /** A sixth of the points lack the key, and as many share one, so those split by their vectors. */
  private void writePoints(long[] ids) {
    var batch = new PointBatch(ids, new float[ids.length * DIMENSION], new ArrayList<>());
    for (int row = 0; row < ids.length; row++) {
      byte[] payload =
          switch (ids[row] < MOVING_POINT_COUNT ? -1 : random.nextInt(6)) {
            case -1 -> createPayload(1);
            case 0 -> Payloads.NONE;
            case 1 -> createPayload(0);
            default -> createPayload(random.nextInt(1, KEY_COUNT));
          };
      float[] vector = createVector();
      System.arraycopy(vector, 0, batch.vectors(), row * DIMENSION, DIMENSION);
      batch.payloads().add(payload);
      pointsById.put(ids[row], new Point(vector, payload));
    }
    cluster.await(() -> client.upsert(batch, null, WriteCaller.WAITING));
  }

  /** A point whose key changes between two that match must be found exactly once throughout. */
  private void checkSearchesDuringMoves() {
    Filter filter = Filter.anyOf(matchKey(1), matchKey(2), matchKey(3));
    float[] vector = createVector();
    Query query = Query.create(vector, POINT_COUNT).withFilter(filter);
    List<Long> expectedIds = findExpectedIds(vector, POINT_COUNT, filter);
    var searches = new ArrayList<CompletableFuture<SearchResult>>();
    var updates = new ArrayList<CompletableFuture<?>>();
    for (long id = 0; id < MOVING_POINT_COUNT; id++) {
      byte[] payload = createPayload(random.nextInt(1, 4));
      pointsById.put(id, new Point(pointsById.get(id).vector(), payload));
      var update = new PointBatch(new long[] {id}, new float[0], List.of(payload));
      updates.add(cluster.startRequest(() -> updatePayloads(update)));
      for (int count = 0; count < 3; count++) {
        searches.add(cluster.startRequest(() -> client.search(query)));
        cluster.events.runFor(random.nextLong(MILLISECONDS.toNanos(3)));
      }
    }
    cluster.waitUntil(
        () ->
            Stream.concat(updates.stream(), searches.stream()).allMatch(CompletableFuture::isDone));
    updates.forEach(CompletableFuture::join);
    searches.forEach(search -> assertThat(getIds(search.join())).isEqualTo(expectedIds));
  }

  private void checkSearches(int searchCount) {
    for (int index = 0; index < searchCount; index++) {
      float[] vector = createVector();
      int neighborCount = random.nextBoolean() ? 3 : 200;
      Filter filter = createFilter();
      assertThat(getIds(search(vector, neighborCount, filter)))
          .as("filter=%s", filter == null ? null : filter.toJson())
          .isEqualTo(findExpectedIds(vector, neighborCount, filter));
    }
  }

  private List<Long> findExpectedIds(float[] vector, int neighborCount, @Nullable Filter filter) {
    var evaluator =
        new ConditionEvaluator((filter == null ? Filter.allOf() : filter).bind(Fields.of(key)));
    return pointsById.keySet().stream()
        .filter(id -> evaluator.matches(id, pointsById.get(id).payload()))
        .sorted(
            Comparator.comparingDouble(
                id -> Distance.computeSquaredDistance(vector, pointsById.get(id).vector())))
        .limit(neighborCount)
        .toList();
  }

  private float[] createVector() {
    double scale = random.nextInt(8) == 0 ? 1e4 : 1;
    float[] vector = new float[DIMENSION];
    for (int index = 0; index < DIMENSION; index++) {
      vector[index] = (float) (scale * random.nextGaussian());
    }
    return vector;
  }

  /** The locations lie on both sides of the antimeridian, about 6 km apart. */
  private static Location getLocation(int keyIndex) {
    int column = keyIndex / 7;
    return new Location(60 + keyIndex % 7 * 0.05, (179.7 + column * 0.11 + 180) % 360 - 180);
  }

  private byte[] createPayload(int keyIndex) {
    Location location = getLocation(keyIndex);
    String value =
        switch (key.type()) {
          case GEO ->
              "{\"lat\": %s, \"lon\": %s}".formatted(location.latitude(), location.longitude());
          case KEYWORD -> "\"k%d\"".formatted(keyIndex);
          default -> String.valueOf(keyIndex);
        };
    return Payloads.normalize("{\"key\": %s}".formatted(value));
  }

  private Filter matchKey(int keyIndex) {
    Location location = getLocation(keyIndex);
    return switch (key.type()) {
      case GEO -> Filter.withinRadius("key", location.latitude(), location.longitude(), 2000);
      case KEYWORD -> Filter.equalTo("key", "k" + keyIndex);
      default -> Filter.equalTo("key", keyIndex);
    };
  }

  private @Nullable Filter createFilter() {
    int keyIndex = random.nextInt(KEY_COUNT);
    Filter match = matchKey(keyIndex);
    return switch (random.nextInt(8)) {
      case 0 -> null;
      case 1 -> Filter.isEmpty("key");
      case 2 -> Filter.not(match);
      case 3 -> matchKey(0);
      case 4 -> Filter.anyOf(match, matchKey(0), Filter.isEmpty("key"));
      case 5 -> Filter.anyOf(match, Filter.hasId(20, 21));
      case 6 -> Filter.allOf(Filter.not(Filter.hasId(20)), match);
      default ->
          switch (key.type()) {
            case GEO ->
                Filter.withinBox("key", 60.2, 179.9, getLocation(keyIndex % 4).latitude(), -179.8);
            case KEYWORD -> Filter.in("key", List.of("k0", "k" + keyIndex, "absent"));
            default ->
                Filter.between(
                    "key", keyIndex, random.nextBoolean() ? keyIndex + 5 : Long.MAX_VALUE);
          };
    };
  }

  private CompletableFuture<@Nullable Void> updatePayloads(PointBatch update) {
    return client.updatePayloads(update, null, WriteCaller.WAITING, new LongOpenHashSet());
  }

  private SearchResult search(float[] vector, int neighborCount, @Nullable Filter filter) {
    Query query = Query.create(vector, neighborCount);
    return cluster.await(() -> client.search(filter == null ? query : query.withFilter(filter)));
  }

  private static List<Long> getIds(SearchResult result) {
    return result.neighbors().stream().map(Neighbor::id).toList();
  }
}
