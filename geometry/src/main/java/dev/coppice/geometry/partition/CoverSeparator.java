package dev.coppice.geometry.partition;

import dev.coppice.geometry.CoverScope;
import dev.coppice.geometry.clustering.Clusters;
import dev.coppice.geometry.clustering.Enclosure;
import dev.coppice.geometry.clustering.Probe;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Inserts the clusters of a sample into the cover tree. Each gets a ball in each leaf that its
 * queries visit, as far as the invariants of that leaf's {@link CoverScope} allow. Many clusters
 * get a level of parents first, if they form groups that few queries cross.
 */
final class CoverSeparator {
  /** A split adds at most this many balls to a leaf: those of the largest clusters. */
  private static final int MAX_SPLIT_BALL_COUNT = 1024;

  private final Clusters clusters;
  private final CenterSeparator centerSeparator;
  private final int maxBallCount;

  private CoverSeparator(Clusters clusters, int maxBallCount) {
    this.clusters = clusters;
    this.maxBallCount = maxBallCount;
    centerSeparator = new CenterSeparator(clusters);
  }

  /** Returns a separator for a split, whose plan every node and client must soon hold. */
  static CoverSeparator createForSplit(List<Probe> probes) {
    return new CoverSeparator(
        Clusters.collectClusters(probes, probes.size()), MAX_SPLIT_BALL_COUNT);
  }

  /** Returns a separator that resolves every cluster, for cells of {@code capacity} probes. */
  static CoverSeparator createForImport(List<Probe> probes, double capacity) {
    return new CoverSeparator(Clusters.collectClusters(probes, capacity), Integer.MAX_VALUE);
  }

  /** Gives each cluster a ball, unless it has one. */
  void encloseClusters(DraftTree draft) {
    for (Region leaf : draft.listLeaves()) {
      double maxRadius = Enclosure.MAX_RADIUS_RATIO * leaf.enclosingRadius;
      insertClusters(
          leaf,
          centerSeparator
              .streamVisitingClusters(leaf)
              .filter(cluster -> clusters.balls().get(cluster).radius() < maxRadius));
    }
  }

  /** Returns the separator that divides the balls further. */
  CenterSeparator getCenterSeparator() {
    return centerSeparator;
  }

  private void insertClusters(Region leaf, IntStream candidates) {
    List<Integer> visiting =
        candidates
            .boxed()
            .sorted(Comparator.comparingInt(cluster -> -clusters.getSize(cluster)))
            .limit(maxBallCount)
            .toList();
    List<CoverNet.Ball> parents = CoverParents.findParents(clusters, visiting, leaf.scope);
    if (!parents.isEmpty()) {
      List<Region> children = leaf.refine(CoverNet.createDivision(parents));
      List<Region> balls = children.subList(0, parents.size());
      (leaf.allowsParallelTasks() ? balls.parallelStream() : balls.stream())
          .forEach(
              child -> insertClusters(child, centerSeparator.streamAllVisitingClusters(child)));
      Region remainder = children.getLast();
      addBalls(remainder, centerSeparator.streamVisitingClusters(remainder).boxed().toList());
      return;
    }
    addBalls(leaf, visiting);
  }

  private void addBalls(Region leaf, List<Integer> visiting) {
    List<CoverNet.Ball> candidates = new ArrayList<>();
    for (int cluster : visiting) {
      Enclosure ball = clusters.balls().get(cluster);
      boolean isOptional = clusters.getSize(cluster) < clusters.minNestedSize();
      if (ball.radius() > 0 || !isOptional) {
        ball = ball.hideDuplicatedCenter(leaf.visitors);
        candidates.add(new CoverNet.Ball(ball.center(), ball.radius(), isOptional));
      }
    }
    List<CoverNet.Ball> balls = CoverNet.selectBalls(candidates, leaf.scope);
    if (!balls.isEmpty()) {
      leaf.refine(CoverNet.createDivision(balls));
    }
  }
}
