package dev.coppice.cli;

import static dev.coppice.cli.Launcher.runCoppice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.formats.Json;
import dev.coppice.formats.npy.NpyType;
import dev.coppice.formats.npy.NpyWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Operates one cluster of real processes. Each test leaves all nodes running. */
@Timeout(300)
class ClusterIT {
  private static final int CLUSTER_SIZE = 4;
  private static final int DIMENSION = 8;
  private static final int POINT_COUNT = 12_000;
  private static final int QUERY_COUNT = 50;
  private static final int K = 20;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  /** The acknowledged points. */
  private static final Map<Long, float[]> POINTS = new HashMap<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;

  @BeforeAll
  static void startAndImport() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.create(
        CLUSTER_SIZE, "--dimension", DIMENSION, "--max-cell-size", 2000, "--id-shards", 8);
    // Half of the ids are above 2^63.
    long[] ids = RANDOM.longs(POINT_COUNT).toArray();
    List<float[]> vectors = generateVectors(POINT_COUNT);
    IntStream.range(0, POINT_COUNT).forEach(row -> POINTS.put(ids[row], vectors.get(row)));
    Path idFile = directory.resolve("ids.npy");
    try (var writer = new NpyWriter(idFile, NpyType.UINT64, ids.length)) {
      writer.writeLongs(0, ids);
    }
    assertThat(cluster.run("import", writeVectors(vectors), "--ids", idFile).checkSuccess())
        .contains("Imported 12,000 points");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    List<Long> pids =
        cluster.readNodes().valueStream().map(node -> node.get("pid").asLong()).toList();
    assertThat(cluster.stop()).contains("Stopped %d nodes".formatted(pids.size()));
    assertThat(cluster.stop()).contains("Stopped 0 nodes");
    cluster.destroy();
  }

  @Test
  void queriesMatchBruteForce() throws Exception {
    assertQueriesAreExact();
    long id = POINTS.keySet().stream().filter(key -> key < 0).findFirst().orElseThrow();
    assertResultIsExact(
        cluster.run("query", "--id", Long.toUnsignedString(id), "--json").checkSuccess(),
        POINTS.get(id));
    assertResultIsExact(
        cluster.run("query", "--vector", "-1,2,3,4,5,6,7,8.5", "--json").checkSuccess(),
        new float[] {-1, 2, 3, 4, 5, 6, 7, 8.5f});
  }

  @Test
  void statusListsTheNodesAndReplicatedCells() throws Exception {
    assertThat(cluster.readNodes().get(0).propertyNames())
        .containsExactly("pid", "address", "http_url", "data_dir");
    assertThat(cluster.run("status").checkSuccess())
        .contains(cluster.readNodes().findValuesAsString("address"));
    JsonNode cells =
        Json.MAPPER.readTree(cluster.run("status", "--json").checkSuccess()).get("cells");
    assertThat(cells.values())
        .hasSizeGreaterThan(1)
        .allSatisfy(cell -> assertThat(cell.get("voters").size()).isGreaterThanOrEqualTo(3));
  }

  @Test
  void invalidImportStoresNothing() throws Exception {
    List<float[]> vectors = generateVectors(300_000);
    vectors.getLast()[3] = Float.NaN;
    Launcher.Result result = cluster.run("import", writeVectors(vectors));
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("row 299999, column 3").doesNotContain("Exception");
    assertThat(cluster.run("query", "--id", 0).errorOutput()).contains("NOT_FOUND");
  }

  @Test
  void blockingCallOnTheIoThreadFailsWithoutEffect() throws Exception {
    long id = POINTS.keySet().iterator().next();
    try (CoppiceClient client = cluster.connect()) {
      var search =
          client.searchByIdAsync(
              id,
              vector -> {
                client.delete(id);
                return Query.create(vector, K);
              });
      assertThatThrownBy(search::get).hasCauseInstanceOf(IllegalStateException.class);
      assertThat(client.get(id)).isPresent();
    }
  }

  @Test
  void survivesKillingOneNode() throws Exception {
    runUnderLoad(
        () -> {
          JsonNode nodesBefore = cluster.readNodes();
          cluster.killNodes(0);
          assertThat(cluster.start()).contains("(1 started now)");
          assertThat(cluster.readNodes().get(1)).isEqualTo(nodesBefore.get(1));
        });
    cluster.killNodes(1);
    assertQueriesAreExact();
    cluster.start();
  }

  @Test
  void survivesKillingAllNodes() throws Exception {
    try (CoppiceClient client = cluster.connect()) {
      for (int index = 0; index < 100; index++) {
        writeAndSearch(client);
      }
      cluster.killNodes(IntStream.range(0, cluster.readNodes().size()).toArray());
    }
    cluster.start();
    assertQueriesAreExact();
    assertExportHasAllPoints(cluster);
  }

  @Test
  void rollingRestartFailsNoRequest() throws Exception {
    runUnderLoad(
        () -> {
          for (int index = 0; index < CLUSTER_SIZE; index++) {
            cluster.stopNode(index);
            cluster.start();
          }
        });
  }

  @Test
  void drainMovesAllReplicasToOtherNodes() throws Exception {
    assertThat(cluster.start("--nodes", CLUSTER_SIZE + 1)).contains("(1 started now)");
    String address = cluster.readNodes().get(0).get("address").asString();
    runUnderLoad(() -> cluster.run("drain", address).checkSuccess());
    JsonNode status = Json.MAPPER.readTree(cluster.run("status", "--json").checkSuccess());
    assertThat(status.findValues("voters").toString()).doesNotContain(address);
    // The drained node no longer counts toward any majority.
    cluster.killNodes(0, 1);
    assertQueriesAreExact();
    cluster.start();
    cluster.run("drain", address, "--cancel").checkSuccess();
  }

  @Test
  void exportRestoresIntoASecuredClusterOfAnotherSize() throws Exception {
    Path backup = directory.resolve("backup.npy");
    cluster.run("export", backup).checkSuccess();
    Path secrets = directory.resolve("secrets");
    runCoppice("credentials", secrets).checkSuccess();
    Path ca = secrets.resolve("ca.pem");
    Path readToken = secrets.resolve("read-only.token");
    Path wrongToken = Files.writeString(directory.resolve("wrong.token"), "0".repeat(64));
    var target = new TestCluster(directory.resolve("target"));
    try {
      target.create(
          1,
          "--dimension",
          DIMENSION,
          "--max-cell-size",
          5000,
          "--id-shards",
          3,
          "--credentials",
          secrets);
      assertThat(target.run("status", "--timeout", 2).exitCode()).isEqualTo(1);
      assertThat(
              target
                  .run("status", "--ca-certificate", ca, "--token-file", wrongToken)
                  .errorOutput())
          .contains("UNAUTHENTICATED");
      assertThat(
              target
                  .run("import", backup, "--ca-certificate", ca, "--token-file", readToken)
                  .errorOutput())
          .contains("PERMISSION_DENIED");
      Path writeToken = secrets.resolve("read-write.token");
      target
          .run("import", backup, "--ca-certificate", ca, "--token-file", writeToken)
          .checkSuccess();
      assertExportHasAllPoints(target, "--ca-certificate=" + ca, "--token-file=" + readToken);
    } finally {
      target.destroy();
    }
  }

  private interface Operation {
    void run() throws Exception;
  }

  /** Runs {@code operation} while a client writes and searches. No request may fail. */
  private static void runUnderLoad(Operation operation) throws Exception {
    var isStopped = new AtomicBoolean();
    try (CoppiceClient client = cluster.connect()) {
      var load =
          new FutureTask<>(
              () -> {
                int roundCount = 0;
                for (; !isStopped.get(); roundCount++) {
                  writeAndSearch(client);
                  Thread.sleep(10);
                }
                return roundCount;
              });
      Thread.ofPlatform().start(load);
      try {
        operation.run();
      } finally {
        isStopped.set(true);
      }
      assertThat(load.get()).isPositive();
    }
  }

  /** Inserts one of a few ids, or moves it elsewhere, and searches where it now is. */
  private static void writeAndSearch(CoppiceClient client) {
    long id = RANDOM.nextLong(1_000_000, 1_000_050);
    float[] vector = generateVectors(1).getFirst();
    client.upsert(id, vector);
    POINTS.put(id, vector);
    assertThat(client.search(vector, K)).isEqualTo(scanNearestNeighbors(vector));
  }

  private static void assertQueriesAreExact() throws Exception {
    List<float[]> queries = generateVectors(QUERY_COUNT);
    List<String> lines =
        cluster.run("query", writeVectors(queries), "--json").checkSuccess().lines().toList();
    assertThat(lines).hasSize(QUERY_COUNT);
    for (int index = 0; index < QUERY_COUNT; index++) {
      assertResultIsExact(lines.get(index), queries.get(index));
    }
  }

  private static void assertResultIsExact(String line, float[] query) {
    List<Neighbor> expected = scanNearestNeighbors(query);
    JsonNode result = Json.MAPPER.readTree(line);
    assertThat(result.get("partial").asBoolean()).isFalse();
    assertThat(result.findValuesAsString("id"))
        .isEqualTo(
            expected.stream().map(neighbor -> Long.toUnsignedString(neighbor.id())).toList());
    assertThat(result.findValues("distance").stream().map(JsonNode::asDouble))
        .isEqualTo(expected.stream().map(Neighbor::distance).toList());
  }

  private static void assertExportHasAllPoints(TestCluster source, String... options)
      throws Exception {
    // An export does not replace that of another cluster.
    Path file = Files.createTempDirectory(directory, "export").resolve("export.jsonl");
    source
        .run(Stream.concat(Stream.of("export", file), Arrays.stream(options)).toArray())
        .checkSuccess();
    record Point(String id, float[] vector) {}
    var missingPoints = new HashMap<>(POINTS);
    for (String line : Files.readAllLines(file)) {
      Point point = Json.MAPPER.readValue(line, Point.class);
      assertThat(point.vector())
          .as(line)
          .isEqualTo(missingPoints.remove(Long.parseUnsignedLong(point.id())));
    }
    assertThat(missingPoints).isEmpty();
  }

  private static List<Neighbor> scanNearestNeighbors(float[] query) {
    return POINTS.entrySet().stream()
        .map(point -> new Neighbor(point.getKey(), computeSquaredDistance(point.getValue(), query)))
        .sorted(
            Comparator.comparingDouble(Neighbor::squaredDistance)
                .thenComparing(Neighbor::id, Long::compareUnsigned))
        .limit(K)
        .toList();
  }

  private static double computeSquaredDistance(float[] first, float[] second) {
    double sum = 0;
    for (int index = 0; index < DIMENSION; index++) {
      double difference = (double) first[index] - second[index];
      sum += difference * difference;
    }
    return sum;
  }

  /** Returns samples from overlapping Gaussian clusters along the diagonal. */
  private static List<float[]> generateVectors(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              int center = RANDOM.nextInt(10);
              var vector = new float[DIMENSION];
              for (int index = 0; index < DIMENSION; index++) {
                vector[index] = (float) RANDOM.nextGaussian(center, 1);
              }
              return vector;
            })
        .toList();
  }

  private static Path writeVectors(List<float[]> vectors) throws IOException {
    Path path = Files.createTempFile(directory, "vectors", ".npy");
    try (var writer = new NpyWriter(path, NpyType.FLOAT32, vectors.size(), DIMENSION)) {
      for (int row = 0; row < vectors.size(); row++) {
        writer.writeFloats((long) row * DIMENSION, vectors.get(row));
      }
    }
    return path;
  }
}
