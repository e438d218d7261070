package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.ClusterFinder;
import dev.coppice.geometry.clustering.Clusters;
import dev.coppice.geometry.clustering.NeighborGraph;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Plans the routing tree for a bulk import into an empty cluster: it separates the clusters of a
 * sample, cuts those that exceed a cell, and packs the parts into cells by the queries they share.
 */
public final class BulkPlanner {
  /** The share of the maximum size to plan for a cell, which leaves room for growth. */
  public static final double PLANNED_FILL = 0.7;

  /** Plans are made for searches with this {@code k}. */
  public static final int NEIGHBOR_COUNT = 20;

  /** A repartition leaves a cell whole up to this share of the maximum size. */
  private static final double MAX_UNDIVIDED_FILL = 0.9;

  /** The sample of a repartition stops growing at this multiple of the maximum size. */
  private static final int MAX_SAMPLED_CELL_COUNT = 8;

  /** Estimates the size of a cell with a standard deviation of 5%. */
  private static final int SAMPLE_SIZE_PER_CELL = 400;

  /** Resolves a few thousand clusters, however few cells there are. */
  private static final int MIN_SAMPLE_SIZE = 100_000;

  /**
   * Above that the sample is this multiple of the square root of the row count, so that small
   * clusters get their own balls. The other queries visit many cells.
   */
  private static final int SQUARE_ROOT_FACTOR = 200;

  /** Where that rule ends, because planning takes minutes. */
  private static final int MAX_SQUARE_ROOT_SAMPLE_SIZE = 500_000;

  /** Resolves 60,000 clusters of unequal sizes. */
  private static final int MAX_SAMPLE_SIZE = 4_000_000;

  /** A cluster of more cells than this is cut by k-means first; binary cuts balance better. */
  private static final int MAX_BINARY_PART_COUNT = 8;

  /** The mean size of a k-means part, as a share of a cell. */
  private static final double K_MEANS_FILL = 0.75;

  /** A cluster stays this many standard deviations of its sampled size under the maximum size. */
  private static final double SIZE_MARGIN_DEVIATIONS = 2.5;

  /** A plan travels in one frame of 64 MiB, with the centers of parents and cuts. */
  static final int MAX_CLUSTER_CENTER_BYTES = 32 << 20;

  static final ToLongFunction<float[]> NO_CELLS = _ -> TreeNode.NO_OWNER;

  /** Routing in a smaller tree takes a few microseconds. */
  private static final int MIN_COARSENED_NODE_COUNT = 2000;

  /** With more points per tree node, a query rarely meets many leaves. */
  private static final int MAX_TINY_CLUSTER_SIZE = 400;

  private static final int COARSE_SAMPLE_DIVISOR = 4;
  private static final int COMPARED_QUERY_COUNT = 2000;
  private static final double MAX_COARSE_VISIT_RATIO = 1.1;

  private BulkPlanner() {}

  /** Returns the number of rows to sample, which is at most {@code totalCount}. */
  public static int getSampleSize(long totalCount, int targetCellSize) {
    checkTargetCellSize(targetCellSize);
    double size =
        Math.max(
            (double) totalCount / targetCellSize * SAMPLE_SIZE_PER_CELL,
            Math.min(
                SQUARE_ROOT_FACTOR * Math.sqrt((double) totalCount), MAX_SQUARE_ROOT_SAMPLE_SIZE));
    return (int) Math.min(totalCount, Math.clamp((long) size, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE));
  }

  /**
   * Plans cells of at most about {@code targetCellSize} points. Identical vectors stay in one cell,
   * whatever their number. The root has the id {@link TreeNode#ROOT_ID}, the other ids are
   * consecutive from 1, and no node has an owner. Uses the common fork-join pool.
   *
   * @param sample rows chosen uniformly from the {@code totalCount} points, in any order
   * @param maxCellSize the size at which a cell splits. A cluster may come close to it, and so
   *     exceed {@code targetCellSize}, because most of its queries would need all of its parts.
   */
  public static BulkPlan createPlan(
      int dimension,
      float[] sample,
      long totalCount,
      int targetCellSize,
      int maxCellSize,
      RandomGenerator random) {
    return createPlan(
        dimension,
        sample,
        totalCount,
        targetCellSize,
        maxCellSize,
        MAX_CLUSTER_CENTER_BYTES,
        NO_CELLS,
        random);
  }

