package dev.coppice.index.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ByteCodesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** With one dimension the bound is tight, so an understated error would exclude a row. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7, 64})
  void rowExactlyOnTheRadiusIsACandidateAtEveryMagnitude(int dimension) {
    var scratch = new ByteCodes.Scratch(dimension);
    float[] lowerBounds = new float[ByteCodes.ROW_COUNT];
    for (int trial = 0; trial < 400; trial++) {
      double spread = drawMagnitude();
      double offset = random.nextBoolean() ? 0 : drawMagnitude();
      float[] rows = drawComponents(ByteCodes.ROW_COUNT * dimension, offset, spread);
      float[] query =
          drawComponents(dimension, offset, random.nextBoolean() ? spread : drawMagnitude());
      var codes = new ByteCodes(rows, dimension);
      Arrays.fill(lowerBounds, 0);
      if (Double.isFinite(codes.getMaxError())) {
        codes.computeLowerBounds(query, scratch, lowerBounds, 0, ByteCodes.ROW_COUNT);
      }
      for (int row = 0; row < ByteCodes.ROW_COUNT; row++) {
        float[] vector = Arrays.copyOfRange(rows, row * dimension, (row + 1) * dimension);
        long mask =
            codes.findCandidates(query, Distance.computeSquaredDistance(query, vector), scratch);
        assertThat(mask >>> row & 1).as("trial=%d row=%d", trial, row).isOne();
        assertThat(lowerBounds[row])
            .isLessThanOrEqualTo((float) Distance.computeSquaredDistance(query, vector));
      }
    }
  }

  @Test
  void rowsATenthBeyondTheRadiusAreExcluded() {
    float[] rows = drawComponents(ByteCodes.ROW_COUNT * 64, 1000, 1);
    float[] query = drawComponents(64, 1000, 1);
    var codes = new ByteCodes(rows, 64);
    float[] lowerBounds = new float[ByteCodes.ROW_COUNT];
    codes.computeLowerBounds(query, new ByteCodes.Scratch(64), lowerBounds, 0, lowerBounds.length);
    for (int row = 0; row < ByteCodes.ROW_COUNT; row++) {
      float[] vector = Arrays.copyOfRange(rows, row * 64, (row + 1) * 64);
      double squaredRadius = Distance.computeSquaredDistance(query, vector) / 1.21;
      assertThat(codes.findCandidates(query, squaredRadius, new ByteCodes.Scratch(64)) >>> row & 1)
          .isZero();
      assertThat((double) lowerBounds[row]).isGreaterThan(squaredRadius);
    }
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
