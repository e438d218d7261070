package dev.coppice.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.coppice.bench.data.Family;
import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.workload.Phase;
import dev.coppice.bench.workload.Scenario;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadSpec;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.client.PointBatch;
import dev.coppice.protocol.cluster.Ids;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignPointCheckTest {
  private static final int SHARD_COUNT = 8;
  private static final int GENERATOR_COUNT = 3;

  private final Map<Long, float[]> points = new HashMap<>();
  private long readPointCount;

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void acceptsEveryStateOfItsOwnWorkload(Scenario scenario) throws IOException {
    Workload workload = createWorkload(scenario, 1000, 1);
    loadBase(workload);
    for (Phase phase : workload.phases()) {
      for (long row = 0; row < phase.writes().count(); row++) {
        Mutation mutation = phase.writes().getMutation(row);
        points.compute(mutation.id(), (_, _) -> mutation.readVector());
      }
      assertThatNoException().isThrownBy(() -> checkShards(workload, Generator.SINGLE));
    }
  }

  @Test
  void acceptsABaseWithOtherIdsThanItsRowIndexes() throws IOException {
    Rows vectors = createWorkload(Scenario.STEADY, 1000, 1).base().vectors();
    var workload = new Workload(5, new Points(vectors, row -> 500 - row), List.of(), 0);
    loadBase(workload);
    checkShards(workload, Generator.SINGLE);

    points.put(3L, vectors.readRow(3));
    assertRefused(workload, Generator.SINGLE, "id=3;");
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 1005, -1})
  void everyGeneratorRefusesOneOtherPoint(long id) throws IOException {
    Workload workload = createWorkload(Scenario.STEADY, 1000, 1);
    loadBase(workload);
    points.put(id, new float[] {1, 2});
    for (int index = 0; index < GENERATOR_COUNT; index++) {
      assertRefused(
          workload,
          new Generator(index, GENERATOR_COUNT),
          "id=%s;".formatted(Long.toUnsignedString(id)));
    }
  }

  @Test
  void refusesTheBaseOfAnotherSeed() throws IOException {
    loadBase(createWorkload(Scenario.STEADY, 1000, 2));
    assertRefused(createWorkload(Scenario.STEADY, 1000, 1), Generator.SINGLE, "--overwrite");
  }

  @Test
  void generatorReadsAllOfItsOwnIdsButNotTheWholeCluster() throws IOException {
    Workload workload = createWorkload(Scenario.STEADY, 400_000, 1);
    loadBase(workload);
    checkShards(workload, new Generator(1, GENERATOR_COUNT));
    assertThat(readPointCount).isLessThan(360_000);

    for (long id = 0; id < 12; id++) {
      float[] vector = points.put(id, new float[] {1, 2});
      assertRefused(
          workload,
          new Generator(Ids.findShardIndex(id, GENERATOR_COUNT), GENERATOR_COUNT),
          "id=%d;".formatted(id));
      points.put(id, vector);
    }
  }

  private void assertRefused(Workload workload, Generator generator, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkShards(workload, generator))
        .withMessageContaining(expectedMessage);
  }

  private void checkShards(Workload workload, Generator generator) throws IOException {
    new ForeignPointCheck(workload, this::readShard).checkShards(SHARD_COUNT, generator);
  }

  private void readShard(int shardIndex, Consumer<PointBatch> consumer) {
    points.forEach(
        (id, vector) -> {
          if (Ids.findShardIndex(id, SHARD_COUNT) == shardIndex) {
            readPointCount++;
            consumer.accept(new PointBatch(new long[] {id}, vector));
          }
        });
  }

  private void loadBase(Workload workload) {
    for (long row = 0; row < workload.base().getCount(); row++) {
      points.put(workload.base().getId(row), workload.base().vectors().readRow(row));
    }
  }

  private static Workload createWorkload(Scenario scenario, int count, long seed)
      throws IOException {
    return new WorkloadSpec(
            scenario, Family.BLOBS, null, count, seed, 2, 100, 5, 2, 100, 100, 0.4, 50, true)
        .openWorkload();
  }
}
