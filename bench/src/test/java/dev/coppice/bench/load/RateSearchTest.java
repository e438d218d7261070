package dev.coppice.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.report.RunRecord.Trial;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateSearchTest {
  @ParameterizedTest
  @CsvSource({
    "2000, 137000, 137000, 130000",
    "500000, 9000, 9000, 8500",
    "2000, 50000, 45000, 39000",
    "2000, 0, 0, 0"
  })
  void findsRateThatWholePhaseSustains(
      double initialRate, double trialCapacity, double phaseCapacity, double minExpectedRate) {
    DoubleFunction<Trial> runTrial = rate -> new Trial(rate, rate <= trialCapacity ? 5 : 100, 0);
    DoubleFunction<Trial> runPhase = rate -> new Trial(rate, 5, rate <= phaseCapacity ? 0 : 1);
    assertThat(RateSearch.findMaxRate(initialRate, 25, runTrial, runPhase).maxRateQps())
        .isBetween(minExpectedRate, phaseCapacity);
  }

  @Test
  void recoversFromEarlyFailures() {
    var trialCount = new AtomicInteger();
    DoubleFunction<Trial> run =
        rate -> new Trial(rate, trialCount.incrementAndGet() > 3 && rate <= 40_000 ? 5 : 100, 0);
    assertThat(RateSearch.findMaxRate(16_000, 25, run, run).maxRateQps())
        .isBetween(38_000.0, 40_000.0);
  }
}
