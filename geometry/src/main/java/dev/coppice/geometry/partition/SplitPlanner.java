package dev.coppice.geometry.partition;

import dev.coppice.geometry.clustering.ClusterFinder;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.partition.AffinityGraph.Bipartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Plans how one cell gives up part of its region. In every plan the new nodes have ids from {@code
 * firstFreeNodeId} and the owner {@code label}, and the leaves that a split moves hold at most half
 * of the cell's points, up to a sampling error of four standard deviations.
 */
public final class SplitPlanner {
  /** A size split moves at least this share of the cell, or of the maximum size if that is less. */
  private static final double MIN_MOVED_SHARE = 0.2;

  /** A split between clusters that costs less than this is not compared with cutting a cluster. */
  private static final double ACCEPTABLE_COST = 0.25;

  /** A size split that costs less than this along existing boundaries and balls adds no centers. */
  private static final double MAX_UNDIVIDED_COST = 0.5;

  /** The share of the weight that a cut aims for, which is safely under half. */
  private static final double CUT_SHARE = 0.45;

  private static final int MAX_CUT_COUNT = 2;

  private SplitPlanner() {}

  /**
   * Plans the split of a cell that is too large. It separates whole clusters if it can, and
   * otherwise cuts the largest one.
   *
   * @return empty if no division moves a fifth of {@code maxCellSize} or of the cell, as when
   *     nearly all its vectors are identical
   */
  public static Optional<SplitPlan> planSizeSplit(
      CellSample sample,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    List<float[]> points = sample.selectPoints(CellSample.MAX_POINT_COUNT, random);
    if (points.size() < 2) {
      return Optional.empty();
    }
    List<Probe> probes = ClusterFinder.createProbes(points);
    DraftTree draft = new DraftTree(sample, probes);
    double minShare = MIN_MOVED_SHARE * Math.min(1, (double) maxCellSize / sample.pointCount());
    double maxShare = sample.computeMaxMovedShare(points.size());
    return findBipartition(draft, probes, minShare, maxShare, random)
        .map(sides -> keepRemainder(sides, minShare * probes.size()))
        .map(sides -> draft.buildSplit(sides.first(), sides.second(), label, firstFreeNodeId));
  }

  /**
   * Tries ever finer units: whole leaves, single clusters, and the halves of the heaviest cluster.
   * A cluster that arrives later must be separated anew in every leaf that it visits, so needless
   * divisions multiply.
   */
  private static Optional<Bipartition> findBipartition(
      DraftTree draft,
      List<Probe> probes,
      double minShare,
      double maxShare,
      RandomGenerator random) {
    var separator = CoverSeparator.createForSplit(probes);
    separator.encloseClusters(draft);
    CenterSeparator centerSeparator = separator.getCenterSeparator();
    Optional<Bipartition> undivided =
        new AffinityGraph(centerSeparator.groupLeaves(draft.listLeaves()))
            .findBipartition(minShare, maxShare);
    if (undivided.isPresent() && undivided.get().cost() <= MAX_UNDIVIDED_COST) {
      return undivided;
    }
    List<List<Region>> units = new ArrayList<>(centerSeparator.separateCenters(draft.listLeaves()));
    Optional<Bipartition> uncut = new AffinityGraph(units).findBipartition(minShare, maxShare);
    int totalWeight = Region.computeWeight(draft.listLeaves());
    if (totalWeight < 2 || (uncut.isPresent() && uncut.get().cost() <= ACCEPTABLE_COST)) {
      return uncut;
    }
    double cutWeight = Math.min(CUT_SHARE, maxShare - 0.03) * totalWeight;
    // Repeated vectors can leave both parts of a cut above maxShare, so a part is cut again.
    for (int cutCount = 1; ; cutCount++) {
      List<Region> heaviest =
          Collections.max(units, Comparator.comparingInt(unit -> Region.computeWeight(unit)));
      double share = Math.min(0.5, cutWeight / Region.computeWeight(heaviest));
      List<List<Region>> parts = ClusterCutter.cutInTwo(heaviest, share, random);
      units.remove(heaviest);
      units.addAll(parts);
      Optional<Bipartition> best =
          Stream.of(undivided, uncut, new AffinityGraph(units).findBipartition(minShare, maxShare))
              .flatMap(Optional::stream)
              .min(Comparator.comparingDouble(Bipartition::cost));
      if (best.isPresent()
          || cutCount == MAX_CUT_COUNT
          || parts.stream().anyMatch(part -> Region.computeWeight(part) == 0)) {
        return best;
      }
    }
  }

  /**
   * Keeps the unbounded leaves in the donor if the split moves {@code minWeight} without them. The
   * balls of deleted clusters gather at their owner, and would otherwise be left behind.
   */
  private static Bipartition keepRemainder(Bipartition sides, double minWeight) {
    List<Region> moved = new ArrayList<>();
    List<Region> kept = new ArrayList<>(sides.second());
    sides.first().forEach(leaf -> (Double.isFinite(leaf.enclosingRadius) ? moved : kept).add(leaf));
    return Region.computeWeight(moved) >= minWeight
        ? new Bipartition(moved, kept, sides.cost())
        : sides;
  }
}
