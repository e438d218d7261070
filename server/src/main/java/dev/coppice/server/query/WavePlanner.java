package dev.coppice.server.query;

import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.ReplicaPreference;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/** Decides how many of the cells that one query still needs are scanned at once. */
final class WavePlanner {
  /**
   * Each wave costs a round trip, so up to this many cells are scanned at once. A query that needs
   * more, even after a probing wave, is <em>wide</em>. Its scans have a low priority.
   */
  static final int MAX_NARROW_CELL_COUNT = 32;

  /** The nearest few cells usually give a radius that excludes most of the others. */
  private static final int PROBE_CELL_COUNT = 4;

  /**
   * With more nodes than this, a wide query costs a message per cell. Such queries share few home
   * cells, so the client takes them to a random node.
   */
  private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 32;

  private static final int LARGE_CLUSTER_WINDOW_SIZE = 16;
  private static final int SMALL_CLUSTER_WINDOW_SIZE = 256;

  /**
   * A smaller wave prefers local replicas: its messages would cost more than shared passes save.
   */
  private static final int MIN_AFFINITY_WAVE_SIZE = 4;

  interface ScanStarter {
    void startScan(long label, ReplicaPreference preference);
  }

  private final ClusterMap map;
  private final NeighborMerger neighbors;
  private final ScanStarter starter;
  private @Nullable ScanWindow window;
  private boolean hasProbed;
  private boolean isWide;

  WavePlanner(ClusterMap map, NeighborMerger neighbors, ScanStarter starter) {
    this.map = map;
    this.neighbors = neighbors;
    this.starter = starter;
  }

  boolean isWide() {
    return isWide;
  }

  /**
   * Starts scans of {@code labels}, which are sorted by their lower bounds. Returns false instead
   * if the query is wide and another node should coordinate it.
   *
   * @param isRandomCoordinator the client has already taken the query to a random node
   */
  boolean tryStartWave(
      LongList labels, Long2DoubleMap lowerBounds, int inFlightCount, boolean isRandomCoordinator) {
    int count = labels.size();
    if (!hasProbed && (count > MAX_NARROW_CELL_COUNT || neighbors.isIncomplete())) {
      hasProbed = true;
      count = Math.min(count, PROBE_CELL_COUNT);
    }
    if (count <= MAX_NARROW_CELL_COUNT) {
      ReplicaPreference preference =
          count >= MIN_AFFINITY_WAVE_SIZE
              ? ReplicaPreference.CACHE_AFFINITY
              : ReplicaPreference.LEAST_LOADED;
      labels.subList(0, count).forEach((long label) -> starter.startScan(label, preference));
      return true;
    }
    if (isClusterLarge() && !isRandomCoordinator) {
      return false;
    }
    isWide = true;
    var newWindow = new ScanWindow();
    labels.forEach((long label) -> newWindow.add(label, lowerBounds.get(label)));
    window = newWindow;
    continueWave(inFlightCount);
    return true;
  }

  /** Without a radius few scans are in flight, because each would read its whole cell. */
  void continueWave(int inFlightCount) {
    if (window != null) {
      int size =
          isClusterLarge() || neighbors.isIncomplete()
              ? LARGE_CLUSTER_WINDOW_SIZE
              : SMALL_CLUSTER_WINDOW_SIZE;
      window.startScans(
          size - inFlightCount,
          neighbors.getSquaredRadius(),
          label -> starter.startScan(label, ReplicaPreference.CACHE_AFFINITY));
    }
  }

  /** Starts no further scans of the current wave. */
  void cancelWave() {
    window = null;
  }

  private boolean isClusterLarge() {
    return map.getNodes().size() > MAX_SMALL_CLUSTER_NODE_COUNT;
  }
}
