package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.cli.cluster.Ports;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes far more than a node's heap, as fast as it takes them, then kills and restarts it. */
@Timeout(300)
final class WriteFloodIT {
  private static final int WRITER_COUNT = 8;
  private static final int BATCH_COMPONENT_COUNT = 1 << 19;

  /** 192 MiB of vectors, which the node stores twice. */
  private static final int BATCH_COUNT = 96;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {256, 4096})
  void nodeWithASmallHeapStoresEveryPoint(int dimension) throws Exception {
    var cluster = new TestCluster(directory);
    int rowCount = BATCH_COMPONENT_COUNT / dimension;
    try {
      startNode("--nodes", "1", "--base-port", Ports.findFreeBasePort(1), "--dimension", dimension);
      try (CoppiceClient client = cluster.connect();
          ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
        var batches = new ArrayList<Callable<Long>>();
        LongStream.range(0, BATCH_COUNT)
            .forEach(batch -> batches.add(() -> upsertBatch(client, batch * rowCount, rowCount)));
        for (Future<Long> batch : writers.invokeAll(batches)) {
          batch.get();
        }
      }
      cluster.killNodes(0);
      startNode();
      try (CoppiceClient client = cluster.connect()) {
        for (long id = rowCount - 1L; id < (long) BATCH_COUNT * rowCount; id += rowCount) {
          assertThat(client.get(id)).hasValue(createVector(id, dimension));
        }
        assertThat(client.search(createVector(7, dimension), 1).getFirst().id()).isEqualTo(7);
      }
    } finally {
      cluster.destroy();
    }
  }

  private void startNode(Object... options) throws Exception {
    var command =
        new ArrayList<>(
            List.of(System.getProperty("coppice.launcher"), "cluster", "start", "--data-dir"));
    command.add(directory.toString());
    List.of(options).forEach(option -> command.add(option.toString()));
    var builder = new ProcessBuilder(command);
    builder
        .environment()
        .put(
            "COPPICE_JAVA_OPTIONS",
            "-Xmx256m -XX:MaxDirectMemorySize=1g -XX:ActiveProcessorCount=1");
    Launcher.runProcess(builder).checkSuccess();
  }

  /** Repeats the batch for as long as the node refuses it as an overload. */
  private static long upsertBatch(CoppiceClient client, long firstId, int rowCount) {
    int dimension = client.getSettings().dimension();
    long[] ids = LongStream.range(firstId, firstId + rowCount).toArray();
    float[] vectors = new float[rowCount * dimension];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(createVector(ids[row], dimension), 0, vectors, row * dimension, dimension);
    }
    while (true) {
      try {
        client.upsert(ids, vectors);
        return firstId;
      } catch (WriteException e) {
        assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.OVERLOADED);
      }
    }
  }

  private static float[] createVector(long id, int dimension) {
    var random = new SplittableRandom(id);
    float[] vector = new float[dimension];
    for (int index = 0; index < dimension; index++) {
      vector[index] = random.nextFloat();
    }
    return vector;
  }
}
