package dev.coppice.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a local cluster. Node {@code i} listens on {@code basePort + 2i} and serves HTTP on
 * the next port.
 *
 * @param coresPerNode the cores to which each node is pinned, or 0 for no pinning
 * @param firstCore the lowest core number that pinning uses
 * @param isChurnEnabled whether the cluster splits, merges and moves cells continuously
 * @param advertiseAddresses the address that each node advertises, such as that of a proxy; a node
 *     without an entry advertises its listen address
 */
public record LocalClusterOptions(
    int nodeCount,
    int basePort,
    ClusterSettings settings,
    int coresPerNode,
    int firstCore,
    @Nullable String credentialsDirectory,
    boolean isChurnEnabled,
    List<String> advertiseAddresses) {
  public static final int DEFAULT_BASE_PORT = 7400;
  public static final int DEFAULT_DIMENSION = 64;

  /** Enough for the points of one machine. With fewer shards, more writes share a log entry. */
  public static final int DEFAULT_SHARD_COUNT = 16;

  public static final ClusterSettings DEFAULT_SETTINGS =
      new ClusterSettings(
          DEFAULT_DIMENSION, DEFAULT_SHARD_COUNT, ClusterSettings.DEFAULT_MAX_CELL_SIZE, true);

  static final String HOST = "127.0.0.1";
  static final int PORTS_PER_NODE = 2;

  private static final int MAX_SEED_COUNT = 32;
  private static final int MAX_PORT = 65_535;

  public LocalClusterOptions {
    if (nodeCount < 1) {
      throw new IllegalArgumentException("--nodes=%d is less than 1".formatted(nodeCount));
    }
    long lastPort = basePort + (long) PORTS_PER_NODE * nodeCount - 1;
    if (basePort < 1 || lastPort > MAX_PORT) {
      throw new IllegalArgumentException(
          "--base-port=%d and --nodes=%d need ports up to %d; valid ports are 1 to %d"
              .formatted(basePort, nodeCount, lastPort, MAX_PORT));
    }
    if (coresPerNode < 0 || firstCore < 0) {
      throw new IllegalArgumentException(
          "--cores-per-node=%d and --first-core=%d must not be negative"
              .formatted(coresPerNode, firstCore));
    }
    advertiseAddresses = List.copyOf(advertiseAddresses);
  }

  /** Returns the options of a cluster without pinning, credentials, churn or proxies. */
  public static LocalClusterOptions create(int nodeCount, int basePort, ClusterSettings settings) {
    return new LocalClusterOptions(nodeCount, basePort, settings, 0, 0, null, false, List.of());
  }

  public LocalClusterOptions withPinning(int newCoresPerNode, int newFirstCore) {
    return new LocalClusterOptions(
        nodeCount,
        basePort,
        settings,
        newCoresPerNode,
        newFirstCore,
        credentialsDirectory,
        isChurnEnabled,
        advertiseAddresses);
  }

  public LocalClusterOptions withCredentials(Path directory) {
    return new LocalClusterOptions(
        nodeCount,
        basePort,
        settings,
        coresPerNode,
        firstCore,
        directory.toAbsolutePath().toString(),
        isChurnEnabled,
        advertiseAddresses);
  }

  public LocalClusterOptions withChurn(boolean isEnabled) {
    return new LocalClusterOptions(
        nodeCount,
        basePort,
        settings,
        coresPerNode,
        firstCore,
        credentialsDirectory,
        isEnabled,
        advertiseAddresses);
  }

  public LocalClusterOptions withAdvertiseAddresses(List<String> addresses) {
    return new LocalClusterOptions(
        nodeCount,
        basePort,
        settings,
        coresPerNode,
        firstCore,
        credentialsDirectory,
        isChurnEnabled,
        addresses);
  }

  public int getPort(int nodeIndex) {
    return basePort + PORTS_PER_NODE * nodeIndex;
  }

  public String getListenAddress(int nodeIndex) {
    return HOST + ":" + getPort(nodeIndex);
  }

  /** Returns the address by which clients and other nodes know the node. */
  public String getAddress(int nodeIndex) {
    return nodeIndex < advertiseAddresses.size()
        ? advertiseAddresses.get(nodeIndex)
        : getListenAddress(nodeIndex);
  }

  public String getHttpUrl(int nodeIndex) {
    return "%s://%s:%d"
        .formatted(credentialsDirectory == null ? "http" : "https", HOST, getPort(nodeIndex) + 1);
  }

  @JsonIgnore
  public List<String> getSeeds() {
    return IntStream.range(0, Math.min(nodeCount, MAX_SEED_COUNT))
        .mapToObj(this::getAddress)
        .toList();
  }

  /** Throws unless these options can run the cluster that was created with {@code previous}. */
  void checkCompatibleWith(LocalClusterOptions previous) {
    if (nodeCount < previous.nodeCount) {
      throw new IllegalArgumentException(
          "--nodes=%d is less than the %d nodes of the existing cluster"
              .formatted(nodeCount, previous.nodeCount));
    }
    checkUnchanged("--base-port", previous.basePort, basePort);
    checkUnchanged("--dimension", previous.settings.dimension(), settings.dimension());
    checkUnchanged("--id-shards", previous.settings.shardCount(), settings.shardCount());
    checkUnchanged("--max-cell-size", previous.settings.maxCellSize(), settings.maxCellSize());
    checkUnchanged(
        "--no-balancer", !previous.settings.isBalancerEnabled(), !settings.isBalancerEnabled());
  }

  private static void checkUnchanged(String option, Object previousValue, Object value) {
    if (!value.equals(previousValue)) {
      throw new IllegalArgumentException(
          "%s=%s, but the cluster in this directory was created with %s=%s"
              .formatted(option, value, option, previousValue));
    }
  }
}
