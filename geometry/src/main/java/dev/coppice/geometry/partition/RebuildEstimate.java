package dev.coppice.geometry.partition;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/**
 * The predicted effect of collecting a subtree in one cell and dividing it afresh. The trial plan
 * is fitted to the sampled points and judged by queries that it has not seen.
 *
 * @param size the points in the subtree, in units of the maximum cell size
 * @param oldVisits the mean number of the subtree's cells that a query visits if it visits any
 * @param newVisits that number less the visits saved. Giving up a leaf saves a query nothing if it
 *     needs the same cell outside the subtree.
 */
public record RebuildEstimate(
    double size, double oldVisits, double newVisits, int oldNodeCount, int newNodeCount) {
  /** The largest subtree that one cell collects, in units of the maximum cell size. */
  public static final double MAX_SIZE = 8;

  private static final double MAX_VISIT_RATIO = 0.75;
  private static final int MIN_QUERY_COUNT = 16;

  /** A rebuild for tree size removes half of the nodes, and this many per cell that it copies. */
  private static final int MIN_SAVED_NODES_PER_CELL = 16;

  /** Nor may such a rebuild raise the visits by more than the error of their estimate. */
  private static final double MAX_VISIT_GROWTH = 1.1;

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
    double oldVisits = computeMean(routes, route -> route.innerOwners().size());
    int oldNodeCount = oldNodes.size();
    if (size > MAX_SIZE || !new RebuildEstimate(size, oldVisits, 1, oldNodeCount, 1).hasGain()) {
      return new RebuildEstimate(size, oldVisits, oldVisits, oldNodeCount, oldNodeCount);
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
        size,
        oldVisits,
        computeMean(routes, route -> route.countNewVisits(trialTree, newOwners)),
        oldNodeCount,
        Math.max(1, plan.nodes().size()));
  }

  /** Returns whether the rebuild is worth its copies. The margins keep it from recurring. */
  public boolean hasGain() {
    boolean savesVisits = newVisits <= MAX_VISIT_RATIO * oldVisits;
    boolean savesNodes =
        2 * newNodeCount <= oldNodeCount
            && oldNodeCount - newNodeCount >= MIN_SAVED_NODES_PER_CELL * size
            && newVisits <= MAX_VISIT_GROWTH * oldVisits;
    return savesVisits || savesNodes;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%.1f cells of points, visits per query %.2f to %.2f, tree nodes %d to %d",
        size,
        oldVisits,
        newVisits,
        oldNodeCount,
        newNodeCount);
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
  private static double computeMean(List<Route> routes, ToIntFunction<Route> countVisits) {
    return routes.size() < MIN_QUERY_COUNT
        ? 1
        : routes.stream().mapToInt(countVisits).average().orElseThrow();
  }

  /** The cells that a query visits inside and outside the subtree. */
  private record Route(QueryBall query, LongSet innerOwners, LongSet outerOwners) {
    static Route find(RoutingTree tree, LongSet subtreeIds, QueryBall query) {
      Route route = new Route(query, new LongOpenHashSet(), new LongOpenHashSet());
      query.visitLeaves(
          tree,
          leaf ->
              (subtreeIds.contains(leaf.id()) ? route.innerOwners : route.outerOwners)
                  .add(leaf.owner()));
      return route;
    }

    int countNewVisits(RoutingTree trialTree, Long2LongMap ownersByLeafId) {
      LongSet oldOwners = new LongOpenHashSet(outerOwners);
      oldOwners.addAll(innerOwners);
      LongSet newOwners = new LongOpenHashSet(outerOwners);
      query.visitLeaves(
          trialTree,
          leaf -> {
            if (ownersByLeafId.containsKey(leaf.id())) {
              newOwners.add(ownersByLeafId.get(leaf.id()));
            }
          });
      return innerOwners.size() + newOwners.size() - oldOwners.size();
    }
  }
}
