package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Division;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
  static final double MAX_RADIUS_RATIO = 0.5;

  /** A leaf is divided for a cluster only if this share of the cluster's probes visit it. */
  private static final double MIN_VISITOR_SHARE = 0.02;

  /** Limits the growth of a ball that takes in the clusters that it overlaps. */
  private static final double MAX_GROWTH = 1.5;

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
      CenterTable table =
          Vectors.createTable(clusterBalls.stream().map(Enclosure::center).toList());
      IntStream.range(0, clusters.size())
          .boxed()
          .sorted(Comparator.comparingInt(cluster -> -clusters.get(cluster).size()))
          .forEachOrdered(cluster -> addEnclosure(cluster, table));
    }
  }

  /** Refines {@code draft}, and returns its leaves grouped by cluster. */
  List<Unit> separate(DraftTree draft) {
    draft.listLeaves().forEach(this::divideByBalls);
    draft.listLeaves().forEach(this::divideByCenters);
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

  private void addEnclosure(int seed, CenterTable clusterCenters) {
    if (enclosureIndexes[seed] >= 0) {
      return;
    }
    enclosureIndexes[seed] = enclosures.size();
    List<Probe> members = new ArrayList<>(clusters.get(seed));
    Enclosure ball = clusterBalls.get(seed);
    double[] squaredDistances = new double[clusters.size()];
    while (true) {
      clusterCenters.computeSquaredDistances(ball.center(), squaredDistances);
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

  /** Small balls come first: they are the least likely to intersect the queries of later ones. */
  private void divideByBalls(Region leaf) {
    List<Enclosure> balls =
        streamVisitingClusters(leaf)
            .map(cluster -> enclosureIndexes[cluster])
            .distinct()
            .mapToObj(enclosures::get)
            .filter(ball -> ball.radius() < MAX_RADIUS_RATIO * leaf.enclosingRadius)
            .sorted(Comparator.comparingDouble(Enclosure::radius))
            .toList();
    if (!balls.isEmpty()) {
      leaf.refine(
          new Division.Balls(
              Vectors.concatenate(balls.stream().map(Enclosure::center).toList()),
              balls.stream().mapToDouble(Enclosure::radius).toArray()));
    }
  }

  private void divideByCenters(Region leaf) {
    List<float[]> centers =
        streamVisitingClusters(leaf)
            .mapToObj(cluster -> clusterBalls.get(cluster).center())
            .toList();
    if (centers.size() > 1 && Double.isFinite(leaf.enclosingRadius)) {
      leaf.refine(new Division.NearestCenter(Vectors.concatenate(centers), centers.size()));
    }
  }

  private IntStream streamVisitingClusters(Region leaf) {
    Int2IntSortedMap counts = countVisitors(leaf);
    return Arrays.stream(counts.keySet().toIntArray())
        .filter(cluster -> cluster != Probe.NO_CLUSTER)
        .filter(cluster -> counts.get(cluster) >= MIN_VISITOR_SHARE * clusters.get(cluster).size());
  }

  /** An unbounded leaf serves no cluster, so that it is never cut together with one. */
  private static int findDominantCluster(Region leaf) {
    Int2IntSortedMap counts = countVisitors(leaf);
    int dominant = Probe.NO_CLUSTER;
    for (int cluster : counts.keySet()) {
      if (counts.get(cluster) > counts.get(dominant) && Double.isFinite(leaf.enclosingRadius)) {
        dominant = cluster;
      }
    }
    return dominant;
  }

  private static Int2IntSortedMap countVisitors(Region leaf) {
    Int2IntRBTreeMap counts = new Int2IntRBTreeMap();
    leaf.visitors.forEach(probe -> counts.addTo(probe.cluster(), 1));
    return counts;
  }
}
