package dev.coppice.geometry.partition;

import dev.coppice.geometry.partition.AffinityGraph.Bipartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  private static final int MIN_LOAD_QUERY_COUNT = 32;
  private static final double MIN_LOAD_SHARE = 0.25;
  private static final double MAX_STRADDLING_SHARE = 0.2;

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
    List<Probe> probes = ClusterFinder.createProbes(points, true);
    DraftTree draft = new DraftTree(sample, probes);
    double minShare = MIN_MOVED_SHARE * Math.min(1, (double) maxCellSize / sample.pointCount());
    double maxShare = sample.computeMaxMovedShare(points.size());
    return findBipartition(draft, probes, minShare, maxShare, MAX_UNDIVIDED_COST, random)
        .map(sides -> keepRemainder(sides, minShare * probes.size()))
        .map(sides -> draft.buildSplit(sides.first(), sides.second(), label, firstFreeNodeId));
  }

  /**
   * Plans a split that divides the useful queries whose centers are in the cell.
   *
   * @return empty unless each side gets a quarter of those queries and at most a fifth of them
   *     visit both sides
   */
  public static Optional<SplitPlan> planLoadSplit(
      CellSample sample, long label, long firstFreeNodeId, RandomGenerator random) {
    List<Probe> queries =
        sample.queries().stream()
            .filter(query -> query.isUseful() && Double.isFinite(query.radius()))
            .map(query -> Probe.fromQuery(query, true))
            .toList();
    if (queries.size() < MIN_LOAD_QUERY_COUNT || sample.points().length == 0) {
      return Optional.empty();
    }
    List<float[]> points = sample.selectPoints(CellSample.MAX_POINT_COUNT / 2, random);
    List<Probe> probes = new ArrayList<>(ClusterFinder.createProbes(points, false));
    probes.addAll(queries);
    DraftTree draft = new DraftTree(sample, probes);
    if (Region.computeWeight(draft.listLeaves()) < MIN_LOAD_QUERY_COUNT) {
      return Optional.empty();
    }
    double maxMovedCount = sample.computeMaxMovedShare(points.size()) * points.size();
    return findBipartition(draft, probes, MIN_LOAD_SHARE, 0.5, ACCEPTABLE_COST, random)
        .filter(sides -> computeStraddlingShare(sides) <= MAX_STRADDLING_SHARE)
        .map(sides -> countPoints(sides.first()) <= maxMovedCount ? sides : sides.swap())
        .filter(sides -> countPoints(sides.first()) <= maxMovedCount)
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
      double maxUndividedCost,
      RandomGenerator random) {
    Separator separator = Separator.createForSplit(probes);
    separator.encloseClusters(draft);
    CenterSeparator centerSeparator = separator.createCenterSeparator();
    Optional<Bipartition> undivided =
        new AffinityGraph(centerSeparator.groupLeaves(draft.listLeaves()))
            .findBipartition(minShare, maxShare);
    if (undivided.isPresent() && undivided.get().cost() <= maxUndividedCost) {
      return undivided;
    }
    List<List<Region>> units = centerSeparator.separate(draft.listLeaves());
    Optional<Bipartition> uncut = new AffinityGraph(units).findBipartition(minShare, maxShare);
    int totalWeight = Region.computeWeight(draft.listLeaves());
    if (totalWeight < 2 || (uncut.isPresent() && uncut.get().cost() <= ACCEPTABLE_COST)) {
      return uncut;
    }
    List<Region> heaviest =
        Collections.max(units, Comparator.comparingInt(unit -> Region.computeWeight(unit)));
    double share =
        Math.min(CUT_SHARE, maxShare - 0.03) * totalWeight / Region.computeWeight(heaviest);
    List<List<Region>> cutUnits = new ArrayList<>(units);
    cutUnits.remove(heaviest);
    cutUnits.addAll(ClusterCutter.cutInTwo(heaviest, Math.min(0.5, share), random));
    Optional<Bipartition> cut = new AffinityGraph(cutUnits).findBipartition(minShare, maxShare);
    return Stream.of(undivided, uncut, cut)
        .flatMap(Optional::stream)
        .min(Comparator.comparingDouble(Bipartition::cost));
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

  private static double computeStraddlingShare(Bipartition sides) {
    Set<Probe> first = AffinityGraph.collectCountedVisitors(sides.first());
    Set<Probe> second = AffinityGraph.collectCountedVisitors(sides.second());
    double straddlingCount = first.stream().filter(second::contains).count();
    return straddlingCount / (first.size() + second.size() - straddlingCount);
  }

  /** Counts the sampled points, which are the uncounted probes of a load split. */
  private static int countPoints(List<Region> leaves) {
    return leaves.stream().mapToInt(leaf -> leaf.members.size() - leaf.computeWeight()).sum();
  }
}
