package dev.coppice.bench.load;

import static dev.coppice.bench.workload.Ranges.checkRange;

import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.bench.workload.Ranges;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * How a workload is replayed. Counts and rates are totals over all generators.
 *
 * @param threadCount the event loops of this generator
 * @param queryRate overrides the query rate of every phase
 * @param p99LimitMillis if present, the highest query rate within this limit is searched
 * @param checkCount the answers to check, over all phases
 * @param settleSeconds the longest wait for pending rebalancing before the warm-up
 * @param startAtMillis the epoch time at which the first phase starts
 * @param isUndoEnabled whether the written ids get their base state back after the run
 * @param filter that of every query; null if the points have no payloads
 */
public record BenchOptions(
    Generator generator,
    int clientCount,
    int threadCount,
    @Nullable Double queryRate,
    @Nullable Double p99LimitMillis,
    int checkCount,
    double settleSeconds,
    double warmUpSeconds,
    @Nullable Long startAtMillis,
    boolean isUndoEnabled,
    @Nullable IdFilter filter) {

  /** One of {@code count} processes that share a run. */
  public record Generator(int index, int count) {
    public static final Generator SINGLE = new Generator(0, 1);

    public Generator {
      checkRange("generator_count", count, 1, 10_000);
      checkRange("generator_index", index, 0, count - 1);
    }

    /** Returns whether this generator sends the writes to {@code id}. */
    boolean ownsId(long id) {
      return Math.floorMod(HashCommon.mix(id), count) == index;
    }

    /** Returns this generator's part of {@code total}; the parts add up to it. */
    int getShare(int total) {
      return Math.ceilDiv(total - index, count);
    }
  }

  public BenchOptions {
    checkRange("clients", clientCount, generator.count(), 100_000);
    checkRange("threads", threadCount, 1, 1_000);
    checkRange("check_count", checkCount, 0, 10_000_000);
    checkRange("settle", settleSeconds, 0, 86_400);
    checkRange("warm_up", warmUpSeconds, 0, 86_400);
    if (filter != null) {
      checkRange("filter_percent", filter.percent(), 0, 100);
    }
    if (queryRate != null) {
      checkRange("query_rate", queryRate, 0, Ranges.MAX_RATE);
    }
    if (p99LimitMillis != null) {
      checkRange("p99_limit_ms", p99LimitMillis, 0.01, 10_000);
      if (generator.count() > 1) {
        throw new IllegalArgumentException(
            "the rate search needs generator_count=1, not " + generator.count());
      }
    }
    if (startAtMillis != null) {
      checkRange(
          "start_at - now, in seconds,",
          (startAtMillis - System.currentTimeMillis()) / 1e3,
          0,
          86_400);
    }
  }
}
