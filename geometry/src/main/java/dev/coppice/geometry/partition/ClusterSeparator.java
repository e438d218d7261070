package dev.coppice.geometry.partition;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Refines a draft until each leaf serves one cluster.
 *
 * <p>Balls come first, so that the space between the clusters stays in one remainder and a cluster
 * that arrives later is not cut by boundaries that predate it. Bisectors prune better than balls,
 * so a ball that the queries of several clusters intersect is then divided by their centers.
 */
final class ClusterSeparator {
  /** A ball is at most this fraction of the radius of the ball that it is nested in. */
  private static final double MAX_RADIUS_RATIO = 0.5;

  /** A leaf is divided for a cluster only if this share of the cluster's probes visit it. */
  private static final double MIN_VISITOR_SHARE = 0.02;

  /** A cluster with this share of its points in a leaf gets a center there. */
  private static final double MIN_MEMBER_SHARE = 0.1;

  /** Any other cluster gets one if that ends this share of its visits to the dominant cluster. */
  private static final double MIN_PRUNED_SHARE = 0.7;

  /**
   * A cluster that arrives under existing bisectors visits all their leaves. Dividing each of them
   * would double the subtree for every such cluster, so a plan divides only the most visited.
   */
  private static final int MAX_SPARSE_LEAF_COUNT = 4;

  /** Limits the growth of a ball that takes in the clusters that it overlaps. */
  private static final double MAX_GROWTH = 1.5;

  /** A bulk import starts with balls only if a probe visits at most this many on average. */
  private static final double MAX_BALL_VISITS = 2;

  /** Enclosures form one group if their centers are within this many median member distances. */
  private static final double GROUP_DISTANCE_RATIO = 1;

  /** The leaves that one cluster visits most, or one leaf that serves no cluster. */
  record Unit(int cluster, List<Region> leaves) {}

  private final List<List<Probe>> clusters = new ArrayList<>();
  private final List<Enclosure> clusterBalls;

  /** Overlapping clusters share an enclosure. */
  private final List<Enclosure> enclosures = new ArrayList<>();

  private final int[] enclosureIndexes;

  /** The cluster indexes of {@code probes} must be consecutive from 0. */
  ClusterSeparator(List<Probe> probes) {
    for (Probe probe : probes) {
      while (clusters.size() <= probe.cluster()) {
        clusters.add(new ArrayList<>());
      }
      if (probe.cluster() != Probe.NO_CLUSTER) {
        clusters.get(probe.cluster()).add(probe);
      }
    }
    clusterBalls = clusters.stream().map(Enclosure::fit).toList();
    enclosureIndexes = new int[clusters.size()];
    Arrays.fill(enclosureIndexes, -1);
    if (!clusters.isEmpty()) {
      DistanceEstimator table =
          Vectors.createEstimator(clusterBalls.stream().map(Enclosure::center).toList());
      IntStream.range(0, clusters.size())
          .boxed()
          .sorted(Comparator.comparingInt(cluster -> -clusters.get(cluster).size()))
          .forEachOrdered(cluster -> addEnclosure(cluster, table));
    }
  }

  /** Refines {@code draft}, and returns its leaves grouped by cluster. */
  List<Unit> separate(DraftTree draft) {
    draft.listLeaves().forEach(this::divideByBalls);
    return separateWithinBalls(draft);
  }

  /**
   * Like {@link #separate}, for a draft that is all of space and a sample of all the data. If most
   * queries would intersect several balls, each ball would need a center for nearly every cluster,
   * so bisectors between the groups of overlapping clusters come first.
   */
  List<Unit> separateWholeSpace(DraftTree draft) {
    Region root = draft.listLeaves().getFirst();
    List<float[]> groupCenters = findGroupCenters();
    if (groupCenters.size() < 2 || computeMeanBallVisits() <= MAX_BALL_VISITS) {
      return separate(draft);
    }
    Division division =
        new Division.NearestCenter(Vectors.concatenate(groupCenters), groupCenters.size());
    for (Region group : root.refine(division)) {
      List<Probe> members =
          group.members.stream().filter(probe -> probe.cluster() != Probe.NO_CLUSTER).toList();
      if (!members.isEmpty()) {
        group.refine(createBalls(List.of(Enclosure.fit(members))));
      }
    }
    return separateWithinBalls(draft);
  }

