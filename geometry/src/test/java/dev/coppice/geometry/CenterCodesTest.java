package dev.coppice.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CenterCodesTest {
  private static final int MAX_CENTER_COUNT = 70;
  private static final int OFFSET = 3;
  private static final double MARGIN = 0x1p-20;

  private final CenterCodes.Scratch scratch = new CenterCodes.Scratch();
  private final SplittableRandom random = new SplittableRandom(1);
  private final float[] lowerBounds = new float[OFFSET + CenterCodes.padCount(MAX_CENTER_COUNT)];
  private final float[] upperBounds = new float[lowerBounds.length];

  /**
   * With one dimension the bounds are tight. A vector equal to a center has the largest product.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64, 65, 200})
  void boundsEncloseEachDistanceAtEveryMagnitude(int dimension) {
    int boundedCount = 0;
    for (int trial = 0; trial < 400; trial++) {
      double spread = drawMagnitude();
      double offset = random.nextBoolean() ? 0 : drawMagnitude();
      int centerCount = random.nextInt(1, MAX_CENTER_COUNT + 1);
      float[] centers = drawComponents(centerCount * dimension, offset, spread);
      float[] vector =
          drawComponents(dimension, offset, random.nextBoolean() ? spread : drawMagnitude());
      if (trial % 4 == 0) {
        System.arraycopy(centers, 0, vector, 0, dimension);
      }
      if (!tryComputeBounds(new CenterCodes(centers, dimension), vector)) {
        continue;
      }
      boundedCount++;
      for (int center = 0; center < centerCount; center++) {
        double distance =
            Math.sqrt(Distance.computeSquaredDistance(vector, centers, center * dimension));
        assertThat((double) lowerBounds[OFFSET + center]).isBetween(0.0, distance * (1 - MARGIN));
        assertThat((double) upperBounds[OFFSET + center]).isGreaterThan(distance * (1 + MARGIN));
      }
    }
    assertThat(boundedCount).isGreaterThan(150);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 768})
  void boundsAreWithinThreePercentFarFromZero(int dimension) {
    float[] centers = drawComponents(MAX_CENTER_COUNT * dimension, 1000, 1);
    float[] vector = drawComponents(dimension, 1000, 1);

    assertThat(tryComputeBounds(new CenterCodes(centers, dimension), vector)).isTrue();

    for (int center = 0; center < MAX_CENTER_COUNT; center++) {
      double distance =
          Math.sqrt(Distance.computeSquaredDistance(vector, centers, center * dimension));
      assertThat((double) lowerBounds[OFFSET + center]).isGreaterThan(0.97 * distance);
      assertThat((double) upperBounds[OFFSET + center]).isLessThan(1.03 * distance);
    }
  }

  @Test
  void differenceThatOverflowsGivesNoBounds() {
    var codes = new CenterCodes(new float[] {Float.MAX_VALUE}, 1);

    assertThat(tryComputeBounds(codes, new float[] {-Float.MAX_VALUE})).isFalse();
  }

  private boolean tryComputeBounds(CenterCodes codes, float[] vector) {
    return codes.tryComputeLowerBounds(vector, scratch, lowerBounds, OFFSET)
        && codes.tryComputeUpperBounds(vector, scratch, upperBounds, OFFSET);
  }

  private double drawMagnitude() {
    return Math.scalb(1.0, random.nextInt(-150, 70));
  }

  private float[] drawComponents(int count, double offset, double spread) {
    float[] values = new float[count];
    for (int index = 0; index < count; index++) {
      values[index] = (float) (offset + spread * random.nextDouble(-1, 1));
    }
    return values;
  }
}
