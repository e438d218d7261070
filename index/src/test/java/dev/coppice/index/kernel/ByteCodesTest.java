package dev.coppice.index.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ByteCodesTest {
  private static final int MAX_ROW_COUNT = 70;

  private final ByteCodes.Scratch scratch = new ByteCodes.Scratch();
  private final SplittableRandom random = new SplittableRandom(1);

  /** With one dimension the bound is tight, so an understated error would exclude a row. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7, 9, 64})
  void rowExactlyOnTheRadiusIsACandidateAtEveryMagnitude(int dimension) {
    for (int trial = 0; trial < 400; trial++) {
      double spread = drawMagnitude();
      double offset = random.nextBoolean() ? 0 : drawMagnitude();
      int rowCount = random.nextInt(1, MAX_ROW_COUNT + 1);
      float[] rows = drawComponents(rowCount * dimension, offset, spread);
      float[] query =
          drawComponents(dimension, offset, random.nextBoolean() ? spread : drawMagnitude());
      var codes = new ByteCodes(rows, dimension);
      for (int row = 0; row < rowCount; row++) {
        double squaredDistance = Distance.computeSquaredDistance(query, rows, row * dimension);
        assertThat(findCandidateRows(codes, query, squaredDistance))
            .as("trial=%d", trial)
            .contains(row);
      }
      assertThat(findCandidateRows(codes, query, Double.POSITIVE_INFINITY)).hasSize(rowCount);
    }
  }

  @Test
  void rowsATenthBeyondTheRadiusAreExcluded() {
    float[] rows = drawComponents(MAX_ROW_COUNT * 64, 1000, 1);
    float[] query = drawComponents(64, 1000, 1);
    var codes = new ByteCodes(rows, 64);
    for (int row = 0; row < MAX_ROW_COUNT; row++) {
      double squaredRadius = Distance.computeSquaredDistance(query, rows, row * 64) / 1.21;
      assertThat(findCandidateRows(codes, query, squaredRadius)).doesNotContain(row);
    }
  }

  private int[] findCandidateRows(ByteCodes codes, float[] query, double squaredRadius) {
    int count = codes.findCandidates(query, squaredRadius, scratch);
    return Arrays.stream(scratch.getCandidates(), 0, count).mapToInt(key -> (int) key).toArray();
  }

  private double drawMagnitude() {
    return Math.scalb(1.0, random.nextInt(-150, 127));
  }

  private float[] drawComponents(int count, double offset, double spread) {
    float[] components = new float[count];
    for (int index = 0; index < count; index++) {
      components[index] = (float) (offset + spread * random.nextDouble(-1, 1));
    }
    return components;
  }
}
