package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The predicted effect of collecting a subtree in one cell and dividing it afresh. The trial plan
 * is fitted to the sampled points and judged by queries that it has not seen.
 *
 * @param size the points in the subtree, in units of the maximum cell size
 * @param oldCost the mean cost of the subtree, in cell visits, to a query that visits it
 * @param newCost that cost less the saving. Giving up a leaf saves a query no visit if it needs the
 *     same cell outside the subtree.
 */
public record RebuildEstimate(double size, double oldCost, double newCost) {
  /** The largest subtree that one cell collects, in units of the maximum cell size. */
  public static final double MAX_SIZE = 8;

  private static final double MAX_COST_RATIO = 0.75;
  private static final int MIN_QUERY_COUNT = 16;

  /** Routing to a leaf takes about 1 us, and a visit to a cell 50 us. */
  private static final double LEAF_COST = 0.02;

  /**
   * Estimates the rebuild of the subtree at {@code subtreeId}. It predicts no change, without a
   * trial plan, if the subtree is too large or even a single leaf would not be worth the copies.
   *
   * @param tree the complete tree, which the calling thread must own
   * @param samples one per owner, all with the same sampling rate
   */
  public static RebuildEstimate compute(
      RoutingTree tree,
      long subtreeId,
      long collectorLabel,
      List<SubtreeSample> samples,
      int maxCellSize,
      RandomGenerator random) {
    long pointCount = samples.stream().mapToLong(SubtreeSample::pointCount).sum();
    double size = (double) pointCount / maxCellSize;
    List<TreeNode> oldNodes = tree.getSubtreeNodes(subtreeId);
    List<Route> routes = findRoutes(tree, oldNodes, samples);
    double oldCost = computeMean(routes, Route::computeOldCost);
    if (size > MAX_SIZE || !new RebuildEstimate(size, oldCost, 1).hasGain()) {
      return new RebuildEstimate(size, oldCost, oldCost);
    }

    long[] leafIds = {subtreeId};
    RoutingTree trialTree = RoutingTree.create(tree.getDimension(), tree.getPathNodes(leafIds));
    trialTree.merge(
        List.of(
            new TreeNode(
                subtreeId, oldNodes.getFirst().version() + 1, TreeNode.NO_OWNER, null, 0)));
    FloatBuffer points =
        FloatBuffer.allocate(samples.stream().mapToInt(each -> each.points().length).sum());
    samples.forEach(each -> points.put(each.points()));
    CellSample collected =
        new CellSample(
            tree.getDimension(),
            trialTree.getNodes(),
            leafIds,
            pointCount,
            points.array(),
            List.of());
    // No cell issues negative ids.
    BulkPlan plan =
        BulkPlanner.planRepartition(
            collected, TreeNode.NO_OWNER, Long.MIN_VALUE, maxCellSize, random);
    trialTree.merge(plan.nodes());
    Long2LongMap newOwners = new Long2LongOpenHashMap();
    for (long[] group : plan.leafGroups()) {
      long owner = plan.leafGroups().size() == 1 ? collectorLabel : group[0];
      Arrays.stream(group).forEach(leafId -> newOwners.put(leafId, owner));
    }
    return new RebuildEstimate(
        size, oldCost, computeMean(routes, route -> route.computeNewCost(trialTree, newOwners)));
  }

  /** Returns whether the rebuild is worth its copies. The margin keeps it from recurring. */
  public boolean hasGain() {
    return newCost <= MAX_COST_RATIO * oldCost;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%.1f cells of points, cost per query %.2f to %.2f visits",
        size,
        oldCost,
        newCost);
  }

  /** Returns the routes of the sampled queries that visit one of {@code subtreeNodes}. */
  private static List<Route> findRoutes(
      RoutingTree tree, List<TreeNode> subtreeNodes, List<SubtreeSample> samples) {
    LongSet subtreeIds = LongOpenHashSet.toSet(subtreeNodes.stream().mapToLong(TreeNode::id));
    return samples.stream()
        .flatMap(sample -> sample.queries().stream())
        .map(query -> Route.find(tree, subtreeIds, query))
        .filter(route -> !route.innerOwners().isEmpty())
        .toList();
  }

  /** Too few queries give 1, and so neither a gain nor a loss. */
  private static double computeMean(List<Route> routes, ToDoubleFunction<Route> computeCost) {
    return routes.size() < MIN_QUERY_COUNT
        ? 1
        : routes.stream().mapToDouble(computeCost).average().orElseThrow();
  }

  /** The owner of each leaf that a query visits in the subtree, and the cells outside it. */
  private record Route(QueryBall query, LongList innerOwners, LongSet outerOwners) {
    static Route find(RoutingTree tree, LongSet subtreeIds, QueryBall query) {
      Route route = new Route(query, new LongArrayList(), new LongOpenHashSet());
      query.visitLeaves(
          tree,
          leaf -> {
            LongCollection owners =
                subtreeIds.contains(leaf.id()) ? route.innerOwners : route.outerOwners;
            owners.add(leaf.owner());
          });
      return route;
    }

    double computeOldCost() {
      return new LongOpenHashSet(innerOwners).size() + LEAF_COST * innerOwners.size();
    }

    double computeNewCost(RoutingTree trialTree, Long2LongMap ownersByLeafId) {
      LongSet oldOwners = new LongOpenHashSet(outerOwners);
      oldOwners.addAll(innerOwners);
      LongList newInnerOwners = new LongArrayList();
      query.visitLeaves(
          trialTree,
          leaf -> {
            if (ownersByLeafId.containsKey(leaf.id())) {
              newInnerOwners.add(ownersByLeafId.get(leaf.id()));
            }
          });
      LongSet newOwners = new LongOpenHashSet(outerOwners);
      newOwners.addAll(newInnerOwners);
      return computeOldCost()
          + (newOwners.size() - oldOwners.size())
          + LEAF_COST * (newInnerOwners.size() - innerOwners.size());
    }
  }
}