  /** Returns the center of each set of enclosures that lie within each other's bulk. */
  private List<float[]> findGroupCenters() {
    if (enclosures.isEmpty()) {
      return List.of();
    }
    DistanceEstimator centers =
        Vectors.createEstimator(enclosures.stream().map(Enclosure::center).toList());
    double[] squaredDistances = new double[enclosures.size()];
    DisjointSets groups = new DisjointSets(enclosures.size());
    for (int outer = 0; outer < enclosures.size(); outer++) {
      centers.estimateSquaredDistances(enclosures.get(outer).center(), squaredDistances);
      double limit = GROUP_DISTANCE_RATIO * enclosures.get(outer).medianDistance();
      for (int inner = 0; inner < enclosures.size(); inner++) {
        if (squaredDistances[inner] < limit * limit) {
          groups.unite(outer, inner);
        }
      }
    }
    Map<Integer, List<float[]>> centersByGroup = new TreeMap<>();
    for (int cluster = 0; cluster < clusters.size(); cluster++) {
      centersByGroup
          .computeIfAbsent(groups.findRoot(enclosureIndexes[cluster]), _ -> new ArrayList<>())
          .add(clusterBalls.get(cluster).center());
    }
    return centersByGroup.values().stream().map(Vectors::computeMean).toList();
  }

  /** Returns the mean number of enclosures that a few probes of each cluster visit. */
  private double computeMeanBallVisits() {
    Region region = new Region(Double.POSITIVE_INFINITY);
    clusters.forEach(members -> members.stream().limit(4).forEach(region.visitors::add));
    List<Region> children = region.refine(createBalls(enclosures));
    return (double) children.stream().mapToInt(child -> child.visitors.size()).sum()
        / region.visitors.size();
  }

  private List<Unit> separateWithinBalls(DraftTree draft) {
    List<Region> leaves = new ArrayList<>(draft.listLeaves());
    leaves.sort(Comparator.comparingInt(leaf -> -leaf.visitors.size()));
    int sparseLeafCount = 0;
    for (Region leaf : leaves) {
      boolean isSparse = isSparse(leaf);
      if (!isSparse || sparseLeafCount < MAX_SPARSE_LEAF_COUNT) {
        divideByCenters(leaf);
        sparseLeafCount += isSparse && leaf.getDivision() != null ? 1 : 0;
      }
    }
    List<Unit> units = new ArrayList<>();
    Unit[] unitsByCluster = new Unit[clusters.size()];
    for (Region leaf : draft.listLeaves()) {
      int cluster = findDominantCluster(leaf);
      if (cluster == Probe.NO_CLUSTER) {
        units.add(new Unit(cluster, List.of(leaf)));
        continue;
      }
      if (unitsByCluster[cluster] == null) {
        unitsByCluster[cluster] = new Unit(cluster, new ArrayList<>());
        units.add(unitsByCluster[cluster]);
      }
      unitsByCluster[cluster].leaves().add(leaf);
    }
    return units;
  }

  private void addEnclosure(int seed, DistanceEstimator clusterCenters) {
    if (enclosureIndexes[seed] >= 0) {
      return;
    }
    enclosureIndexes[seed] = enclosures.size();
    List<Probe> members = new ArrayList<>(clusters.get(seed));
    Enclosure ball = clusterBalls.get(seed);
    double[] squaredDistances = new double[clusters.size()];
    while (true) {
      clusterCenters.estimateSquaredDistances(ball.center(), squaredDistances);
      IntList added = new IntArrayList();
      for (int other = 0; other < clusters.size(); other++) {
        if (enclosureIndexes[other] < 0
            && ball.containsMostOf(clusterBalls.get(other), squaredDistances[other])) {
          added.add(other);
          members.addAll(clusters.get(other));
        }
      }
      Enclosure grown = added.isEmpty() ? ball : Enclosure.fit(members);
      if (added.isEmpty() || grown.radius() > MAX_GROWTH * clusterBalls.get(seed).radius()) {
        break;
      }
      added.forEach(other -> enclosureIndexes[other] = enclosures.size());
      ball = grown;
    }
    enclosures.add(ball);
  }

  private void divideByBalls(Region leaf) {
    List<Enclosure> balls =
        streamVisitingClusters(leaf)
            .map(cluster -> enclosureIndexes[cluster])
            .distinct()
            .mapToObj(enclosures::get)
            .filter(ball -> ball.radius() < MAX_RADIUS_RATIO * leaf.enclosingRadius)
            .toList();
    if (!balls.isEmpty()) {
      leaf.refine(createBalls(balls));
    }
  }

