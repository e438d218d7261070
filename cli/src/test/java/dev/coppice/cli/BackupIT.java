package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.formats.Json;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.CollectionOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backups and restores on real processes. */
final class BackupIT {
  private static final int POINT_COUNT = 5000;
  private static final Field TENANT = new Field("tenant", FieldType.INTEGER);
  private static final CollectionOptions EMPTY_OPTIONS =
      CollectionOptions.create(3).withShardCount(1).withFields(Fields.of(TENANT));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void restoreIntoAClusterOfAnotherSizeResumesAndChangesNoPoint() throws Exception {
    Path target = directory.resolve("target");
    var source = new TestCluster(directory.resolve("source"));
    Map<Long, String> expectedTiles;
    Map<Long, String> expectedDefault;
    List<CollectionInfo> expectedCollections;
    try {
      source.create(1, "--dimension", 3, "--id-shards", 3);
      try (CoppiceClient root = source.connect()) {
        CoppiceClient tiles =
            root.createCollection(
                "tiles",
                CollectionOptions.create(3)
                    .withMetric(Metric.COSINE)
                    .withShardCount(2)
                    .withFields(Fields.of(TENANT))
                    .withPartitionKey(TENANT.key()));
        root.setAlias("current", "tiles");
        root.declareField(TENANT.key(), TENANT.type());
        root.createCollection("empty", EMPTY_OPTIONS).declareField("city", FieldType.KEYWORD);
        tiles.upsert(createPoints(POINT_COUNT, 1));
        root.upsert(createPoints(20, 2));
        runBackup(source, "create", target).checkSuccess();
        tiles.upsert(createPoints(50, 3));
        tiles.delete(70, 71);
        tiles.updatePayloads(new long[] {72}, List.of("{\"drive\":\"seven\"}"));
        runBackup(source, "create", target).checkSuccess();
        expectedTiles = readPoints(tiles);
        expectedDefault = readPoints(root);
        expectedCollections = root.listCollections();
      }
    } finally {
      source.destroy();
    }
    assertThat(runBackupCommand("prune", target, "--keep", 1).checkSuccess())
        .contains("Deleted 1 backup");

    var destination = new TestCluster(directory.resolve("destination"));
    try {
      destination.create(2, "--dimension", 3, "--id-shards", 2, "--max-cell-size", 1000);
      try (CoppiceClient root = destination.connect()) {
        checkFurtherFieldChangesNothing(destination, root, target);
        checkDamagedBackupStoresNothing(destination, root, target);
        killRestoreDuringImport(destination, root, target);
        assertThat(runBackup(destination, "restore", target).checkSuccess())
            .contains("the points of default were already stored");

        assertThat(readPoints(root)).isEqualTo(expectedDefault);
        assertThat(readPoints(root.getCollection("current"))).isEqualTo(expectedTiles);
        assertThat(root.getCollection("tiles").search(new float[] {1, 1, 1}, POINT_COUNT))
            .hasSize(expectedTiles.size());
        assertThat(root.describeCollection().fields()).isEqualTo(Fields.of(TENANT));
        assertThat(root.getCollection("tiles").describeCollection())
            .isEqualTo(expectedCollections.getLast());
        assertThat(
                root.createCollection("empty", EMPTY_OPTIONS).describeCollection().fields().list())
            .containsExactlyInAnyOrder(TENANT, new Field("city", FieldType.KEYWORD));

        root.upsert(1, new float[] {9, 9, 9});
        assertThat(runBackup(destination, "restore", target).errorOutput())
            .contains("CONFLICT", "differs from the backup");
        assertThat(root.get(1).orElseThrow()).containsExactly(9, 9, 9);

        checkBackupOfTheFormerClusterIsReported(destination, target);
      }
    } finally {
      destination.destroy();
    }
  }

  /** {@code build-support/run-with-s3} starts the server, and sets the variables. */
  @Test
  @EnabledIfEnvironmentVariable(named = "COPPICE_TEST_S3_BUCKET", matches = ".+")
  @EnabledIfEnvironmentVariable(named = "AWS_ENDPOINT_URL", matches = "http://127\\.0\\.0\\.1:\\d+")
  void backupInS3IsIncrementalAndLogsNoCredentials() throws Exception {
    String target =
        "s3://%s/%s".formatted(System.getenv("COPPICE_TEST_S3_BUCKET"), UUID.randomUUID());
    var cluster = new TestCluster(directory);
    try {
      cluster.create(1, "--dimension", 3, "--id-shards", 2);
      try (CoppiceClient root = cluster.connect()) {
        root.upsert(createPoints(POINT_COUNT, 1));
        runBackup(cluster, "create", target).checkSuccess();
        root.upsert(createPoints(POINT_COUNT / 50, 2));
        runBackup(cluster, "create", target).checkSuccess();
        JsonNode backups =
            Json.MAPPER.readTree(runBackupCommand("list", target, "--json").checkSuccess());
        assertThat(backups.get(1).get("uploaded_bytes").asLong())
            .isBetween(1L, backups.get(0).get("uploaded_bytes").asLong() / 10);

        assertThat(runBackupCommand("prune", target, "--keep", 1).checkSuccess())
            .contains("Deleted 1 backup");
        runBackup(cluster, "restore", target, "--collection", "default", "--as", "copy")
            .checkSuccess();
        assertThat(readPoints(root.getCollection("copy"))).isEqualTo(readPoints(root));
      }
    } finally {
      cluster.destroy();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .doesNotContain(
                System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
      }
    }
  }

