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
 * Plans how one cell gives up part of its region. In every plan the new nodes have consecutive ids
 * from {@code firstFreeNodeId} and the owner {@code label}, and the moved leaves hold at most half
 * of the cell's points, up to a sampling error of four standard deviations.
 */
public final class SplitPlanner {
  /** A size split moves at least this share of the cell, or of the maximum size if that is less. */
  private static final double MIN_MOVED_SHARE = 0.2;

  /** A split between clusters that costs less than this is not compared with cutting a cluster. */
  private static final double ACCEPTABLE_COST = 0.25;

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
    return findBipartition(draft, probes, minShare, maxShare, random)
        .map(sides -> draft.buildSplit(sides.first(), sides.second(), label, firstFreeNodeId));
  }

  /**
   * Plans a split that divides the useful queries whose centers are in the cell. {@code
   * maxCellSize} does not affect it.
   *
   * @return empty unless each side gets a quarter of those queries and at most a fifth of them
   *     visit both sides
   */
  public static Optional<SplitPlan> planLoadSplit(
      CellSample sample,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    List<Probe> queries =
        sample.queries().stream()
            .filter(query -> query.isUseful() && Double.isFinite(query.radius()))
            .map(query -> Probe.fromQuery(query, true))
            .toList();
    if (queries.size() < MIN_LOAD_QUERY_COUNT || sample.points().length == 0) {
      return Optional.empty();
    }
    List<float[]> points = sample.selectPoints(CellSample.MAX_POINT_COUNT / 4, random);
    List<Probe> probes = new ArrayList<>(ClusterFinder.createProbes(points, false));
    probes.addAll(queries);
    DraftTree draft = new DraftTree(sample, probes);
    if (Region.computeWeight(draft.listLeaves()) < MIN_LOAD_QUERY_COUNT) {
      return Optional.empty();
    }
    double maxMovedCount = sample.computeMaxMovedShare(points.size()) * points.size();
    return findBipartition(draft, probes, MIN_LOAD_SHARE, 0.5, random)
        .filter(sides -> computeStraddlingShare(sides) <= MAX_STRADDLING_SHARE)
        .map(sides -> countPoints(sides.first()) <= maxMovedCount ? sides : sides.swap())
        .filter(sides -> countPoints(sides.first()) <= maxMovedCount)
        .map(sides -> draft.buildSplit(sides.first(), sides.second(), label, firstFreeNodeId));
  }

  /**
   * Plans to hand the regions that another cell's queries intersect to that cell, so that those
   * queries no longer visit this one. The regions are empty, or hold a small part of a cluster that
   * is mostly in the other cell; at most 15% of {@code maxCellSize} moves.
   *
   * @param homeLabels for each of {@code sample.queries()}, the owner of the leaf that contains its
   *     center, according to the complete routing tree
   * @return empty unless queries that the plan was not fitted to show a gain
   */
  public static Optional<RepairPlan> planFanOutRepair(
      CellSample sample,
      long[] homeLabels,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    if (homeLabels.length != sample.queries().size()) {
      throw new IllegalArgumentException(
          "homeLabels.length=%d differs from the query count=%d"
              .formatted(homeLabels.length, sample.queries().size()));
    }
    return FanOutRepair.plan(sample, homeLabels, label, firstFreeNodeId, maxCellSize, random);
  }

  private static Optional<Bipartition> findBipartition(
      DraftTree draft,
      List<Probe> probes,
      double minShare,
      double maxShare,
      RandomGenerator random) {
    List<List<Region>> units = new ArrayList<>();
    new ClusterSeparator(probes).separate(draft).forEach(unit -> units.add(unit.leaves()));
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
    return Stream.concat(uncut.stream(), cut.stream())
        .min(Comparator.comparingDouble(Bipartition::cost));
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
