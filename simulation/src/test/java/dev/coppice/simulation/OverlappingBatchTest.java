package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A burst of batches on few ids, in which each waits for the turn of another one. */
final class OverlappingBatchTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");
  private static final int WRITE_COUNT = 120;
  private static final int ID_COUNT = 48;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void burstSucceedsWithoutWaitingForTimers(int seed) {
    var cluster = new ManualCluster(seed);
    cluster.foundCluster(SEEDS, 3);
    List<ClientCore> clients = List.of(cluster.connect(SEEDS), cluster.connect(SEEDS));
    var random = new SplittableRandom(seed);
    var writes = new ArrayList<CompletableFuture<Void>>();

    for (int index = 0; index < WRITE_COUNT; index++) {
      ClientCore client = clients.get(index % 2);
      long[] ids = random.longs(0, ID_COUNT).distinct().limit(random.nextInt(1, 8)).toArray();
      float[] vectors = new float[ids.length];
      Arrays.fill(vectors, index);
      cluster.clientProcess.execute(() -> writes.add(client.upsert(ids, vectors, null)));
      cluster.events.runFor(MILLISECONDS.toNanos(2));
    }
    long burstEndNanos = cluster.events.getNowNanos();
    cluster.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    assertThat(writes).hasSize(WRITE_COUNT).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(cluster.events.getNowNanos() - burstEndNanos).isLessThan(SECONDS.toNanos(1));
  }
}
