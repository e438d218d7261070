package dev.coppice.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CollectionImportTest {
  @ParameterizedTest
  @CsvSource({
    "50000000, 64, 256, 256, 1",
    "50000000, 768, 256, 256, 8",
    "1000000000, 64, 256, 256, 8",
    "1000000000, 64, 256, 16, 8",
    "1000000000, 64, 64, 256, 2",
    "1000000000, 64, 4, 256, 1",
    "10000000, 64, 3, 3, 3"
  })
  void importersTogetherSpoolAtMostEightParts(
      long pointCount, int dimension, int backupShardCount, int clusterShardCount, int expected) {
    assertThat(
            CollectionImport.chooseImporterCount(
                pointCount, dimension, backupShardCount, clusterShardCount))
        .isEqualTo(expected);
  }
}
