package dev.coppice.bench.load;

import dev.coppice.bench.report.RunRecord.RateSearchResult;
import dev.coppice.bench.report.RunRecord.Trial;
import dev.coppice.bench.workload.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;

/**
 * Finds the highest query rate without errors and with p99 within a limit. Short trials bracket and
 * bisect the rate. They overestimate it, so the result is a rate that also passed a whole phase.
 */
final class RateSearch {
  private static final int MAX_TRIAL_COUNT = 24;
  private static final double RESOLUTION = 1.04;
  private static final double MIN_RATE = 1;
  private static final double MAX_GROWTH_FACTOR = 2;

  /**
   * The first step above a rate that has failed and then passed. The highest rate is probably near,
   * and a large overload would start copies that disturb the later trials.
   */
  private static final double MIN_GROWTH_FACTOR = 1.1;

  /** The share of the best trial's rate that each successive whole phase gets. */
  private static final double[] CONFIRMATION_FACTORS = {1, 0.92, 0.8, 0.6};

  private final double p99LimitMillis;
  private final List<Trial> trials = new ArrayList<>();

  private RateSearch(double p99LimitMillis) {
    this.p99LimitMillis = p99LimitMillis;
  }

  /** Calls {@code runPhase} at least once; its last call has the returned rate unless that is 0. */
  static RateSearchResult findMaxRate(
      double initialRate,
      double p99LimitMillis,
      DoubleFunction<Trial> runTrial,
      DoubleFunction<Trial> runPhase) {
    var search = new RateSearch(p99LimitMillis);
    double bestRate = search.bisectRate(Math.max(MIN_RATE, initialRate), runTrial);
    for (double factor : CONFIRMATION_FACTORS) {
      double rate = Math.rint(bestRate * factor);
      if (search.recordTrial(runPhase.apply(rate))) {
        return new RateSearchResult(rate, List.copyOf(search.trials));
      }
    }
    return new RateSearchResult(0, List.copyOf(search.trials));
  }

  /** Returns the highest rate that passed a trial, or the next rate to try if none did. */
  private double bisectRate(double initialRate, DoubleFunction<Trial> runTrial) {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = initialRate;
    double growthFactor = MAX_GROWTH_FACTOR;
    while (trials.size() < MAX_TRIAL_COUNT && rate <= Ranges.MAX_RATE) {
      // A failure bounds the search, but may be due only to compilation, to segments that are still
      // being built or to replicas that are still being added. So the final bound is tried again.
      boolean isConverged = failedRate <= passedRate * RESOLUTION;
      rate = isConverged ? failedRate : rate;
      boolean hasPassed = recordTrial(runTrial.apply(rate));
      if (isConverged && !hasPassed) {
        break;
      }
      failedRate = isConverged ? Double.POSITIVE_INFINITY : failedRate;
      growthFactor =
          isConverged
              ? MIN_GROWTH_FACTOR
              : Math.min(MAX_GROWTH_FACTOR, growthFactor * growthFactor);
      if (hasPassed) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      double nextRate =
          Double.isInfinite(failedRate) ? growthFactor * rate : (passedRate + failedRate) / 2;
      rate = Math.max(MIN_RATE, Math.rint(nextRate));
    }
    return passedRate > 0 ? passedRate : rate;
  }

  private boolean recordTrial(Trial trial) {
    trials.add(trial);
    return trial.errorCount() == 0 && trial.p99Ms() <= p99LimitMillis;
  }
}