  private static Launcher.Result runBackup(TestCluster cluster, Object... arguments) {
    return runBackupCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--seeds", getSeed(cluster))).toArray());
  }

  /** Runs a subcommand of {@code backup} in this process, which saves the start of a JVM. */
  private static Launcher.Result runBackupCommand(Object... arguments) {
    var output = new StringWriter();
    var errorOutput = new StringWriter();
    int exitCode =
        CoppiceCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(
                Stream.concat(Stream.of("backup"), Stream.of(arguments))
                    .map(Object::toString)
                    .toArray(String[]::new));
    return new Launcher.Result(exitCode, output.toString(), errorOutput.toString());
  }

  private static String getSeed(TestCluster cluster) {
    return cluster.readNodes().get(0).get("address").asString();
  }

  /** The default collection is restored first, and must stay empty. */
  private static void checkFurtherFieldChangesNothing(
      TestCluster cluster, CoppiceClient root, Path target) {
    root.createCollection(
        "tiles",
        CollectionOptions.create(3)
            .withMetric(Metric.COSINE)
            .withFields(Fields.of(TENANT, new Field("drive", FieldType.INTEGER)))
            .withPartitionKey(TENANT.key()));
    Launcher.Result result = runBackup(cluster, "restore", target);
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("CONFLICT", "collection tiles", "drive");
    assertThat(root.countPoints(null)).isZero();
    root.deleteCollection("tiles");
  }

  private static void checkBackupOfTheFormerClusterIsReported(TestCluster cluster, Path target) {
    String formerId =
        Json.MAPPER
            .readTree(runBackupCommand("list", target, "--json").checkSuccess())
            .get(0)
            .get("id")
            .asString();
    runBackup(cluster, "create", target, "--full").checkSuccess();
    assertThat(runBackupCommand("prune", target, "--keep", 1).checkSuccess())
        .contains("several clusters", formerId);
    assertThat(runBackupCommand("verify", target).checkSuccess())
        .contains(formerId)
        .hasLineCount(2);
    assertThat(runBackupCommand("prune", target, "--backup", formerId).checkSuccess())
        .doesNotContain("several clusters");
  }

  private static void checkDamagedBackupStoresNothing(
      TestCluster cluster, CoppiceClient root, Path target) throws Exception {
    Path largest;
    try (Stream<Path> files = Files.walk(target)) {
      largest = files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(largest);
    bytes[0] ^= 1;
    Files.write(largest, bytes);
    assertThat(runBackupCommand("verify", target).exitCode()).isOne();
    assertThat(runBackup(cluster, "restore", target).errorOutput())
        .contains("collection tiles is not restored", largest.getFileName() + " is damaged");
    assertThat(root.getCollection("tiles").countPoints(null)).isZero();
    bytes[0] ^= 1;
    Files.write(largest, bytes);
  }

  private static void killRestoreDuringImport(TestCluster cluster, CoppiceClient root, Path target)
      throws Exception {
    var builder =
        new ProcessBuilder(
            System.getProperty("coppice.launcher"), "backup", "restore", target.toString());
    builder.environment().put("COPPICE_SEEDS", getSeed(cluster));
    Process process =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      while (!root.callBackupSender(BackupSender::readCatalog)
          .getLast()
          .record()
          .getImport()
          .canAbort()) {
        assertThat(process.isAlive()).isTrue();
        Thread.sleep(5);
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static PointBatch createPoints(int count, long seed) {
    var random = new SplittableRandom(seed);
    float[] vectors = new float[3 * count];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = (float) random.nextGaussian();
    }
    return PointBatch.create(
        LongStream.range(0, count).toArray(),
        vectors,
        random.ints(count, 0, 7).mapToObj("{\"tenant\":%d}"::formatted).toList());
  }

  private static Map<Long, String> readPoints(CoppiceClient client) {
    var textsById = new HashMap<Long, String>();
    client.export(
        points -> {
          for (int row = 0; row < points.ids().length; row++) {
            textsById.put(
                points.ids()[row],
                Arrays.toString(Arrays.copyOfRange(points.vectors(), 3 * row, 3 * row + 3))
                    + points.getPayloadJson(row));
          }
        });
    return textsById;
  }
}
