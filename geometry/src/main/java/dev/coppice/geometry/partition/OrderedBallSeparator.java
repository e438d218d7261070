package dev.coppice.geometry.partition;

import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Encloses the clusters of a sample in ordered balls.
 *
 * <p>Balls come first, so that the space between the clusters stays in one remainder and a cluster
 * that arrives later is not cut by boundaries that predate it. Bisectors prune better than balls,
 * so a ball that the queries of several clusters intersect is then divided by a {@link
 * CenterSeparator}.
 */
final class OrderedBallSeparator implements Separator {
  /** Limits the growth of a ball that takes in the clusters that it overlaps. */
  private static final double MAX_GROWTH = 1.25;

  /** A split adds at most this many balls to a leaf: those of the largest clusters. */
  private static final int MAX_SPLIT_BALL_COUNT = 256;

  /** A bulk import starts with balls only if a probe visits at most this many on average. */
  private static final double MAX_BALL_VISITS = 2;

  /** Enclosures form one group if their centers are within this many median member distances. */
  private static final double GROUP_DISTANCE_RATIO = 1;

  private final List<List<Probe>> clusters;
  private final List<Enclosure> clusterBalls;

  /** Overlapping clusters share an enclosure. Those of larger clusters come first. */
  private final List<Enclosure> enclosures = new ArrayList<>();

  private final int[] enclosureIndexes;
  private final CenterSeparator centerSeparator;
  private final int maxBallCount;

  static OrderedBallSeparator createForSplit(Clusters clusters) {
    return new OrderedBallSeparator(clusters, MAX_SPLIT_BALL_COUNT);
  }

  static OrderedBallSeparator createForImport(Clusters clusters) {
    return new OrderedBallSeparator(clusters, Integer.MAX_VALUE);
  }

  private OrderedBallSeparator(Clusters source, int maxBallCount) {
    this.maxBallCount = maxBallCount;
    clusters = source.members();
    clusterBalls = source.balls();
    centerSeparator = new CenterSeparator(source, /* separatesVisitors= */ true);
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

  @Override
  public void encloseClusters(DraftTree draft) {
    draft.listLeaves().forEach(this::divideByBalls);
  }

  @Override
  public CenterSeparator createCenterSeparator() {
    return centerSeparator;
  }

  /**
   * If most queries would intersect several balls, each ball would need a center for nearly every
   * cluster, so bisectors between the groups of overlapping clusters come first.
   *
   * @param maxNewGroupShare bisectors cut the groups that arrive later, so they are used only if at
   *     most this share of future clusters is expected to start a new group
   */
  @Override
  public void encloseGroups(DraftTree draft, double maxNewGroupShare) {
    List<List<float[]>> groups = findGroups();
    // The Good-Turing estimate of the probability that the next cluster starts a new group.
    double newGroupShare =
        (double) groups.stream().filter(group -> group.size() == 1).count() / clusters.size();
    if (groups.size() < 2
        || newGroupShare > maxNewGroupShare
        || computeMeanBallVisits() <= MAX_BALL_VISITS) {
      encloseClusters(draft);
      return;
    }
    List<float[]> groupCenters = groups.stream().map(Vectors::computeMean).toList();
    Region root =
        Collections.max(draft.listLeaves(), Comparator.comparingInt(Region::computeWeight));
    Division division =
        new Division.NearestCenter(Vectors.concatenate(groupCenters), groupCenters.size());
    for (Region group : root.refine(division)) {
      List<Probe> members =
          group.members.stream().filter(probe -> probe.cluster() != Probe.NO_CLUSTER).toList();
      if (!members.isEmpty()) {
        Enclosure ball = Enclosure.fit(members);
        if (ball.radius() < Enclosure.MAX_RADIUS_RATIO * group.enclosingRadius) {
          group.refine(Enclosure.createBalls(List.of(ball)));
        }
      }
    }
  }

  /** Returns the cluster centers of each set of enclosures that lie within each other. */
  private List<List<float[]>> findGroups() {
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
    return List.copyOf(centersByGroup.values());
  }

  /** Returns the mean number of enclosures that a few probes of each cluster visit. */
  private double computeMeanBallVisits() {
    Region region = new Region();
    clusters.forEach(members -> members.stream().limit(4).forEach(region.visitors::add));
    List<Region> children = region.refine(Enclosure.createBalls(enclosures));
    return (double) children.stream().mapToInt(child -> child.visitors.size()).sum()
        / region.visitors.size();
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
        centerSeparator
            .streamVisitingClusters(leaf)
            .map(cluster -> enclosureIndexes[cluster])
            .distinct()
            .sorted()
            .mapToObj(enclosures::get)
            .filter(ball -> ball.radius() < Enclosure.MAX_RADIUS_RATIO * leaf.enclosingRadius)
            .limit(maxBallCount)
            .toList();
    if (!balls.isEmpty()) {
      leaf.refine(Enclosure.createBalls(balls));
    }
  }
}
