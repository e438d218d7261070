package dev.coppice.geometry.clustering;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The clusters of a sample. Both lists are indexed by {@link Probe#cluster}.
 *
 * @param minNestedSize a cluster with fewer probes is ignored inside a much wider one.
 *     Near-duplicates within a cluster look like hundreds of clusters, which queries span anyway.
 */
public record Clusters(List<List<Probe>> members, List<Enclosure> balls, double minNestedSize) {
  private static final double MIN_NESTED_SHARE = 0.02;

  /**
   * The cluster indexes of {@code probes} must be consecutive from 0.
   *
   * @param capacity the probes of one cell
   */
  public static Clusters collectClusters(List<Probe> probes, double capacity) {
    List<List<Probe>> members = new ArrayList<>();
    for (Probe probe : probes) {
      while (members.size() <= probe.cluster()) {
        members.add(new ArrayList<>());
      }
      if (probe.cluster() != Probe.NO_CLUSTER) {
        members.get(probe.cluster()).add(probe);
      }
    }
    return new Clusters(
        members, members.stream().map(Enclosure::fit).toList(), MIN_NESTED_SHARE * capacity);
  }

  /** Returns {@code probes} with only the {@code maxCount} largest clusters, numbered from 0. */
  public static List<Probe> keepLargest(List<Probe> probes, int maxCount) {
    Int2IntSortedMap sizes = Probe.countByCluster(probes);
    sizes.remove(Probe.NO_CLUSTER);
    if (sizes.size() <= maxCount) {
      return probes;
    }
    var newIndexes = new Int2IntOpenHashMap();
    newIndexes.defaultReturnValue(Probe.NO_CLUSTER);
    sizes.int2IntEntrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getIntValue()))
        .limit(maxCount)
        .forEachOrdered(entry -> newIndexes.put(entry.getIntKey(), newIndexes.size()));
    return probes.stream()
        .map(probe -> probe.withCluster(newIndexes.get(probe.cluster())))
        .toList();
  }

  public int getSize(int cluster) {
    return members.get(cluster).size();
  }
}
