package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A query whose scans take longer than the nodes can keep their departure records. */
final class DepartureHorizonTest {
  private static final int DIMENSION = 256;
  private static final int POINT_COUNT = 200;

  private final ManualCluster cluster = new ManualCluster(0);
  private final Random random = new Random(0);
  private ClientCore client;

  @Test
  void slowQuerySucceedsWhilePointsMove() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 30, false);
    cluster.limitWriteMemory(128 << 10);
    List<String> addresses =
        IntStream.range(0, 7).mapToObj(index -> "server" + index + ":1").toList();
    cluster.foundCluster(addresses, 3);
    client = cluster.connect(addresses);
    IntStream.range(0, POINT_COUNT).forEach(id -> cluster.await(() -> movePoint(id)));
    cluster.runSeconds(60);
    cluster.network.addRule(
        (_, _, type) -> type.equals("ScanRequest") ? MILLISECONDS.toNanos(600) : 0,
        SECONDS.toNanos(120));
    searchAllPoints();

    IntStream.range(0, 8).forEach(id -> cluster.clientProcess.execute(() -> moveRepeatedly(id)));
    cluster.runSeconds(1);

    KnownIssue.expectFailure(
        "did not answer before the deadline",
        () -> assertThatCode(this::searchAllPoints).doesNotThrowAnyException());
  }

  private void searchAllPoints() {
    Query query = Query.create(new float[DIMENSION], POINT_COUNT);
    assertThat(cluster.await(() -> client.search(query)).neighbors()).hasSize(POINT_COUNT);
  }

  private void moveRepeatedly(int id) {
    var _ = movePoint(id).whenComplete((_, _) -> moveRepeatedly(id));
  }

  private CompletableFuture<?> movePoint(int id) {
    float[] vector = new float[DIMENSION];
    vector[0] = random.nextFloat();
    return client.upsert(new long[] {id}, vector, null);
  }
}
