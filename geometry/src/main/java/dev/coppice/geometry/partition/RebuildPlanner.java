package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Plans the tree that a bulk import of a collection's points would get, and decides whether it is
 * worth a rebuild. The cost of a tree is the mean number of cells that sampled queries visit.
 */
public final class RebuildPlanner {
  /** Estimates a cost with a standard deviation of about 3%. */
  public static final int QUERY_COUNT = 2000;

  /**
   * The least ratio of the old cost to the new one. It exceeds that of two plans for equal data.
   */
  public static final double MIN_COST_RATIO = 1.12;

  /** The cost omits this share of the queries: outliers, which need most cells of any tree. */
  private static final double OUTLIER_SHARE = 0.005;

  private static final int MIN_QUERY_COUNT = 16;

  /**
   * {@code count} sampled points of the cell {@code label} are in the planned cell {@code group}.
   */
  private record Overlap(int group, long label, int count) {}

  private RebuildPlanner() {}

  /** Returns the cost of {@code tree}, or 1 if there are too few queries. */
  public static double computeCost(RoutingTree tree, List<QueryBall> queries) {
    if (queries.size() < MIN_QUERY_COUNT) {
      return 1;
    }
    return queries.stream()
        .mapToInt(query -> QueryRoute.find(tree, query).visitedLabels().size())
        .sorted()
        .limit((long) Math.ceil((1 - OUTLIER_SHARE) * queries.size()))
        .average()
        .orElseThrow();
  }

  /** Returns the cost of the tree of {@code plan}. */
  public static double computeCost(int dimension, RebuildPlan plan, List<QueryBall> queries) {
    List<long[]> groups = plan.assignments().stream().map(LeafAssignment::leafIds).toList();
    return computeCost(createTree(dimension, new BulkPlan(plan.nodes(), groups)), queries);
  }

  /**
   * Plans a tree, and assigns each of its cells to the present one that has most of its points.
   * Uses the fork-join pool of the calling thread.
   *
   * @param tree the complete present tree, which the calling thread must own
   * @param sample rows chosen uniformly from the {@code pointCount} points
   * @return empty if the plan has a single cell, which merges bring about
   */
  public static Optional<RebuildPlan> planRebuild(
      RoutingTree tree, float[] sample, long pointCount, int maxCellSize, RandomGenerator random) {
    BulkPlan plan =
        BulkPlanner.createPlan(
            tree.getDimension(),
            sample,
            pointCount,
            (int) Math.ceil(BulkPlanner.PLANNED_FILL * maxCellSize),
            maxCellSize,
            BulkPlanner.MAX_CLUSTER_CENTER_BYTES,
            vector -> tree.findLeaf(vector).owner(),
            random);
    return plan.leafGroups().size() < 2
        ? Optional.empty()
        : Optional.of(
            new RebuildPlan(plan.nodes(), assignGroups(plan, findOverlaps(tree, plan, sample))));
  }

  /** Returns the tree of {@code plan}, in which group {@code i} has the label {@code i + 1}. */
  private static RoutingTree createTree(int dimension, BulkPlan plan) {
    RoutingTree tree = RoutingTree.create(dimension, plan.nodes());
    for (int group = 0; group < plan.leafGroups().size(); group++) {
      long label = group + 1L;
      tree.merge(
          Arrays.stream(plan.leafGroups().get(group))
              .mapToObj(id -> TreeNode.createLeaf(id, TreeNode.NO_OWNER).withOwner(label))
              .toList());
    }
    return tree;
  }

  /** Returns the largest overlap first. */
  private static List<Overlap> findOverlaps(RoutingTree tree, BulkPlan plan, float[] sample) {
    RoutingTree newTree = createTree(tree.getDimension(), plan);
    Long2IntRBTreeMap[] countsByGroup = new Long2IntRBTreeMap[plan.leafGroups().size()];
    Arrays.setAll(countsByGroup, _ -> new Long2IntRBTreeMap());
    for (int offset = 0; offset < sample.length; offset += tree.getDimension()) {
      countsByGroup[(int) newTree.findLeaf(sample, offset).owner() - 1].addTo(
          tree.findLeaf(sample, offset).owner(), 1);
    }
    List<Overlap> overlaps = new ArrayList<>();
    for (int group = 0; group < countsByGroup.length; group++) {
      // A group without a sampled point needs a cell too.
      countsByGroup[group].addTo(tree.findLeaf(sample, 0).owner(), 0);
      for (var entry : countsByGroup[group].long2IntEntrySet()) {
        overlaps.add(new Overlap(group, entry.getLongKey(), entry.getIntValue()));
      }
    }
    overlaps.sort(Comparator.comparingInt(Overlap::count).reversed());
    return overlaps;
  }

  /** Matches groups and cells greedily. Each remaining group goes to its main cell, as a second. */
  private static List<LeafAssignment> assignGroups(BulkPlan plan, List<Overlap> overlaps) {
    List<LeafAssignment> assignments = new ArrayList<>();
    boolean[] isAssigned = new boolean[plan.leafGroups().size()];
    LongSet usedLabels = new LongOpenHashSet();
    for (boolean allowsUsedLabel : new boolean[] {false, true}) {
      for (Overlap overlap : overlaps) {
        if (!isAssigned[overlap.group] && (usedLabels.add(overlap.label) || allowsUsedLabel)) {
          isAssigned[overlap.group] = true;
          assignments.add(new LeafAssignment(overlap.label, plan.leafGroups().get(overlap.group)));
        }
      }
    }
    return assignments;
  }
}
