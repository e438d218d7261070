package dev.coppice.geometry.clustering;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the clusters of a sample at any scale: the {@link Communities} of its neighbor graph,
 * without the edges that are long for the density at either end.
 */
public final class ClusterFinder {
  public static final int MIN_CLUSTER_SIZE = 6;

  /** The neighbor whose distance measures the density at a point. */
  private static final int DENSITY_RANK = 3;

  private static final double MAX_EDGE_RATIO = 1.25;

  /** A point whose bucket lacks most of its cluster must not link the cluster to the outliers. */
  private static final double MAX_DENSITY_RATIO = 1.5;

  /** A component that surrounds this many much smaller ones is background, not a cluster. */
  private static final int MIN_SURROUNDED_COUNT = 3;

  /** Those must have this share of its points; duplicates within a cluster have fewer. */
  private static final double MIN_SURROUNDED_SHARE = 0.25;

  /**
   * Their centers must be within this multiple of the median distance of its points. The ball of a
   * cluster with heavy tails also contains other clusters, but its points are not spread among
   * them.
   */
  private static final double MAX_SURROUNDED_DISTANCE_RATIO = 1.5;

  /**
   * Background is also a component of at most this many points that is much wider than the typical
   * cluster, such as the last points of many deleted clusters. Its ball would capture later
   * clusters and never empty.
   */
  private static final int MAX_SPARSE_SIZE = 64;

  private static final double MIN_SPARSE_RADIUS_RATIO = 4;

  /**
   * Such a small component that is this much wider than the typical cluster may mix a few thinly
   * sampled clusters, with its median in one of them. All centers in its ball count as surrounded.
   */
  private static final double MIN_MIXTURE_RADIUS_RATIO = 2;

  private ClusterFinder() {}

  /**
   * Returns one probe for each point, in no particular order. Its radius, the distance to the
   * nearest other point of the sample, estimates that of a query; it is 0 outside the clusters.
   *
   * @param points one or more points in random order
   */
  public static List<Probe> createProbes(List<float[]> points) {
    return createProbes(points, new NeighborGraph(points, false), 1);
  }

  /**
   * Like {@link #createProbes(List)}, with the neighbor graph of {@code points}.
   *
   * @param queryShare the points in a query's ball, as a share of those that one sampled point
   *     stands for; at most 1
   */
  public static List<Probe> createProbes(
      List<float[]> points, NeighborGraph graph, double queryShare) {
    List<List<Probe>> components = new ArrayList<>();
    List<Probe> unclustered = new ArrayList<>();
    for (IntList component : findComponents(graph, points.size())) {
      boolean isLarge = component.size() >= MIN_CLUSTER_SIZE;
      List<Probe> members = new ArrayList<>();
      double scale =
          isLarge ? StrictMath.pow(queryShare, estimateInverseDimension(graph, component)) : 0;
      for (int point : component) {
        double radius = isLarge ? scale * graph.getDistance(point, 0) : 0;
        members.add(new Probe(points.get(point), radius, Probe.NO_CLUSTER));
      }
      if (isLarge) {
        components.add(members);
      } else {
        unclustered.addAll(members);
      }
    }
    boolean[] isBackground = findBackground(components);
    List<Probe> probes = new ArrayList<>(unclustered);
    int clusterCount = 0;
    for (int component = 0; component < components.size(); component++) {
      int cluster = isBackground[component] ? Probe.NO_CLUSTER : clusterCount++;
      for (Probe member : components.get(component)) {
        double radius = isBackground[component] ? 0 : member.radius();
        probes.add(new Probe(member.center(), radius, cluster));
      }
    }
    return probes;
  }

  /**
   * The logarithm of the ratio of the second to the first neighbor's distance has the mean {@code 1
   * / d} in {@code d} intrinsic dimensions. Duplicates are ignored.
   */
  private static double estimateInverseDimension(NeighborGraph graph, IntList component) {
    return component
        .intStream()
        .mapToDouble(
            point -> StrictMath.log(graph.getDistance(point, 1) / graph.getDistance(point, 0)))
        .filter(Double::isFinite)
        .average()
        .orElse(0);
  }

  private static List<IntList> findComponents(NeighborGraph graph, int pointCount) {
    Communities communities = new Communities(pointCount);
    for (int point = 0; point < pointCount; point++) {
      for (int rank = 0; rank < NeighborGraph.NEIGHBOR_COUNT; rank++) {
        int neighbor = graph.getNeighbor(point, rank);
        double first = graph.getDistance(point, DENSITY_RANK);
        double second = graph.getDistance(neighbor, DENSITY_RANK);
        if (Double.isFinite(first + second)
            && Math.max(first, second) <= MAX_DENSITY_RATIO * Math.min(first, second)
            && graph.getDistance(point, rank) <= MAX_EDGE_RATIO * Math.min(first, second)) {
          communities.addEdge(point, neighbor, graph.hasNeighbor(neighbor, point));
        }
      }
    }
    return communities.findCommunities();
  }

  /**
   * Outliers and the points of thinly sampled clusters link to each other across the whole data
   * set. They are left in the remainder, where a later, denser sample can resolve them.
   */
  private static boolean[] findBackground(List<List<Probe>> components) {
    boolean[] isBackground = new boolean[components.size()];
    if (components.isEmpty()) {
      return isBackground;
    }
    List<Enclosure> balls = components.stream().map(Enclosure::fit).toList();
    var matrix = new DistanceMatrix(balls.stream().map(Enclosure::center).toList(), false);
    double medianRadius =
        IntStream.range(0, balls.size())
            .boxed()
            .flatMap(index -> components.get(index).stream().map(_ -> balls.get(index).radius()))
            .sorted()
            .skip(components.stream().mapToInt(List::size).sum() / 2)
            .findFirst()
            .orElseThrow();
    for (int outer = 0; outer < balls.size(); outer++) {
      Enclosure ball = balls.get(outer);
      double[] squaredDistances = matrix.getRow(outer);
      boolean isSmall = components.get(outer).size() <= MAX_SPARSE_SIZE;
      double radius =
          isSmall && ball.radius() > MIN_MIXTURE_RADIUS_RATIO * medianRadius
              ? ball.radius()
              : Math.min(ball.radius(), MAX_SURROUNDED_DISTANCE_RATIO * ball.medianDistance());
      double squaredRadius = radius * radius;
      int surroundedCount = 0;
      int surroundedSize = 0;
      for (int inner = 0; inner < balls.size(); inner++) {
        if (squaredDistances[inner] < squaredRadius
            && 2 * balls.get(inner).radius() < ball.radius()
            && ball.containsMostOf(balls.get(inner), squaredDistances[inner])) {
          surroundedCount++;
          surroundedSize += components.get(inner).size();
        }
      }
      isBackground[outer] =
          (surroundedCount >= MIN_SURROUNDED_COUNT
                  && surroundedSize >= MIN_SURROUNDED_SHARE * components.get(outer).size())
              || surroundedSize > components.get(outer).size()
              || (isSmall && ball.radius() > MIN_SPARSE_RADIUS_RATIO * medianRadius);
    }
    return isBackground;
  }
}