  /** Small balls come first: they are the least likely to intersect the queries of later ones. */
  private static Division createBalls(List<Enclosure> enclosures) {
    List<Enclosure> balls =
        enclosures.stream().sorted(Comparator.comparingDouble(Enclosure::radius)).toList();
    return new Division.Balls(
        Vectors.concatenate(balls.stream().map(Enclosure::center).toList()),
        balls.stream().mapToDouble(Enclosure::radius).toArray());
  }

  /**
   * Gives a center to the dominant cluster, and to each other cluster that has many points in the
   * leaf or whose visits a bisector would end. Without this test each split would repeat the
   * bisectors that already bound the leaf, and the tree would grow exponentially.
   */
  private void divideByCenters(Region leaf) {
    int dominant = findDominantCluster(leaf);
    if (Double.isInfinite(leaf.enclosingRadius)) {
      return;
    }
    Int2IntSortedMap memberCounts = countByCluster(leaf.members);
    Int2IntSortedMap visitorCounts = countByCluster(leaf.visitors);
    Int2IntSortedMap prunedCounts =
        countByCluster(leaf.visitors.stream().filter(probe -> isPruned(probe, dominant)).toList());
    List<float[]> centers = new ArrayList<>();
    for (int cluster : streamVisitingClusters(leaf).toArray()) {
      int size = clusters.get(cluster).size();
      int prunedCount = prunedCounts.get(cluster);
      if (cluster == dominant
          || memberCounts.get(cluster) >= MIN_MEMBER_SHARE * size
          || (prunedCount >= MIN_PRUNED_SHARE * visitorCounts.get(cluster)
              && prunedCount >= MIN_VISITOR_SHARE * size)) {
        centers.add(clusterBalls.get(cluster).center());
      }
    }
    if (centers.size() > 1) {
      leaf.refine(new Division.NearestCenter(Vectors.concatenate(centers), centers.size()));
    }
  }

  /** Returns whether the leaf holds only small fragments of clusters. */
  private boolean isSparse(Region leaf) {
    Int2IntSortedMap memberCounts = countByCluster(leaf.members);
    return streamVisitingClusters(leaf)
        .noneMatch(
            cluster ->
                memberCounts.get(cluster) >= MIN_MEMBER_SHARE * clusters.get(cluster).size());
  }

  /** Returns whether the probe is wholly on its cluster's side of the bisector with another. */
  private boolean isPruned(Probe probe, int otherCluster) {
    if (probe.cluster() == otherCluster
        || probe.cluster() == Probe.NO_CLUSTER
        || otherCluster == Probe.NO_CLUSTER) {
      return false;
    }
    float[] own = clusterBalls.get(probe.cluster()).center();
    float[] other = clusterBalls.get(otherCluster).center();
    return Distance.computeSquaredDistance(probe.center(), other)
            - Distance.computeSquaredDistance(probe.center(), own)
        > 2 * probe.radius() * Math.sqrt(Distance.computeSquaredDistance(own, other));
  }

  private IntStream streamVisitingClusters(Region leaf) {
    Int2IntSortedMap counts = countByCluster(leaf.visitors);
    return Arrays.stream(counts.keySet().toIntArray())
        .filter(cluster -> cluster != Probe.NO_CLUSTER)
        .filter(cluster -> counts.get(cluster) >= MIN_VISITOR_SHARE * clusters.get(cluster).size());
  }

  /** An unbounded leaf serves no cluster, so that it is never cut together with one. */
  private static int findDominantCluster(Region leaf) {
    Int2IntSortedMap counts = countByCluster(leaf.visitors);
    int dominant = Probe.NO_CLUSTER;
    for (int cluster : counts.keySet()) {
      if (counts.get(cluster) > counts.get(dominant) && Double.isFinite(leaf.enclosingRadius)) {
        dominant = cluster;
      }
    }
    return dominant;
  }

  private static Int2IntSortedMap countByCluster(List<Probe> probes) {
    Int2IntRBTreeMap counts = new Int2IntRBTreeMap();
    probes.forEach(probe -> counts.addTo(probe.cluster(), 1));
    return counts;
  }
}
