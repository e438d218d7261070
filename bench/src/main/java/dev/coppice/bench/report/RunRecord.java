package dev.coppice.bench.report;

import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.workload.WorkloadSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one load generator observed. Times are nanoseconds since the epoch.
 *
 * @param load null if the generator did not load the base
 * @param lostWrites a description of each written id whose final state is impossible
 * @param unverifiedWriteCount the written ids whose final state could not be read
 */
public record RunRecord(
    WorkloadSource workload,
    int generatorIndex,
    int generatorCount,
    @Nullable LoadResult load,
    List<PhaseRecord> phases,
    List<WriteEvent> writes,
    List<String> lostWrites,
    long unverifiedWriteCount,
    @Nullable StaleClientResult staleClients) {

  /** The time from the start of partitioning until the last point was durable. */
  public record LoadResult(long pointCount, double durationS, double pointsPerS) {}

  /**
   * One phase.
   *
   * @param offeredQps the rate of all generators together
   * @param usage null unless this is generator 0
   * @param rateSearch null unless the highest rate was searched
   */
  public record PhaseRecord(
      double offeredQps,
      double durationS,
      Measurement measurement,
      double clientCpuS,
      @Nullable ClusterUsage usage,
      List<Answer> answers,
      @Nullable RateSearchResult rateSearch) {}

  /** The highest rate that was sustained for a whole phase, or 0, and the trials that led to it. */
  public record RateSearchResult(double maxRateQps, List<Trial> trials) {}

  /** One trial of a rate search. */
  public record Trial(double offeredQps, double p99Ms, long errorCount) {}

  /**
   * The first queries of clients with an old routing tree, beside the same queries of a new client.
   *
   * @param widerQueryCount the queries that visited more cells than the new client's
   * @param syncedFactCount the map facts that all stale clients fetched
   * @param treeNodeCount the size of the current routing tree
   */
  public record StaleClientResult(
      long clientCount,
      long errorCount,
      long staleCellsVisited,
      long freshCellsVisited,
      long widerQueryCount,
      long syncedFactCount,
      int treeNodeCount) {
    public StaleClientResult addResult(StaleClientResult other) {
      return new StaleClientResult(
          clientCount + other.clientCount,
          errorCount + other.errorCount,
          staleCellsVisited + other.staleCellsVisited,
          freshCellsVisited + other.freshCellsVisited,
          widerQueryCount + other.widerQueryCount,
          syncedFactCount + other.syncedFactCount,
          Math.max(treeNodeCount, other.treeNodeCount));
    }
  }
}
