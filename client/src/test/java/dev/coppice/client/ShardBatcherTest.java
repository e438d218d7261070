package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ShardBatcherTest {
  @Test
  void flushesTheShardsInTurnFromTheFirstShard() {
    List<Integer> shardIndexes = new ArrayList<>();
    var batcher =
        new ShardBatcher(
            CollectionSpec.createDefault(1, 5),
            3,
            () -> 1000,
            (_, shardIndex) -> shardIndexes.add(shardIndex));
    batcher.add(new PointBatch(LongStream.range(0, 100).toArray(), new float[100]));
    batcher.flush();
    assertThat(shardIndexes).containsExactly(3, 4, 0, 1, 2);
  }

  @Test
  void emitsEachRowOnceToItsShardAndKeepsTheOrderOfAnId() {
    Map<Long, List<Float>> expected = new HashMap<>();
    Map<Long, List<Float>> actual = new HashMap<>();
    var batcher =
        new ShardBatcher(
            CollectionSpec.createDefault(2, 5),
            0,
            () -> 50,
            (batch, shardIndex) -> {
              assertThat(batch.ids().length).isBetween(1, 50);
              for (int row = 0; row < batch.ids().length; row++) {
                assertThat(Ids.findShardIndex(batch.ids()[row], 5)).isEqualTo(shardIndex);
                actual
                    .computeIfAbsent(batch.ids()[row], _ -> new ArrayList<>())
                    .add(batch.vectors()[2 * row + 1]);
              }
            });
    var random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      long[] ids = random.longs(2, 0, 300).toArray();
      batcher.add(new PointBatch(ids, new float[] {0, index, 0, -index}));
      expected.computeIfAbsent(ids[0], _ -> new ArrayList<>()).add((float) index);
      expected.computeIfAbsent(ids[1], _ -> new ArrayList<>()).add((float) -index);
    }
    batcher.flush();
    assertThat(actual).isEqualTo(expected);
  }
}
