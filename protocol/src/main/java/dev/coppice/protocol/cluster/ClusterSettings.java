package dev.coppice.protocol.cluster;

/**
 * Settings that are fixed when a cluster is created.
 *
 * @param maxCellSize the {@linkplain #computeCellSize size} above which a cell splits
 * @param isBalancerEnabled whether the cluster reacts to query load. {@code --no-balancer} saves
 *     the copies for caches and moves, but a hotspot then saturates the nodes of its cell. Use it
 *     as the baseline of a benchmark. See journal/balancer.md.
 * @param isLeaseEnabled ignored. Releases up to 0.6.0 read under leases if it is true.
 * @param isDiskTrusted ignored. Releases up to 0.6.0 stored their option {@code --trust-disks} in
 *     it.
 */
public record ClusterSettings(
    int dimension,
    int shardCount,
    int maxCellSize,
    boolean isBalancerEnabled,
    boolean isLeaseEnabled,
    boolean isDiskTrusted) {
  /** The count never changes, so it suits 3 billion points: a shard then has 3.4 GB. */
  public static final int DEFAULT_SHARD_COUNT = 256;

  public static final int DEFAULT_MAX_CELL_SIZE = 130_000;

  /** With the default {@code maxCellSize}, a cell has up to 254 MiB of payloads. */
  private static final int PAYLOAD_BYTES_PER_POINT = 2048;

  /** The voters of a cell, in a cluster with at least as many nodes. */
  public static final int CELL_VOTER_COUNT = 3;

  /** The voters of the directory and of an ID shard, in a cluster with at least as many nodes. */
  public static final int METADATA_VOTER_COUNT = 5;

  public ClusterSettings(
      int dimension, int shardCount, int maxCellSize, boolean isBalancerEnabled) {
    this(dimension, shardCount, maxCellSize, isBalancerEnabled, false, false);
  }

  public CollectionSpec getDefaultCollection() {
    return CollectionSpec.createDefault(dimension, shardCount);
  }

  /** Returns the number of a cell's points, or more if their payloads are large. */
  public static long computeCellSize(long pointCount, long payloadBytes) {
    return Math.max(pointCount, payloadBytes / PAYLOAD_BYTES_PER_POINT);
  }

  /** Returns how many points fit into a cell, if their payloads are like those of these points. */
  public int getMaxPointCount(long pointCount, long payloadBytes) {
    long size = computeCellSize(pointCount, payloadBytes);
    return size == pointCount ? maxCellSize : (int) Math.max(1, maxCellSize * pointCount / size);
  }
}
