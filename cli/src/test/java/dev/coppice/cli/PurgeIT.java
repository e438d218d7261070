package dev.coppice.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class PurgeIT {
  private static final int DIMENSION = 8;
  private static final int POINT_COUNT = 12_000;

  /** Too few to make any segment worth a compaction. */
  private static final int REMOVED_COUNT = 60;

  @TempDir Path directory;

  private final float[] vectors = new float[POINT_COUNT * DIMENSION];

  @Test
  void noFileHoldsADeletedOrOverwrittenVectorOrPayloadAfterAPurge() throws Exception {
    var random = new SplittableRandom(1);
    IntStream.range(0, vectors.length).forEach(index -> vectors[index] = random.nextFloat());
    var cluster = new TestCluster(directory);
    cluster.create(3, "--dimension", DIMENSION, "--max-cell-size", 4000, "--id-shards", 2);
    try (CoppiceClient client = cluster.connect()) {
      client.upsert(
          PointBatch.create(
              LongStream.range(0, POINT_COUNT).toArray(),
              vectors,
              IntStream.range(0, POINT_COUNT).mapToObj(PurgeIT::createPayload).toList()));
      client.delete(LongStream.range(0, REMOVED_COUNT / 2).toArray());
      for (int id = REMOVED_COUNT / 2; id < REMOVED_COUNT; id++) {
        client.upsert(id, new float[DIMENSION]);
      }
      client.updatePayloads(new long[] {REMOVED_COUNT}, List.of("{\"note\": null}"));
      assertThat(findStoredIds(this::encodeVector)).hasSize(2 * REMOVED_COUNT);
      assertThat(findStoredIds(PurgeIT::createPayload)).hasSize(2 * REMOVED_COUNT);

      assertThat(cluster.run("purge").checkSuccess()).contains("Every node is purged");

      assertThat(findStoredIds(this::encodeVector))
          .hasSize(REMOVED_COUNT)
          .allMatch(id -> id >= REMOVED_COUNT);
      assertThat(findStoredIds(PurgeIT::createPayload))
          .hasSize(REMOVED_COUNT - 1)
          .allMatch(id -> id > REMOVED_COUNT);
      cluster.killNodes(0, 1, 2);
      cluster.start();
      assertThat(client.get(0)).isEmpty();
      assertThat(client.search(getVector(REMOVED_COUNT), 1).getFirst().id())
          .isEqualTo(REMOVED_COUNT);

      cluster.start("--nodes", 4);
      // These writes are in the log, which outlives the node's replicas.
      for (int id = 0; id < REMOVED_COUNT; id++) {
        client.upsert(id, getVector(id));
      }
      assertThat(findStoredIds(directory.resolve("node-0"), this::encodeVector)).isNotEmpty();
      cluster.run("drain", cluster.readNodes().get(0).get("address").asString()).checkSuccess();
      assertThat(findStoredIds(directory.resolve("node-0"), this::encodeVector)).isEmpty();
    } finally {
      cluster.destroy();
    }
  }

  /** Returns the removed ids, and as many others, whose first vector or payload is in some file. */
  private Set<Integer> findStoredIds(IntFunction<String> encodeContent) throws IOException {
    return findStoredIds(directory, encodeContent);
  }

  private static Set<Integer> findStoredIds(Path root, IntFunction<String> encodeContent)
      throws IOException {
    var ids = new HashSet<Integer>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        String contents = readIfPresent(path);
        IntStream.range(0, 2 * REMOVED_COUNT)
            .filter(id -> contents.contains(encodeContent.apply(id)))
            .forEach(ids::add);
      }
    }
    return ids;
  }

  private static String readIfPresent(Path path) throws IOException {
    try {
      return Files.readString(path, ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  private static String createPayload(int id) {
    return "{\"note\":\"number plate " + id + "\"}";
  }

  private String encodeVector(int id) {
    ByteBuffer bytes = ByteBuffer.allocate(DIMENSION * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asFloatBuffer().put(getVector(id));
    return new String(bytes.array(), ISO_8859_1);
  }

  private float[] getVector(int id) {
    return Arrays.copyOfRange(vectors, id * DIMENSION, (id + 1) * DIMENSION);
  }
}
