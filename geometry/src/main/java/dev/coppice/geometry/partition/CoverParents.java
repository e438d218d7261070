package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.CoverScope;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.clustering.ClusterFinder;
import dev.coppice.geometry.clustering.Clusters;
import dev.coppice.geometry.clustering.Enclosure;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Finds a level of the cover tree above many clusters: the clusters of their centers. It shortens
 * routing, but a query that crosses into another parent visits more cells.
 */
final class CoverParents {
  /** Fewer clusters than this are routed quickly without parents. */
  private static final int MIN_CHILD_COUNT = 256;

  /** A crossing adds about 10 scans of 50 us, and routing takes about 10 ns for each sibling. */
  private static final double SIBLINGS_PER_CROSSING = 50_000;

  /**
   * Limits the mean number of other parents that a probe visits, however many children there are.
   */
  private static final double MAX_CROSSINGS = 0.25;

  private static final int PROBES_PER_CHILD = 6;

  private CoverParents() {}

  /** Returns the balls of the parents of the clusters {@code children}; none if they need none. */
  static List<CoverNet.Ball> findParents(
      Clusters clusters, List<Integer> children, CoverScope scope) {
    if (children.size() < MIN_CHILD_COUNT) {
      return List.of();
    }
    List<List<Integer>> groups = groupChildren(clusters, children);
    if (groups.size() < 2) {
      return List.of();
    }
    List<CoverNet.Ball> parents =
        CoverNet.selectBalls(
            groups.stream().flatMap(group -> fitParent(clusters, group).stream()).toList(), scope);
    double maxCrossings = Math.min(MAX_CROSSINGS, children.size() / SIBLINGS_PER_CROSSING);
    return parents.size() > 1
            && computeMeanVisits(parents, listProbes(clusters, children)) <= 1 + maxCrossings
        ? parents
        : List.of();
  }

  /** Assigns each child to the nearest cluster of centers. */
  private static List<List<Integer>> groupChildren(Clusters clusters, List<Integer> children) {
    List<float[]> centers = new ArrayList<>();
    children.forEach(child -> centers.add(clusters.balls().get(child).center()));
    Collections.shuffle(centers, new SplittableRandom(centers.size()));
    List<Enclosure> seeds =
        Clusters.collectClusters(ClusterFinder.createProbes(centers), 0).balls();
    if (seeds.isEmpty()) {
      return List.of();
    }
    DistanceEstimator table =
        Vectors.createEstimator(seeds.stream().map(Enclosure::center).toList());
    double[] squaredDistances = new double[seeds.size()];
    List<List<Integer>> groups = new ArrayList<>();
    seeds.forEach(_ -> groups.add(new ArrayList<>()));
    for (int child : children) {
      table.estimateSquaredDistances(clusters.balls().get(child).center(), squaredDistances);
      groups.get(CenterTable.findMinimumIndex(squaredDistances)).add(child);
    }
    groups.removeIf(List::isEmpty);
    return groups;
  }

  /** Returns a ball of a higher level than any of the children, unless most are one vector. */
  private static Optional<CoverNet.Ball> fitParent(Clusters clusters, List<Integer> group) {
    Enclosure ball = Enclosure.fit(listProbes(clusters, group));
    if (ball.isCenterDuplicated()) {
      return Optional.empty();
    }
    double maxChildRadius =
        group.stream()
            .mapToDouble(child -> clusters.balls().get(child).radius())
            .max()
            .orElseThrow();
    double radius = Math.max(ball.radius(), Math.nextUp(CoverScope.roundUpToLevel(maxChildRadius)));
    return Optional.of(new CoverNet.Ball(ball.center(), CoverScope.roundUpToLevel(radius), false));
  }

  private static double computeMeanVisits(List<CoverNet.Ball> parents, List<Probe> probes) {
    RoutingTree tree = Region.createTree(CoverNet.createDivision(parents));
    long[] visitCount = {0};
    for (Probe probe : probes) {
      tree.findLeaves(probe.center(), probe.radius() * probe.radius(), (_, _) -> visitCount[0]++);
    }
    return (double) visitCount[0] / probes.size();
  }

  private static List<Probe> listProbes(Clusters clusters, List<Integer> group) {
    return group.stream()
        .flatMap(child -> clusters.members().get(child).stream().limit(PROBES_PER_CHILD))
        .toList();
  }
}
