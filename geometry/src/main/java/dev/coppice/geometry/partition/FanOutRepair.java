package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Plans how one cell ends the visits of queries that find little in it. It hands off existing
 * leaves if that gains anything. Otherwise it fits refinements to half of the queries and measures
 * the gain on the other half: a plan that only fits its own sample would never stop recurring.
 */
public final class FanOutRepair {
  private static final int POINT_COUNT = 4096;

  private FanOutRepair() {}

  /**
   * Plans to hand leaves to a cell that their visitors need anyway, so that those queries no longer
   * visit this one. The leaves are empty, or hold data of which the other cell has more; at most
   * half of {@code maxCellSize} moves.
   *
   * @param tree the complete routing tree, which the calling thread must own
   * @return empty unless queries that the refinements were not fitted to show a gain
   */
  public static Optional<RepairPlan> planRepair(
      CellSample sample,
      RoutingTree tree,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    List<QueryRoute> routes =
        sample.queries().stream().map(query -> QueryRoute.find(tree, query)).toList();
    if (routes.stream().filter(route -> route.homeLabel() != label).count()
        < FragmentRepair.MIN_GAIN) {
      return Optional.empty();
    }
    List<float[]> points = sample.selectPoints(POINT_COUNT, random);
    Optional<RepairPlan> unrefined =
        new FragmentRepair(sample, points, routes, label, maxCellSize).findBestPlan();
    if (unrefined.isPresent()) {
      return unrefined;
    }
    List<TreeNode> refinements =
        new VisitorSeparator(points, selectHalf(sample.queries(), 0), selectHalf(routes, 0), label)
            .planRefinements(sample, label, firstFreeNodeId);
    if (refinements.isEmpty()) {
      return Optional.empty();
    }
    CellSample refined = refineLeaves(sample, refinements, selectHalf(sample.queries(), 1));
    return new FragmentRepair(refined, points, selectHalf(routes, 1), label, maxCellSize)
        .findBestPlan()
        .map(
            repair ->
                new RepairPlan(
                    createSplit(refinements, repair.plan().movedLeafIds()),
                    repair.recipientLabel()));
  }

  /** Keeps the division of a leaf, which has only leaves below it, if one of those moves. */
  private static SplitPlan createSplit(List<TreeNode> refinements, long[] movedLeafIds) {
    LongSet movedIds = new LongOpenHashSet(movedLeafIds);
    LongSet keptIds = new LongOpenHashSet();
    for (TreeNode node : refinements) {
      if (node.streamChildIds().anyMatch(movedIds::contains)) {
        keptIds.add(node.id());
        node.streamChildIds().forEach(keptIds::add);
      }
    }
    return new SplitPlan(
        refinements.stream().filter(node -> keptIds.contains(node.id())).toList(), movedLeafIds);
  }

  private static CellSample refineLeaves(
      CellSample sample, List<TreeNode> refinements, List<QueryBall> queries) {
    RoutingTree tree = sample.createTree();
    LongSet leafIds = new LongLinkedOpenHashSet(sample.leafIds());
    for (TreeNode node : tree.merge(refinements)) {
      if (node.isLeaf()) {
        leafIds.add(node.id());
      } else {
        leafIds.remove(node.id());
      }
    }
    return new CellSample(
        sample.dimension(),
        tree.getNodes(),
        leafIds.toLongArray(),
        sample.pointCount(),
        sample.points(),
        queries);
  }

  private static <T> List<T> selectHalf(List<T> values, int parity) {
    return IntStream.range(0, values.size())
        .filter(index -> index % 2 == parity)
        .mapToObj(values::get)
        .toList();
  }
}