  /**
   * Gives regions of their own to the largest clusters whose centers fit {@code maxCenterBytes}.
   *
   * @param findLabel returns the cell that stores a vector now; see {@link
   *     AffinityGraph#packGroups}
   */
  static BulkPlan createPlan(
      int dimension,
      float[] sample,
      long totalCount,
      int targetCellSize,
      int maxCellSize,
      int maxCenterBytes,
      ToLongFunction<float[]> findLabel,
      RandomGenerator random) {
    checkTargetCellSize(targetCellSize);
    if (dimension < 1 || sample.length % dimension != 0) {
      throw new IllegalArgumentException(
          "sample.length=%d is not a multiple of dimension=%d".formatted(sample.length, dimension));
    }
    if (totalCount <= targetCellSize || sample.length == 0) {
      return createSingleCellPlan();
    }
    return planPoints(
        Vectors.sampleRows(dimension, sample, MAX_SAMPLE_SIZE, random),
        totalCount,
        targetCellSize,
        maxCellSize,
        maxCenterBytes,
        findLabel,
        random);
  }

  private static BulkPlan createSingleCellPlan() {
    return new BulkPlan(
        List.of(TreeNode.createLeaf(TreeNode.ROOT_ID, TreeNode.NO_OWNER)),
        List.of(new long[] {TreeNode.ROOT_ID}));
  }

  /**
   * A dense sample can resolve tiny clusters that lie in groups, and routing among their balls then
   * costs more than a scan. A sparser sample finds the groups instead. Its plan is taken if it is
   * smaller and its queries visit about as many cells.
   *
   * @param points in random order
   */
  private static BulkPlan planPoints(
      List<float[]> points,
      long totalCount,
      int targetCellSize,
      int maxCellSize,
      int maxCenterBytes,
      ToLongFunction<float[]> findLabel,
      RandomGenerator random) {
    int dimension = points.getFirst().length;
    double queryShare = Math.min(1, (double) NEIGHBOR_COUNT * points.size() / totalCount);
    List<Probe> probes =
        Clusters.keepLargest(
            ClusterFinder.createProbes(points, new NeighborGraph(points, true), queryShare),
            maxCenterBytes / Float.BYTES / dimension);
    DraftTree draft = new DraftTree(dimension, List.of(), new long[] {TreeNode.ROOT_ID}, probes);
    List<List<Region>> groups =
        divideIntoCells(draft, probes, totalCount, targetCellSize, maxCellSize, findLabel, random);
    if (groups.size() == 1) {
      return createSingleCellPlan();
    }
    BulkPlan plan = draft.build(groups, TreeNode.NO_OWNER, 1);
    int nodeCount = plan.nodes().size();
    int coarseSize = points.size() / COARSE_SAMPLE_DIVISOR;
    if (nodeCount < MIN_COARSENED_NODE_COUNT
        || totalCount / nodeCount > MAX_TINY_CLUSTER_SIZE
        || coarseSize / groups.size() < SAMPLE_SIZE_PER_CELL) {
      return plan;
    }
    BulkPlan coarsePlan =
        planPoints(
            points.subList(0, coarseSize),
            totalCount,
            targetCellSize,
            maxCellSize,
            maxCenterBytes,
            findLabel,
            random);
    List<Probe> queries =
        random.ints(COMPARED_QUERY_COUNT, 0, probes.size()).mapToObj(probes::get).toList();
    return 2 * coarsePlan.nodes().size() <= nodeCount
            && countVisits(coarsePlan, queries)
                <= MAX_COARSE_VISIT_RATIO * countVisits(plan, queries)
        ? coarsePlan
        : plan;
  }

  private static long countVisits(BulkPlan plan, List<Probe> queries) {
    RoutingTree tree = plan.createTree(queries.getFirst().center().length);
    return queries.stream()
        .mapToLong(query -> tree.countCells(query.center(), query.radius() * query.radius()))
        .sum();
  }

