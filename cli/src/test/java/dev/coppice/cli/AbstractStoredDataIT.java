package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.formats.Json;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens what each earlier release stored. tools/release_fixture.py writes the fixtures, which must
 * never be changed or written again. The tests are in three subclasses, because only classes can
 * run in parallel forks.
 */
@Timeout(300)
abstract class AbstractStoredDataIT {
  static final int DIMENSION = 8;
  private static final int K = 20;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  TestCluster cluster;

  static List<Path> listReleases() throws IOException {
    return listFixtures("src/test/releases");
  }

  static List<Path> listClusters() throws IOException {
    return listFixtures("src/test/clusters");
  }

  /** Releases before 0.7.0 had neither backups nor collections. */
  static List<Path> listReleasesWithBackups() throws IOException {
    return listReleases().stream().filter(path -> Files.exists(path.resolve("backup"))).toList();
  }

  private static List<Path> listFixtures(String parent) throws IOException {
    try (Stream<Path> fixtures = Files.list(Path.of(parent).toAbsolutePath())) {
      return fixtures.sorted().toList();
    }
  }

  @BeforeEach
  void createCluster() {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.destroy();
  }

  void assertNodesOpenAndAcceptWrites(int nodeCount, Map<Long, float[]> points) throws Exception {
    // The nodes also get other addresses than those that they stored.
    cluster.create(nodeCount, "--dimension", DIMENSION);
    assertClusterHolds(points);
    waitUntilUpgraded();

    // The next recovery reads records of both releases.
    List<Long> ids = List.copyOf(points.keySet());
    try (CoppiceClient client = cluster.connect()) {
      assertThat(client.getStatus().cells()).hasSizeGreaterThan(1);
      for (int index = 0; index < 100; index += 2) {
        client.delete(ids.get(index));
        points.put(ids.get(index + 1), points.remove(ids.get(index)));
        client.upsert(ids.get(index + 1), points.get(ids.get(index + 1)));
      }
    }
    cluster.killNodes(IntStream.range(0, nodeCount).toArray());
    cluster.start();
    assertClusterHolds(points);
  }

  /** Checks what {@code create_catalog} of tools/release_fixture.py has stored. */
  void assertClusterHoldsCatalog() throws Exception {
    try (CoppiceClient client = cluster.connect()) {
      assertThat(client.listCollections())
          .extracting(CollectionInfo::name)
          .containsExactlyInAnyOrder("default", "tiles_v1");
      CoppiceClient tiles = client.getCollection("tiles");
      assertThat(tiles.countPoints(Filter.atLeast("year", 2005))).isEqualTo(15);
      Query query =
          Query.create(new float[] {1, 0}, K).withFilter(Filter.equalTo("street", "Straße 7"));
      assertThat(tiles.search(query).neighbors()).extracting(Neighbor::id).containsExactly(7L);
    }
  }

  /** The timeout of the class ends the wait. */
  private void waitUntilUpgraded() throws Exception {
    String expectedLine = "The upgrade has taken effect, with featureLevel=" + FeatureLevel.CURRENT;
    while (!Files.readString(directory.resolve("node-0.log")).contains(expectedLine)) {
      Thread.sleep(100);
    }
  }

  /** Checks the ID shards through an export, and the cells through searches. */
  void assertClusterHolds(Map<Long, float[]> points) throws Exception {
    Path export = directory.resolve("export.jsonl");
    cluster.run("export", export).checkSuccess();
    assertThat(readPoints(export)).containsExactlyInAnyOrderEntriesOf(points);
    try (CoppiceClient client = cluster.connect()) {
      float[] origin = new float[DIMENSION];
      assertThat(client.search(origin, 2 * points.size())).isEqualTo(sortPoints(points, origin));
      for (float[] query : points.values()) {
        assertThat(client.search(query, K)).isEqualTo(sortPoints(points, query).subList(0, K));
      }
    }
  }

  private static List<Neighbor> sortPoints(Map<Long, float[]> points, float[] query) {
    return points.entrySet().stream()
        .map(point -> new Neighbor(point.getKey(), computeSquaredDistance(point.getValue(), query)))
        .sorted(
            Comparator.comparingDouble(Neighbor::squaredDistance)
                .thenComparing(Neighbor::id, Long::compareUnsigned))
        .toList();
  }

  private static double computeSquaredDistance(float[] first, float[] second) {
    return IntStream.range(0, DIMENSION)
        .mapToDouble(index -> (double) first[index] - second[index])
        .reduce(0, (sum, difference) -> sum + difference * difference);
  }

  static Map<Long, float[]> readExpectedPoints(Path release) throws IOException {
    return readPoints(release.resolve("expected.jsonl"));
  }

  private static Map<Long, float[]> readPoints(Path file) throws IOException {
    record Point(String id, float[] vector) {}
    var points = new HashMap<Long, float[]>();
    for (String line : Files.readAllLines(file)) {
      Point point = Json.MAPPER.readValue(line, Point.class);
      assertThat(points.put(Long.parseUnsignedLong(point.id()), point.vector())).as(line).isNull();
    }
    return points;
  }
}
