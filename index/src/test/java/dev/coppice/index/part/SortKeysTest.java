package dev.coppice.index.part;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortKeysTest {
  @Test
  void keysHaveTheOrderOfTheirValues() {
    float[] values = {Float.NEGATIVE_INFINITY, -2, -Float.MIN_VALUE, 0, 1, Float.MAX_VALUE};

    assertThat(
            IntStream.range(0, values.length)
                .mapToLong(index -> SortKeys.createKey(values[index], 9 - index))
                .toArray())
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void partitionMovesTheSmallestValuesToTheFront(int valueCount) {
    var random = new SplittableRandom(1);
    int[] values = random.ints(100, -valueCount, 0).toArray();
    int[] sorted = Arrays.stream(values).sorted().toArray();
    for (int split = 0; split <= values.length; split++) {
      long[] keys = new long[values.length];
      Arrays.setAll(keys, index -> SortKeys.createKey((float) values[index], index));

      SortKeys.partitionAt(keys, 0, keys.length, split);

      assertThat(
              Arrays.stream(keys, 0, split)
                  .mapToInt(key -> values[SortKeys.getPayload(key)])
                  .sorted()
                  .toArray())
          .isEqualTo(Arrays.copyOf(sorted, split));
    }
  }
}
