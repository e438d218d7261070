package dev.coppice.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LeaderCapacityTest {

  @ParameterizedTest
  @CsvSource({
    // Messages alone get half a core.
    "300000, 0, 64, 416",
    // A real leader of 77 read replicas was at 70 to 90% with these writes.
    "100000, 5000, 64, 76",
    "100000, 5000, 16, 76",
    "100000, 500, 1024, 58",
    "100000, 50000, 64, 4",
    "100000, 1000000, 64, 1",
    "0, 0, 64, 2147483647"
  })
  void countsMessagesAndReplicatedBytes(
      double messageNanos, double writeRate, int dimension, int expectedCount) {
    assertThat(LeaderCapacity.estimateMaxMemberCount(messageNanos, writeRate, dimension))
        .isEqualTo(expectedCount);
  }
}
