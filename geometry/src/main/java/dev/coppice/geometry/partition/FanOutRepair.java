package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Implements {@link SplitPlanner#planFanOutRepair}. Half of a recipient's queries become clusters
 * of their own, which are separated from the cell's clusters as in a split. The other half, and all
 * other queries, measure the gain: a plan that only fits its own sample would never stop recurring.
 */
final class FanOutRepair {
  private static final int POINT_COUNT = 8192;
  private static final int RECIPIENT_COUNT = 4;
  private static final double MAX_MOVED_SHARE = 0.15;

  /** A plan must save this many visits, and this share of the cell's visits. */
  private static final int MIN_GAIN = 6;

  private static final double MIN_GAIN_SHARE = 0.01;

  /** Queries within this many radii of each other form one cluster. */
  private static final double QUERY_CLUSTER_RADII = 2.5;

  /** A query with a radius over this multiple of the median is an outlier, and shapes no region. */
  private static final double MAX_RADIUS_RATIO = 2;

  private record Candidate(RepairPlan plan, int gain) {}

  private final CellSample sample;
  private final long[] homeLabels;
  private final long label;
  private final List<Probe> points;
  private final int clusterCount;
  private final double maxMovedCount;

  /** For each useful query the cluster of the nearest sampled point, otherwise no cluster. */
  private final int[] queryClusters;

  private FanOutRepair(
      CellSample sample, long[] homeLabels, long label, int maxCellSize, RandomGenerator random) {
    this.sample = sample;
    this.homeLabels = homeLabels;
    this.label = label;
    points = ClusterFinder.createProbes(sample.selectPoints(POINT_COUNT, random), true);
    clusterCount = 1 + points.stream().mapToInt(Probe::cluster).max().orElseThrow();
    maxMovedCount =
        points.size()
            * Math.min(
                sample.computeMaxMovedShare(points.size()),
                MAX_MOVED_SHARE * maxCellSize / sample.pointCount());
    CenterTable table = Vectors.createTable(Probe.listCenters(points));
    double[] squaredDistances = new double[points.size()];
    queryClusters = new int[homeLabels.length];
    Arrays.fill(queryClusters, Probe.NO_CLUSTER);
    for (int query = 0; query < homeLabels.length; query++) {
      if (getQuery(query).isUseful()) {
        table.computeSquaredDistances(getQuery(query).center(), squaredDistances);
        queryClusters[query] = points.get(CenterTable.findMinimumIndex(squaredDistances)).cluster();
      }
    }
  }

  static Optional<RepairPlan> plan(
      CellSample sample,
      long[] homeLabels,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    double minGain = Math.max(MIN_GAIN, MIN_GAIN_SHARE * homeLabels.length);
    TreeMap<Long, IntList> queriesByHome = new TreeMap<>();
    for (int query = 0; query < homeLabels.length; query++) {
      long home = homeLabels[query];
      if (home != label
          && home != TreeNode.NO_OWNER
          && Double.isFinite(sample.queries().get(query).radius())) {
        queriesByHome.computeIfAbsent(home, _ -> new IntArrayList()).add(query);
      }
    }
    // Queries that contribute neighbors can rarely be removed, so the others rank a recipient.
    List<IntList> foreignQueries =
        queriesByHome.values().stream()
            .filter(queries -> queries.size() >= minGain)
            .sorted(Comparator.comparingLong(queries -> -computePriority(sample, queries)))
            .limit(RECIPIENT_COUNT)
            .toList();
    if (foreignQueries.isEmpty() || sample.points().length == 0) {
      return Optional.empty();
    }
    FanOutRepair repair = new FanOutRepair(sample, homeLabels, label, maxCellSize, random);
    return foreignQueries.stream()
        .flatMap(queries -> repair.planForRecipient(queries, firstFreeNodeId).stream())
        .filter(candidate -> candidate.gain() >= minGain)
        .max(Comparator.comparingInt(Candidate::gain))
        .map(Candidate::plan);
  }

  private static long computePriority(CellSample sample, IntList queries) {
    return queries.intStream().map(query -> sample.queries().get(query).isUseful() ? 1 : 4).sum();
  }

  private Optional<Candidate> planForRecipient(IntList recipientQueries, long firstFreeNodeId) {
    long recipient = homeLabels[recipientQueries.getInt(0)];
    IntSet movedClusters = findFragments(recipient);
    IntList training = new IntArrayList();
    for (int index = 0; index < recipientQueries.size(); index += 2) {
      training.add(recipientQueries.getInt(index));
    }
    List<Probe> probes = new ArrayList<>(points);
    probes.addAll(clusterQueries(training, movedClusters));
    DraftTree draft = new DraftTree(sample, probes);
    List<Region> moved = new ArrayList<>();
    List<Region> kept = new ArrayList<>();
    for (ClusterSeparator.Unit unit : new ClusterSeparator(probes).separate(draft)) {
      (movedClusters.contains(unit.cluster()) ? moved : kept).addAll(unit.leaves());
    }
    if (moved.isEmpty() || kept.isEmpty() || Region.computeWeight(moved) > maxMovedCount) {
      return Optional.empty();
    }
    SplitPlan plan = draft.buildSplit(moved, kept, label, firstFreeNodeId);
    int gain = measureGain(plan, recipient, new IntOpenHashSet(training));
    return Optional.of(new Candidate(new RepairPlan(plan, recipient), gain));
  }

  /** Returns small clusters whose queries have their centers in the recipient more than here. */
  private IntSet findFragments(long recipient) {
    int[] sizes = new int[clusterCount];
    for (Probe point : points) {
      if (point.cluster() != Probe.NO_CLUSTER) {
        sizes[point.cluster()]++;
      }
    }
    int[] margins = new int[clusterCount];
    for (int query = 0; query < homeLabels.length; query++) {
      if (queryClusters[query] != Probe.NO_CLUSTER) {
        margins[queryClusters[query]] +=
            homeLabels[query] == recipient ? 1 : homeLabels[query] == label ? -1 : 0;
      }
    }
    IntSet fragments = new IntOpenHashSet();
    int movedCount = 0;
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      if (margins[cluster] > 1 && movedCount + sizes[cluster] <= 0.9 * maxMovedCount) {
        fragments.add(cluster);
        movedCount += sizes[cluster];
      }
    }
    return fragments;
  }

  /** Returns probes for the training queries, and adds their new clusters to movedClusters. */
  private List<Probe> clusterQueries(IntList training, IntSet movedClusters) {
    double[] radii =
        training.intStream().mapToDouble(query -> getQuery(query).radius()).sorted().toArray();
    List<Probe> leaders = new ArrayList<>();
    List<Probe> probes = new ArrayList<>();
    for (int query : training) {
      Probe probe = Probe.fromQuery(getQuery(query), false);
      if (probe.radius() > MAX_RADIUS_RATIO * radii[radii.length / 2]) {
        continue;
      }
      if (movedClusters.contains(queryClusters[query])) {
        probes.add(probe.withCluster(queryClusters[query]));
      } else if (queryClusters[query] == Probe.NO_CLUSTER) {
        double limit = QUERY_CLUSTER_RADII * probe.radius();
        int index = 0;
        while (index < leaders.size()
            && Distance.computeSquaredDistance(probe.center(), leaders.get(index).center())
                > limit * limit) {
          index++;
        }
        if (index == leaders.size()) {
          leaders.add(probe);
          movedClusters.add(clusterCount + index);
        }
        probes.add(probe.withCluster(clusterCount + index));
      }
    }
    return probes;
  }

  /** Returns the estimated number of visits that {@code plan} saves the sampled queries. */
  private int measureGain(SplitPlan plan, long recipient, IntSet training) {
    RoutingTree tree = new RoutingTree(sample.dimension());
    tree.merge(sample.pathNodes());
    tree.merge(plan.refinements());
    LongSet movedIds = new LongOpenHashSet(plan.movedLeafIds());
    LongSet keptIds = new LongOpenHashSet(sample.leafIds());
    plan.refinements().forEach(node -> keptIds.add(node.id()));
    keptIds.removeAll(movedIds);
    int gain = 0;
    for (int query = 0; query < homeLabels.length; query++) {
      LongList visitedIds = new LongArrayList();
      double radius = getQuery(query).radius();
      tree.findLeaves(
          getQuery(query).center(), radius * radius, (leaf, _) -> visitedIds.add(leaf.id()));
      boolean visitsMoved = visitedIds.longStream().anyMatch(movedIds::contains);
      boolean visitsKept = visitedIds.longStream().anyMatch(keptIds::contains);
      if (homeLabels[query] != recipient) {
        gain -= visitsMoved && visitsKept ? 1 : 0;
      } else if (visitsMoved && !visitsKept && !training.contains(query)) {
        gain += 2;
      }
    }
    return gain;
  }

  private QueryBall getQuery(int index) {
    return sample.queries().get(index);
  }
}
