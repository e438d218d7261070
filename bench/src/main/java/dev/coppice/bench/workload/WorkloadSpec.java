package dev.coppice.bench.workload;

import static dev.coppice.bench.workload.Ranges.MAX_RATE;
import static dev.coppice.bench.workload.Ranges.checkRange;

import dev.coppice.bench.data.Dataset;
import dev.coppice.bench.data.Family;
import dev.coppice.bench.data.Rows;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that determine a generated workload.
 *
 * @param files existing data that replaces the family, limited to {@code count} rows
 * @param hotQueryShare the share of the queries that go to a hotspot
 * @param hotWriteRate additional writes per second on the region of a hotspot
 * @param isDrifting whether growth inserts one cluster after another
 */
public record WorkloadSpec(
    Scenario scenario,
    Family family,
    @Nullable DataFiles files,
    long count,
    long seed,
    int dimension,
    int clusterSize,
    int k,
    double durationSeconds,
    double queryRate,
    double writeRate,
    double hotQueryShare,
    double hotWriteRate,
    boolean isDrifting)
    implements WorkloadSource {
  public static final long MAX_COUNT = 100_000_000_000L;
  public static final double DEFAULT_HOT_QUERY_SHARE = 0.4;
  private static final int MAX_CLUSTER_COUNT = 1_000_000;

  /** The paths of two .npy matrices. */
  public record DataFiles(String base, String queries) {}

  public WorkloadSpec {
    checkRange("count", (double) count, 1, (double) MAX_COUNT);
    checkRange("dimension", dimension, 1, Limits.MAX_DIMENSION);
    checkRange(
        "cluster_size",
        clusterSize,
        files == null ? (double) Math.ceilDiv(count, MAX_CLUSTER_COUNT) : 1,
        Integer.MAX_VALUE);
    checkRange("k", k, 1, Limits.MAX_K);
    checkRange("duration", durationSeconds, 0.1, Ranges.MAX_DURATION_SECONDS);
    checkRange("query_rate", queryRate, 0, MAX_RATE);
    checkRange("write_rate", writeRate, 0, MAX_RATE);
    checkRange("hot_query_share", hotQueryShare, 0, 1);
    checkRange("hot_write_rate", hotWriteRate, 0, MAX_RATE);
  }

  /** Returns the workload, whose rows are computed when they are read. */
  @Override
  public Workload openWorkload() throws IOException {
    Dataset dataset =
        files == null
            ? family.createDataset(count, dimension, clusterSize, seed)
            : Dataset.wrapRows(
                Rows.open(Path.of(files.base())).limit(count),
                Rows.open(Path.of(files.queries())),
                seed);
    return new ScenarioBuilder(this, dataset).buildWorkload();
  }
}
