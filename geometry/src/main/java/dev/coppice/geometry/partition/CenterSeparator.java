package dev.coppice.geometry.partition;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.clustering.ClusterFinder;
import dev.coppice.geometry.clustering.Clusters;
import dev.coppice.geometry.clustering.Enclosure;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides bounded leaves by the centers of the clusters that visit them, until each leaf serves one
 * cluster.
 */
final class CenterSeparator {
  /** A leaf is divided for a cluster only if this share of the cluster's probes visit it. */
  private static final double MIN_VISITOR_SHARE = 0.02;

  /** A cluster with this share of its points in a leaf gets a center there. */
  private static final double MIN_MEMBER_SHARE = 0.1;

  /**
   * A cluster that arrives under existing bisectors visits all their leaves. Dividing each of them
   * would double the subtree for every such cluster, so a plan divides only the most visited.
   */
  private static final int MAX_SPARSE_LEAF_COUNT = 4;

  private final int[] sizes;
  private final List<Enclosure> clusterBalls;
  private final double minNestedSize;

  CenterSeparator(Clusters clusters) {
    sizes = clusters.members().stream().mapToInt(List::size).toArray();
    clusterBalls = clusters.balls();
    minNestedSize = clusters.minNestedSize();
  }

  /** Divides the leaves that several clusters visit, and returns the new leaves by cluster. */
  List<List<Region>> separateCenters(List<Region> regions) {
    divideLeaves(regions);
    return groupLeaves(regions);
  }

  /** Divides those leaves at or below {@code regions} that several clusters visit. */
  private void divideLeaves(List<Region> regions) {
    List<Region> leaves = new ArrayList<>(Region.listLeaves(regions));
    leaves.sort(Comparator.comparingInt(leaf -> -leaf.visitors.size()));
    int sparseLeafCount = 0;
    for (Region leaf : leaves) {
      boolean isSparse = isSparse(leaf);
      if (!isSparse || sparseLeafCount < MAX_SPARSE_LEAF_COUNT) {
        divideByCenters(leaf);
        sparseLeafCount += isSparse && leaf.getDivision() != null ? 1 : 0;
      }
    }
  }

  /** Returns the leaves that each cluster visits most, and singly those that serve no cluster. */
  List<List<Region>> groupLeaves(List<Region> regions) {
    List<List<Region>> units = new ArrayList<>();
    Map<Integer, List<Region>> unitsByCluster = new HashMap<>();
    for (Region leaf : Region.listLeaves(regions)) {
      int cluster = findDominantCluster(leaf);
      List<Region> unit =
          cluster == Probe.NO_CLUSTER
              ? new ArrayList<>()
              : unitsByCluster.computeIfAbsent(cluster, _ -> new ArrayList<>());
      if (unit.isEmpty()) {
        units.add(unit);
      }
      unit.add(leaf);
    }
    return units;
  }

  /**
   * Gives a center to the dominant cluster, and to each other cluster that has many points in the
   * leaf. Without this test each split would repeat the bisectors that already bound the leaf, and
   * the tree would grow exponentially.
   */
  private void divideByCenters(Region leaf) {
    int dominant = findDominantCluster(leaf);
    if (Double.isInfinite(leaf.enclosingRadius)) {
      return;
    }
    Int2IntSortedMap memberCounts = Probe.countByCluster(leaf.members);
    List<float[]> centers = new ArrayList<>();
    for (int cluster : streamVisitingClusters(leaf).toArray()) {
      if (cluster == dominant || memberCounts.get(cluster) >= MIN_MEMBER_SHARE * sizes[cluster]) {
        centers.add(clusterBalls.get(cluster).hideDuplicatedCenter(leaf.visitors).center());
      }
    }
    if (centers.size() > 1) {
      leaf.refine(new Division.NearestCenter(Vectors.concatenate(centers), centers.size()));
    }
  }

  /** Returns whether the leaf holds only small fragments of clusters. */
  private boolean isSparse(Region leaf) {
    Int2IntSortedMap memberCounts = Probe.countByCluster(leaf.members);
    return streamVisitingClusters(leaf)
        .noneMatch(cluster -> memberCounts.get(cluster) >= MIN_MEMBER_SHARE * sizes[cluster]);
  }

  /** Returns the clusters of which a significant share of the probes visit {@code leaf}. */
  IntStream streamVisitingClusters(Region leaf) {
    return streamAllVisitingClusters(leaf).filter(cluster -> !isSmallAndNested(cluster, leaf));
  }

  /** The same, with the small clusters that are nested in a much wider leaf. */
  IntStream streamAllVisitingClusters(Region leaf) {
    Int2IntSortedMap counts = Probe.countByCluster(leaf.visitors);
    return Arrays.stream(counts.keySet().toIntArray())
        .filter(cluster -> cluster != Probe.NO_CLUSTER)
        .filter(cluster -> counts.get(cluster) >= MIN_VISITOR_SHARE * sizes[cluster]);
  }

  private boolean isSmallAndNested(int cluster, Region leaf) {
    return sizes[cluster] < minNestedSize
        && Double.isFinite(leaf.enclosingRadius)
        && clusterBalls.get(cluster).radius() < Enclosure.MAX_RADIUS_RATIO * leaf.enclosingRadius;
  }

  /** An unbounded leaf serves no cluster, so that it is never cut together with one. */
  private int findDominantCluster(Region leaf) {
    // The ball of a small cluster may have more visitors from a large neighbor than members.
    boolean usesMembers = leaf.members.size() >= ClusterFinder.MIN_CLUSTER_SIZE;
    Int2IntSortedMap counts = Probe.countByCluster(usesMembers ? leaf.members : leaf.visitors);
    int dominant = Probe.NO_CLUSTER;
    for (int cluster : counts.keySet()) {
      if (counts.get(cluster) > counts.get(dominant) && Double.isFinite(leaf.enclosingRadius)) {
        dominant = cluster;
      }
    }
    return dominant;
  }
}