  /** Returns the number of a cell's points to sample for {@link #planRepartition}. */
  public static int getRepartitionSampleSize(int dimension, long pointCount, int maxCellSize) {
    int sizePerCell = Math.min(maxCellSize, Math.clamp((1 << 18) / dimension, 128, 4096));
    return (int)
        Math.ceil(
            sizePerCell * Math.min((double) pointCount / maxCellSize, MAX_SAMPLED_CELL_COUNT));
  }

  /**
   * Plans the cells that a cell of several times the maximum size splits into. The nodes refine its
   * leaves, have ids from {@code firstFreeNodeId} and the owner {@code label}. Uses one thread.
   */
  public static BulkPlan planRepartition(
      CellSample sample,
      long label,
      long firstFreeNodeId,
      int maxCellSize,
      RandomGenerator random) {
    if (sample.pointCount() <= MAX_UNDIVIDED_FILL * maxCellSize || sample.points().length == 0) {
      return new BulkPlan(List.of(), List.of(sample.leafIds()));
    }
    List<float[]> points =
        Vectors.sampleRows(sample.dimension(), sample.points(), MAX_SAMPLE_SIZE, random);
    List<Probe> probes = ClusterFinder.createProbes(points);
    DraftTree draft = new DraftTree(sample, probes);
    int targetCellSize = (int) Math.ceil(PLANNED_FILL * maxCellSize);
    return draft.build(
        divideIntoCells(
            draft, probes, sample.pointCount(), targetCellSize, maxCellSize, NO_CELLS, random),
        label,
        firstFreeNodeId);
  }

  /** Refines {@code draft}, and returns the leaves of each cell. */
  private static List<List<Region>> divideIntoCells(
      DraftTree draft,
      List<Probe> probes,
      long totalCount,
      int targetCellSize,
      int maxCellSize,
      ToLongFunction<float[]> findLabel,
      RandomGenerator random) {
    double capacity = Math.max(1, (double) targetCellSize * probes.size() / totalCount);
    double maxWeight = (double) maxCellSize * probes.size() / totalCount;
    double clusterCapacity =
        Math.max(capacity, maxWeight - SIZE_MARGIN_DEVIATIONS * Math.sqrt(maxWeight));
    List<List<Region>> parts = new ArrayList<>();
    var separator = CoverSeparator.createForImport(probes, capacity);
    separator.encloseClusters(draft);
    for (List<Region> unit : separator.getCenterSeparator().separateCenters(draft.listLeaves())) {
      boolean hasFewParts = Region.computeWeight(unit) <= MAX_BINARY_PART_COUNT * capacity;
      cutToCapacity(unit, hasFewParts ? clusterCapacity : capacity, true, parts, random);
    }
    return new AffinityGraph(parts).packGroups(capacity, findLabel);
  }

  private static void cutToCapacity(
      List<Region> leaves,
      double capacity,
      boolean allowsKMeans,
      List<List<Region>> parts,
      RandomGenerator random) {
    int weight = Region.computeWeight(leaves);
    if (weight <= capacity) {
      parts.add(leaves);
      return;
    }
    // The margin keeps the error of each cut from forcing one more.
    int partCount = (int) Math.ceil(1.03 * weight / capacity);
    boolean usesKMeans = allowsKMeans && partCount > MAX_BINARY_PART_COUNT;
    List<List<Region>> pieces =
        usesKMeans
            ? ClusterCutter.cutInMany(leaves, (int) (partCount / K_MEANS_FILL), random)
            : ClusterCutter.cutInTwo(
                leaves, (double) Math.floorDiv(partCount, 2) / partCount, random);
    for (List<Region> piece : pieces) {
      // On heavy-tailed data k-means spends its centers on the tail; a binary cut does not.
      boolean hasShrunk = Region.computeWeight(piece) <= 0.99 * weight;
      if (!hasShrunk && !usesKMeans) {
        parts.add(piece);
      } else if (!piece.isEmpty()) {
        cutToCapacity(piece, capacity, allowsKMeans && hasShrunk, parts, random);
      }
    }
  }

  private static void checkTargetCellSize(int targetCellSize) {
    if (targetCellSize < 1) {
      throw new IllegalArgumentException(
          "targetCellSize=%d is not positive".formatted(targetCellSize));
    }
  }
}
