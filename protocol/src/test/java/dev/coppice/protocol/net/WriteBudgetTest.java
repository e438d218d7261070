package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteBudgetTest {
  @ParameterizedTest
  @CsvSource({"128, true", "256, true", "1024, true", "1024, false"})
  void admitsTheLargestWriteBesideSmallOnes(int heapMebibytes, boolean isRelayed) {
    var budget = new WriteBudget((long) heapMebibytes << 20);
    int maxFrameBytes = (heapMebibytes << 20) / 16;

    assertThat(budget.chargeRequest(1000, false)).isNull();
    assertThat(budget.chargeRequest(maxFrameBytes, isRelayed)).isNull();
    assertThat(budget.chargeRequest(maxFrameBytes, true)).isNotNull();
    assertThat(budget.chargeRequest(1000, false)).isNull();
  }
}
