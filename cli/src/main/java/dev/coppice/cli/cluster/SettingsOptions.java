package dev.coppice.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.cli.common.Arguments;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that are fixed when a cluster is created. */
public final class SettingsOptions {

  private static final int MIN_CELL_SIZE = 16;

  @Option(
      names = "--dimension",
      paramLabel = "N",
      description =
          "The components per vector (default: " + LocalClusterOptions.DEFAULT_DIMENSION + ").")
  private @Nullable Integer dimension;

  @Option(
      names = "--max-cell-size",
      paramLabel = "POINTS",
      description =
          "The size above which a cell splits (default: "
              + ClusterSettings.DEFAULT_MAX_CELL_SIZE
              + ").")
  private @Nullable Integer maxCellSize;

  @Option(
      names = "--id-shards",
      paramLabel = "N",
      description =
          "The number of ID shards (default: "
              + ClusterSettings.DEFAULT_SHARD_COUNT
              + ", but "
              + LocalClusterOptions.DEFAULT_SHARD_COUNT
              + " for 'cluster start').")
  private @Nullable Integer shardCount;

  /** {@link ClusterSettings} gives the trade-off; see journal/balancer.md. */
  @Option(names = "--no-balancer", description = "Do not react to query load.")
  private boolean isBalancerDisabled;

  // These options were removed. They are parsed only to tell the operator what to do.
  @Option(names = "--no-leases", hidden = true)
  private boolean hasNoLeasesOption;

  @Option(names = "--trust-disks", hidden = true)
  private boolean hasTrustDisksOption;

  /** Returns {@code defaults} with the values that the command line gives. */
  public ClusterSettings applyTo(ClusterSettings defaults) {
    if (hasNoLeasesOption) {
      throw new IllegalArgumentException(
          "--no-leases was removed, because a majority now confirms every read. Remove the option;"
              + " existing data is kept");
    }
    if (hasTrustDisksOption) {
      throw new IllegalArgumentException(
          "--trust-disks was removed from this command, because one restored disk could lose"
              + " acknowledged writes. Remove the option; existing data is kept. If groups then"
              + " wait for a node that is gone, run `coppice recover`");
    }
    return new ClusterSettings(
        Arguments.checkRange(
            "--dimension",
            requireNonNullElse(dimension, defaults.dimension()),
            1,
            Limits.MAX_DIMENSION),
        Arguments.checkRange(
            "--id-shards",
            requireNonNullElse(shardCount, defaults.shardCount()),
            1,
            Ids.MAX_DEFAULT_SHARD_COUNT),
        Arguments.checkRange(
            "--max-cell-size",
            requireNonNullElse(maxCellSize, defaults.maxCellSize()),
            MIN_CELL_SIZE,
            Integer.MAX_VALUE),
        defaults.isBalancerEnabled() && !isBalancerDisabled);
  }
}
