package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged segments of a replica whose last checkpoint names a single voter. */
final class GrownClusterDamageTest {
  private static final List<String> SEEDS = List.of("a");
  private static final int POINT_COUNT = 600;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replicaIsCopiedAgainFromTheSecondNode(int damagedIndex) {
    var cluster = new ManualCluster(1);
    Server standalone = cluster.foundCluster(SEEDS, 1).getFirst();
    ClientCore client = cluster.connect(SEEDS);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT];
    for (int index = 0; index < POINT_COUNT; index++) {
      vectors[index] = index;
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(10);
    Server first = cluster.restart(standalone, List.of("a", "b"));
    Server second = cluster.start("b", SEEDS, new InMemoryDisk());
    cluster.runSeconds(30);

    Server damaged = damagedIndex == 0 ? first : second;
    damaged.kill();
    InMemoryDisk disk = damaged.disk.copy();
    List<String> names = disk.list().stream().filter(name -> name.endsWith(".seg")).toList();
    assertThat(names).isNotEmpty();
    names.forEach(name -> disk.corruptByte(name, 100));
    cluster.start(damaged.address, SEEDS, disk);
    cluster.runSeconds(20);

    assertThat(disk.list()).noneMatch(name -> name.endsWith(".dropped"));
    cluster.await(() -> client.upsert(new long[] {0}, new float[] {-1}, null));
    assertThat(cluster.await(() -> client.get(7)).orElseThrow()).containsExactly(7);
  }
}
