package dev.coppice.bench.history;

import java.util.List;
import java.util.Map;

/**
 * The result of checking histories.
 *
 * @param counts the number of requests of each kind and outcome, by snake_case name
 * @param faults the faults by kind
 * @param availabilityChecked false if the histories record no fault, so that any error may have
 *     been justified
 * @param violationCounts has every promise as a key
 * @param violations the first few for each promise
 */
public record HistoryReport(
    Map<String, Long> counts,
    Map<String, FaultSummary> faults,
    boolean availabilityChecked,
    Map<Promise, Long> violationCounts,
    List<Violation> violations) {

  /**
   * The faults of one kind, and the slowest requests that overlapped one of them while no other
   * node was impaired.
   */
  public record FaultSummary(int count, long maxReadMillis, long maxWriteMillis) {
    FaultSummary combine(FaultSummary other) {
      return new FaultSummary(
          count + other.count,
          Math.max(maxReadMillis, other.maxReadMillis),
          Math.max(maxWriteMillis, other.maxWriteMillis));
    }
  }
}
