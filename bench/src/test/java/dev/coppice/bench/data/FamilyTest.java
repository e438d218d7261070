package dev.coppice.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.coppice.geometry.Distance;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FamilyTest {
  @ParameterizedTest
  @EnumSource(Family.class)
  void rowDependsOnlyOnSeedAndIndex(Family family) {
    Dataset dataset = family.createDataset(1000, 7, 100, 1);
    float[] row = family.createDataset(1000, 7, 100, 1).base().readRow(999);
    assertThat(dataset.base().readRows(0, 1000)).endsWith(row);
    assertThat(family.createDataset(1000, 7, 100, 2).base().readRow(999)).isNotEqualTo(row);
    assertThat(dataset.uniformQueries().readRow(999)).isNotEqualTo(row);
  }

  /** Blobs: 1 + E[sigma^2]. Drives: 1 + 0.5^2 + 10 * 0.12^2 + 0.03^2. */
  @ParameterizedTest
  @CsvSource({"BLOBS, 1.043", "DRIVES, 1.395"})
  void hasVarianceOfItsDefinition(Family family, double expectedVariance) {
    Rows base = family.createDataset(20_000, 64, 20, 3).base();
    double[] squaredNorms =
        LongStream.range(0, base.count())
            .mapToDouble(row -> Distance.computeSquaredDistance(base.readRow(row), new float[64]))
            .toArray();
    assertThat(Arrays.stream(squaredNorms).average().orElseThrow() / 64)
        .isCloseTo(expectedVariance, withinPercentage(10));
  }

  @Test
  void townsHaveDuplicatesAndFarOutliers() {
    Rows base = Family.TOWNS.createDataset(100_000, 16, 1_500, 5).base();
    double[] squaredNorms =
        LongStream.range(0, base.count())
            .mapToDouble(row -> Distance.computeSquaredDistance(base.readRow(row), new float[16]))
            .sorted()
            .toArray();
    assertThat(base.count() - Arrays.stream(squaredNorms).distinct().count()).isBetween(200L, 600L);
    assertThat(squaredNorms[99_999]).isGreaterThan(25 * squaredNorms[99_900]);
  }

  @Test
  void regionHoldsRequestedFractionOfBase() {
    Dataset dataset = Family.DRIVES.createDataset(20_000, 16, 2_000, 4);
    Rows region = dataset.findRegion(0.005, new SplittableRandom(4));
    float[] center = region.readRow(0);
    double squaredRadius =
        Distance.computeSquaredDistance(center, region.readRow(region.count() - 1));
    assertThat(
            LongStream.range(0, 20_000)
                .filter(
                    row ->
                        Distance.computeSquaredDistance(center, dataset.base().readRow(row))
                            <= squaredRadius)
                .count())
        .isBetween(60L, 140L);
  }

  @Test
  void shuffledBaseOfExistingDataIsPermutation() {
    var rows = new Rows(1, 6, row -> new float[] {(float) row});
    assertThat(Dataset.wrapRows(rows, rows, 1).shuffledBase().readRows(0, 6))
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
  }
}
