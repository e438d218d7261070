package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the kernels with scalar code. */
class SelectionKernelsTest {
  private static final int BLOCK_COUNT = 67;

  private final short[] scores = createScores();

  @ParameterizedTest
  @ValueSource(ints = {Short.MIN_VALUE, -32_000, 0, ScoreKernels.MAX_THRESHOLD})
  void findsSelectedScoresInOrder(int threshold) {
    int[] found = new int[scores.length + 3];

    int count =
        SelectionKernels.findScores(scores, BLOCK_COUNT, threshold, new long[BLOCK_COUNT], found);

    assertThat(Arrays.copyOf(found, count)).isEqualTo(selectIndexes(threshold).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {Short.MIN_VALUE, -32_000, 0, ScoreKernels.MAX_THRESHOLD})
  void retainsBlocksWithTheirScores(int threshold) {
    int[] blocks = IntStream.range(0, BLOCK_COUNT).toArray();
    short[] retained = scores.clone();

    int count = SelectionKernels.retainBlocks(retained, blocks, BLOCK_COUNT, threshold);

    assertThat(Arrays.copyOf(blocks, count))
        .isEqualTo(selectIndexes(threshold).map(index -> index / BLOCK_SIZE).distinct().toArray());
    for (int index = 0; index < count * BLOCK_SIZE; index++) {
      assertThat(retained[index])
          .isEqualTo(scores[blocks[index / BLOCK_SIZE] * BLOCK_SIZE + index % BLOCK_SIZE]);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 20, 100, 1000})
  void limitedThresholdSelectsAboutTheLimit(int limit) {
    int limited =
        SelectionKernels.limitThreshold(
            scores, BLOCK_COUNT, ScoreKernels.MAX_THRESHOLD, limit, new short[scores.length]);

    assertThat(selectIndexes(limited).count()).isBetween((long) limit, 2L * limit);
  }

  private static short[] createScores() {
    var random = new SplittableRandom(1);
    short[] scores = new short[BLOCK_COUNT * BLOCK_SIZE];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = (short) random.nextInt();
    }
    scores[BLOCK_SIZE - 1] = Short.MIN_VALUE;
    scores[BLOCK_SIZE] = ScoreKernels.EXCLUDED;
    return scores;
  }

  private IntStream selectIndexes(int threshold) {
    return IntStream.range(0, scores.length).filter(index -> scores[index] <= threshold);
  }
}
