package dev.coppice.index.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankKernelsTest {
  /** The largest bound is the bits of infinity, plus 1. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000, 0x7F80_0001})
  void findsTheValueOfEachRank(int bound) {
    var random = new SplittableRandom(bound);
    for (int count = 1; count < 50; count++) {
      int[] values = random.ints(count + RankKernels.PADDING_COUNT, 0, bound).toArray();
      int[] sorted = Arrays.stream(values, 0, count).sorted().toArray();
      for (int rank = 1; rank <= count; rank++) {
        assertThat(RankKernels.findNearValue(values, count, rank)).isEqualTo(sorted[rank - 1]);
      }
    }
  }
}
