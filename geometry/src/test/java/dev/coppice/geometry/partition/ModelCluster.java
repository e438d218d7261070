package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.LeafSelector;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A cluster in one thread that applies the planners' plans as the server does. */
public final class ModelCluster {
  /** A query with its exact neighbors and the distance to the farthest of them. */
  public record Query(float[] center, double radius, List<float[]> neighbors) {}

  private static final class Cell {
    final LongSortedSet leafIds = new LongRBTreeSet();
    final List<float[]> points = new ArrayList<>();
    int sizeAtLastRefusal;
  }

  private static final int NEIGHBOR_COUNT = 20;

  private final int dimension;
  private final int maxCellSize;
  private final SplittableRandom random;
  private final RoutingTree tree;
  private final Map<Long, Cell> cells = new TreeMap<>();
  private long nextNodeId = 1;
  private long nextLabel = 2;
  private double maxMovedShare;
  private long drainedPointCount;
  private long drainHandoffCount;
  private int maxNodeCount;

  public ModelCluster(int dimension, int maxCellSize, long seed) {
    this.dimension = dimension;
    this.maxCellSize = maxCellSize;
    random = new SplittableRandom(seed);
    tree = new RoutingTree(dimension);
    tree.merge(List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, 1)));
    cells.put(1L, new Cell());
    cells.get(1L).leafIds.add(TreeNode.ROOT_ID);
  }

  /** Returns each center with its nearest points, by brute force. */
  static List<Query> findNeighbors(List<float[]> centers, List<float[]> points) {
    record Neighbor(float[] point, double squaredDistance) {}
    List<PriorityQueue<Neighbor>> heaps = new ArrayList<>();
    centers.forEach(
        _ ->
            heaps.add(
                new PriorityQueue<>(Comparator.comparingDouble(each -> -each.squaredDistance()))));
    for (int start = 0; start < points.size() && !centers.isEmpty(); start += 1024) {
      List<float[]> block = points.subList(start, Math.min(start + 1024, points.size()));
      CenterTable table = Vectors.createTable(block);
      double[] distances = new double[block.size()];
      for (int query = 0; query < centers.size(); query++) {
        PriorityQueue<Neighbor> heap = heaps.get(query);
        table.computeSquaredDistances(centers.get(query), distances);
        for (int index = 0; index < distances.length; index++) {
          if (heap.size() < NEIGHBOR_COUNT || distances[index] < heap.peek().squaredDistance()) {
            heap.add(new Neighbor(block.get(index), distances[index]));
            if (heap.size() > NEIGHBOR_COUNT) {
              heap.remove();
            }
          }
        }
      }
    }
    return IntStream.range(0, centers.size())
        .mapToObj(
            query ->
                new Query(
                    centers.get(query),
                    Math.sqrt(heaps.get(query).peek().squaredDistance()),
                    heaps.get(query).stream().map(Neighbor::point).toList()))
        .toList();
  }

  public RoutingTree getTree() {
    return tree;
  }

  List<Long> getLabels() {
    return List.copyOf(cells.keySet());
  }

  int getCellSize(long label) {
    return cells.get(label).points.size();
  }

  int getLargestCellSize() {
    return cells.keySet().stream().mapToInt(this::getCellSize).max().orElseThrow();
  }

  /** Returns the largest share of a cell's points that a size split moved. */
  double getMaxMovedShare() {
    return maxMovedShare;
  }

  /** Stores a point, and splits its cell if that is then too large. */
  public void insert(float[] point) {
    long label = tree.findLeaf(point).owner();
    cells.get(label).points.add(point);
    splitIfTooLarge(label);
  }

  private void splitIfTooLarge(long label) {
    Cell cell = cells.get(label);
    int size = cell.points.size();
    if (size > maxCellSize && size > 1.25 * cell.sizeAtLastRefusal) {
      CellSample sample = sampleCell(label);
      Optional<SplitPlan> plan =
          SplitPlanner.planSizeSplit(sample, label, nextNodeId, maxCellSize, random);
      plan.ifPresentOrElse(each -> split(label, each), () -> cell.sizeAtLastRefusal = size);
      maxMovedShare = Math.max(maxMovedShare, 1 - (double) cell.points.size() / size);
      splitIfTooLarge(label);
    }
  }

  /** Loads an empty cluster by a bulk plan, without splitting afterwards. */
  void importPoints(List<float[]> points, int targetCellSize) {
    int sampleSize = BulkPlanner.getSampleSize(points.size(), targetCellSize);
    BulkPlan plan =
        BulkPlanner.createPlan(
                dimension,
                samplePoints(points, sampleSize),
                points.size(),
                targetCellSize,
                maxCellSize,
                random)
            .rebase(tree.getNode(TreeNode.ROOT_ID), 1, nextNodeId);
    applyBulkPlan(1, plan);
    points.forEach(point -> cells.get(tree.findLeaf(point).owner()).points.add(point));
  }

  /** Applies {@code plan} to a cell, moves its leaves to a new cell, and returns the new label. */
  long split(long label, SplitPlan plan) {
    cells.put(nextLabel, new Cell());
    refine(label, plan.refinements());
    handOff(label, plan.movedLeafIds(), nextLabel);
    return nextLabel++;
  }

  /** Rebuilds the tree if samples show a gain, and returns whether they did. */
  public boolean rebuildIfBetter() {
    List<QueryBall> queries = sampleQueries();
    double oldCost = RebuildPlanner.computeCost(tree, queries);
    Optional<RebuildPlan> plan =
        planRebuild()
            .filter(
                each ->
                    RebuildPlanner.MIN_COST_RATIO
                            * RebuildPlanner.computeCost(dimension, each, queries)
                        <= oldCost);
    plan.ifPresent(this::startRebuild);
    while (tree.getSuccessorId() != 0) {
      getLabels().forEach(this::drainCell);
    }
    getLabels().forEach(this::splitIfTooLarge);
    return plan.isPresent();
  }

  /** Returns what the rebuilds so far have cost. */
  public String describeRebuilds() {
    return "movedPoints=%d handoffs=%d maxNodes=%d"
        .formatted(drainedPointCount, drainHandoffCount, maxNodeCount);
  }

  long getDrainedPointCount() {
    return drainedPointCount;
  }

  Optional<RebuildPlan> planRebuild() {
    List<float[]> points = cells.values().stream().flatMap(cell -> cell.points.stream()).toList();
    int sampleSize =
        BulkPlanner.getSampleSize(points.size(), (int) (BulkPlanner.PLANNED_FILL * maxCellSize));
    return RebuildPlanner.planRebuild(
        tree, samplePoints(points, sampleSize), points.size(), maxCellSize, random);
  }

  void startRebuild(RebuildPlan newPlan) {
    long firstLabel = getLabels().getFirst();
    RebuildPlan plan = newPlan.rebase(tree.getNode(TreeNode.ROOT_ID), firstLabel, nextNodeId);
    refine(firstLabel, plan.nodes());
    LongSet usedLabels = new LongOpenHashSet();
    for (LeafAssignment assignment : plan.assignments()) {
      if (!usedLabels.add(assignment.label())) {
        split(firstLabel, new SplitPlan(List.of(), assignment.leafIds()));
      } else if (assignment.label() != firstLabel) {
        handOff(firstLabel, assignment.leafIds(), assignment.label());
      }
    }
  }

  /** Takes one step of the rebuild in a cell, and ends the rebuild if that was the last one. */
  void drainCell(long label) {
    Cell cell = cells.get(label);
    if (tree.listOldLeaves().stream().noneMatch(leaf -> leaf.owner() == label)) {
      return;
    }
    var planner = new DrainPlanner(tree, label, cell.leafIds.toLongArray());
    cell.points.forEach(planner::addPoint);
    DrainPlan plan = planner.createPlan(nextNodeId).orElseThrow();
    refine(label, plan.createChanges(LongSet.of()));
    drainedPointCount += cell.points.size();
    for (HandoffPlan handoff : plan.listHandoffs()) {
      handOff(label, handoff.plan().movedLeafIds(), handoff.recipientLabel());
      drainHandoffCount++;
    }
    drainedPointCount -= cell.points.size();
    maxNodeCount = Math.max(maxNodeCount, tree.getNodeCount());
    if (cell.leafIds.isEmpty()) {
      cells.remove(label);
    }
    if (tree.listOldLeaves().isEmpty()) {
      tree.setRemovalListener(_ -> {});
      tree.merge(LeafPaths.of(tree.getNodes()).createPromotion().nodes());
    }
  }

  private List<QueryBall> sampleQueries() {
    long pointCount = cells.values().stream().mapToLong(cell -> cell.points.size()).sum();
    List<QueryBall> queries = new ArrayList<>();
    for (Cell cell : cells.values()) {
      for (float[] point : cell.points) {
        if (random.nextLong(pointCount) < RebuildPlanner.QUERY_COUNT) {
          queries.add(new QueryBall(point, findRadius(point, cell.points)));
        }
      }
    }
    queries.removeIf(query -> Double.isInfinite(query.radius()));
    return queries;
  }

  private static double findRadius(float[] center, List<float[]> points) {
    double[] smallest = new double[NEIGHBOR_COUNT];
    int last = smallest.length - 1;
    Arrays.fill(smallest, Double.POSITIVE_INFINITY);
    for (float[] point : points) {
      double squaredDistance = DistanceEstimator.estimateSquaredDistance(center, point, 0);
      if (squaredDistance < smallest[last]) {
        smallest[last] = squaredDistance;
        Arrays.sort(smallest);
      }
    }
    return Math.sqrt(smallest[last]);
  }

  private void applyBulkPlan(long label, BulkPlan plan) {
    refine(label, plan.nodes());
    for (long[] group : plan.leafGroups().subList(1, plan.leafGroups().size())) {
      split(label, new SplitPlan(List.of(), group));
    }
  }

  /** Deletes each point with the given probability. */
  void deletePoints(double probability) {
    deletePoints(_ -> random.nextDouble() < probability);
  }

  void deletePoints(Predicate<float[]> isDeleted) {
    cells.values().forEach(cell -> cell.points.removeIf(isDeleted));
  }

  /** Merges each cell under a quarter of the maximum size into its best partner that has room. */
  public void mergeSmallCells() {
    for (long label : getLabels()) {
      int size = getCellSize(label);
      MergePartners.findNeighbors(tree, label).stream()
          .filter(
              partner -> 4 * size < maxCellSize && 2 * (size + getCellSize(partner)) < maxCellSize)
          .findFirst()
          .ifPresent(partner -> merge(label, partner));
    }
  }

  /** Returns the number of points that the tree does not route to the cell that stores them. */
  long countMisplacedPoints() {
    return cells.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().points.stream()
                    .filter(point -> tree.findLeaf(point).owner() != entry.getKey()))
        .count();
  }

  double computeMeanVisits(List<Query> queries) {
    return queries.stream().mapToInt(query -> findVisitedCells(query).size()).average().orElse(0);
  }

  private void merge(long label, long partner) {
    handOff(label, cells.get(label).leafIds.toLongArray(), partner);
    cells.remove(label);
    collapseSubtrees(partner);
  }

  /** Lets each cell drop or return its unused balls. */
  void dropUnusedBalls() {
    for (long label : getLabels()) {
      collapseSubtrees(label);
      findUnusedBalls(label)
          .planOverlaps()
          .forEach((donor, overlaps) -> transferOverlaps(donor, overlaps, label));
      findUnusedBalls(label).planReturns().forEach(repair -> applyRepair(label, repair));
      if (cells.get(label).leafIds.isEmpty()) {
        cells.remove(label);
      }
    }
  }

  private UnusedBalls findUnusedBalls(long label) {
    return new UnusedBalls(sampleCell(label), tree, label);
  }

  private void transferOverlaps(long donor, List<BallOverlap> overlaps, long recipient) {
    List<TreeNode> pathNodes = tree.getPathNodes(cells.get(donor).leafIds.toLongArray());
    SplitPlan plan = BallOverlap.planTransfer(overlaps, pathNodes, donor, nextNodeId);
    applyRepair(donor, new HandoffPlan(plan, recipient));
  }

  private void applyRepair(long label, HandoffPlan repair) {
    refine(label, repair.plan().refinements());
    handOff(label, repair.plan().movedLeafIds(), repair.recipientLabel());
    collapseSubtrees(repair.recipientLabel());
    splitIfTooLarge(repair.recipientLabel());
  }

  private void collapseSubtrees(long label) {
    LongSortedSet leafIds = cells.get(label).leafIds;
    long[] ids = leafIds.toLongArray();
    tree.setRemovalListener(leafIds::remove);
    tree.merge(CollapsePlanner.planCollapse(tree.getPathNodes(ids), ids, label)).stream()
        .filter(TreeNode::isLeaf)
        .forEach(leaf -> leafIds.add(leaf.id()));
  }

  private LongSet findVisitedCells(Query query) {
    return QueryRoute.find(tree, new QueryBall(query.center(), query.radius())).visitedLabels();
  }

  private void refine(long label, List<TreeNode> refinements) {
    if (tree.merge(refinements).size() != refinements.size()) {
      throw new AssertionError("a refinement of label=%d did not apply".formatted(label));
    }
    for (TreeNode node : refinements) {
      cells.get(label).leafIds.remove(node.id());
      nextNodeId = Math.max(nextNodeId, node.id() + 1);
      if (node.isActiveLeaf()) {
        cells.get(label).leafIds.add(node.id());
      }
    }
  }

  private void handOff(long donorLabel, long[] leafIds, long recipientLabel) {
    Cell donor = cells.get(donorLabel);
    long[] ownedIds = donor.leafIds.toLongArray();
    LeafPaths paths = LeafPaths.of(tree.getPathNodes(ownedIds));
    Predicate<float[]> isMoved =
        LeafSelector.create(
            dimension,
            paths,
            leafIds,
            paths.spansBothTrees() ? OldRegion.describe(paths.nodes(), ownedIds) : List.of());
    for (long id : leafIds) {
      if (!donor.leafIds.remove(id)) {
        throw new AssertionError("label=%d does not own leaf id=%d".formatted(donorLabel, id));
      }
      cells.get(recipientLabel).leafIds.add(id);
    }
    tree.merge(
        Arrays.stream(leafIds).mapToObj(id -> tree.getNode(id).withOwner(recipientLabel)).toList());
    List<float[]> received = cells.get(recipientLabel).points;
    donor.points.removeIf(point -> isMoved.test(point) && received.add(point));
  }

  private CellSample sampleCell(long label) {
    Cell cell = cells.get(label);
    long[] leafIds = cell.leafIds.toLongArray();
    float[] points = samplePoints(cell.points, CellSample.MAX_POINT_COUNT);
    return new CellSample(
        dimension, tree.getPathNodes(leafIds), leafIds, cell.points.size(), points, List.of());
  }

  private float[] samplePoints(List<float[]> points, int maxCount) {
    List<float[]> shuffled = new ArrayList<>(points);
    for (int index = 0; index < Math.min(maxCount, points.size()); index++) {
      Collections.swap(shuffled, index, random.nextInt(index, points.size()));
    }
    return points.isEmpty()
        ? new float[0]
        : Vectors.concatenate(shuffled.subList(0, Math.min(maxCount, points.size())));
  }
}
