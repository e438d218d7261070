package dev.coppice.bench.data;

import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.ModelCluster;
import dev.coppice.geometry.partition.ModelCluster.Query;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Builds a routing tree with the planners, and reports the cells that an exact top-20 query visits
 * and the time of routing.
 *
 * <p>Arguments: {@code DATA POINT_COUNT CLUSTER_SIZE MAX_CELL_SIZE SEED MODE...}. The data is a
 * family, or a directory with base.npy and queries.npy. A mode is {@code bulk}, which holds only a
 * sample in memory, or growth in {@code random} or {@code drifting} (cluster by cluster) order.
 */
final class TreeBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int DIMENSION = 64;
  private static final int NEIGHBOR_COUNT = 20;

  /** Queries come from this many clusters, about as many as one node hosts at full density. */
  private static final int QUERY_GROUP_COUNT = 450;

  private static final int QUERIES_PER_GROUP = 20;
  private static final int CHUNK_ROW_COUNT = 256;
  private static final int MAX_CHUNK_COUNT = 1000;
  private static final int WRITE_COUNT = 1_000_000;

  /** The planner estimates a tree after less growth, but plans one only if its cost has risen. */
  private static final double GROWTH_PER_ESTIMATE = 1.6;

  private final Dataset dataset;
  private final int maxCellSize;
  private final long seed;
  private final List<Query> queries = new ArrayList<>();

  private TreeBenchmark(String[] arguments) throws IOException {
    long count = Long.parseLong(arguments[1]);
    maxCellSize = Integer.parseInt(arguments[3]);
    seed = Long.parseLong(arguments[4]);
    Path directory = Path.of(arguments[0]);
    if (Files.isDirectory(directory)) {
      Rows base = Rows.open(directory.resolve("base.npy")).limit(count);
      dataset = Dataset.wrapRows(base, Rows.open(directory.resolve("queries.npy")), seed);
      QueryGroup group = new QueryGroup(dataset.uniformQueries(), 0, 1000);
      group.searchRows(base, 0, base.count());
      queries.addAll(group.listQueries());
    } else {
      dataset =
          Family.valueOf(arguments[0].toUpperCase(Locale.ROOT))
              .createDataset(count, DIMENSION, Integer.parseInt(arguments[2]), seed);
      IntStream.range(0, QUERY_GROUP_COUNT)
          .parallel()
          .mapToObj(group -> searchOwnCluster(count * group / QUERY_GROUP_COUNT))
          .forEachOrdered(queries::addAll);
    }
    Collections.shuffle(queries, new SplittableRandom(seed));
  }

  public static void main(String[] arguments) throws IOException {
    TreeBenchmark benchmark = new TreeBenchmark(arguments);
    String prefix = String.join(" ", Arrays.copyOf(arguments, 5));
    for (String mode : Arrays.copyOfRange(arguments, 5, arguments.length)) {
      long startNanos = System.nanoTime();
      RoutingTree tree =
          switch (mode) {
            case "bulk" ->
                ImportedTrees.planTree(
                    benchmark.dataset.shuffledBase(), benchmark.maxCellSize, benchmark.seed);
            case "random" -> benchmark.growTree(benchmark.dataset.shuffledBase());
            case "drifting" -> benchmark.growTree(benchmark.dataset.orderedBase());
            default -> throw new IllegalArgumentException("unknown mode=" + mode);
          };
      System.out.printf(
          "%s %s: buildS=%.0f %s%n",
          prefix, mode, (System.nanoTime() - startNanos) / 1e9, benchmark.measureTree(tree));
    }
  }

  /**
   * Searches the rows on both sides of {@code row} until they leave the queries' cluster. Where
   * another cluster has a nearer point, a radius is too large, for every tree alike.
   */
  private List<Query> searchOwnCluster(long row) {
    QueryGroup group = new QueryGroup(dataset.orderedQueries(), row, QUERIES_PER_GROUP);
    for (long direction : new long[] {1, -1}) {
      long start = direction > 0 ? row : row - CHUNK_ROW_COUNT;
      for (int chunk = 0;
          chunk < MAX_CHUNK_COUNT
              && group.searchRows(dataset.orderedBase(), start, start + CHUNK_ROW_COUNT);
          chunk++) {
        start += direction * CHUNK_ROW_COUNT;
      }
    }
    return group.listQueries();
  }

  /** Grows with rebuilds from a tenth of the points on. */
  private RoutingTree growTree(Rows arrivals) {
    ModelCluster cluster = new ModelCluster(DIMENSION, maxCellSize, seed);
    long nextEstimateRow = arrivals.count() / 10;
    for (long row = 1; row <= arrivals.count(); row++) {
      cluster.insert(arrivals.readRow(row - 1));
      if (row == nextEstimateRow || row == arrivals.count()) {
        cluster.rebuildIfBetter();
        cluster.mergeSmallCells();
        nextEstimateRow = (long) (GROWTH_PER_ESTIMATE * row);
      }
    }
    System.out.println(cluster.describeRebuilds());
    return cluster.getTree();
  }

  private String measureTree(RoutingTree tree) {
    long[] leafCount = {0};
    int[] visits = new int[queries.size() / 2];
    for (int index = 0; index < visits.length; index++) {
      LongOpenHashSet labels = new LongOpenHashSet();
      Query query = queries.get(index);
      tree.findLeaves(
          query.center(),
          query.radius() * query.radius(),
          (leaf, _) -> {
            labels.add(leaf.owner());
            leafCount[0]++;
          });
      visits[index] = labels.size();
    }
    Arrays.sort(visits);
    // The client names the home leaf.
    var homeLeafIds = new IdentityHashMap<Query, Long>();
    queries.forEach(query -> homeLeafIds.put(query, tree.findLikelyLeaf(query.center()).id()));
    int cellCount = tree.findOwners(TreeNode.ROOT_ID).length;
    // The mean omits the widest 0.5%: outliers, which need nearly every cell of any tree.
    return ("cells=%d nodes=%d visits=%.2f p90=%d p99=%d leaves=%.1f likely=%.3f"
            + " coordinatorUs=%s clientUs=%s %s")
        .formatted(
            cellCount,
            tree.getNodeCount(),
            Arrays.stream(visits, 0, visits.length * 995 / 1000).average().orElseThrow(),
            visits[visits.length * 9 / 10],
            visits[visits.length * 99 / 100],
            (double) leafCount[0] / visits.length,
            queries.stream()
                    .map(Query::center)
                    .filter(
                        each -> tree.findLikelyLeaf(each).owner() == tree.findLeaf(each).owner())
                    .count()
                / (double) queries.size(),
            measureMicroseconds(
                query -> {
                  tree.findLeaves(
                      query.center(),
                      query.radius() * query.radius(),
                      homeLeafIds.getOrDefault(query, TreeNode.ROOT_ID),
                      (_, _) -> {});
                }),
            measureMicroseconds(query -> tree.findLikelyLeaf(query.center())),
            measureWrites(tree));
  }

  /** Routes fresh points of all clusters, which also estimates the sizes of the cells. */
  private String measureWrites(RoutingTree tree) {
    long[] labels = tree.findOwners(TreeNode.ROOT_ID);
    double[] sizes = new double[labels.length];
    int writeCount = Math.clamp(200L * labels.length, 100_000, WRITE_COUNT);
    float[] rows = dataset.updatedVectors().readRows(0, writeCount);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int offset = 0; offset < rows.length; offset += DIMENSION) {
      sizes[Arrays.binarySearch(labels, tree.findLeaf(rows, offset).owner())] +=
          (double) dataset.base().count() / writeCount / maxCellSize;
    }
    double microseconds = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / writeCount;
    Arrays.sort(sizes);
    return "writeUs=%.1f fillP99=%.2f fillMax=%.2f"
        .formatted(microseconds, sizes[sizes.length * 99 / 100], sizes[sizes.length - 1]);
  }

  /** Returns the median and the mean time per query in the last of three or more passes. */
  private String measureMicroseconds(Consumer<Query> route) {
    double[] microseconds = new double[queries.size()];
    long endNanos = System.nanoTime() + 2_000_000_000L;
    for (int pass = 0; pass < 3 || System.nanoTime() < endNanos; pass++) {
      for (int index = 0; index < microseconds.length; index++) {
        long startNanos = System.nanoTime();
        route.accept(queries.get(index));
        microseconds[index] = (System.nanoTime() - startNanos) / 1e3;
      }
    }
    Arrays.sort(microseconds);
    return "%.1f/%.1f"
        .formatted(
            microseconds[microseconds.length / 2],
            Arrays.stream(microseconds).average().orElseThrow());
  }

  /** Consecutive queries and their smallest squared distances so far, ascending. */
  private static final class QueryGroup {
    private final float[][] centers;
    private final double[][] smallest;

    QueryGroup(Rows source, long firstRow, int count) {
      centers = new float[count][];
      smallest = new double[count][NEIGHBOR_COUNT];
      Arrays.setAll(centers, index -> source.readRow(firstRow + index));
      Arrays.stream(smallest).forEach(each -> Arrays.fill(each, Double.POSITIVE_INFINITY));
    }

    /** Returns whether a row was within 1.5 radii of one of the queries. */
    boolean searchRows(Rows base, long startRow, long endRow) {
      boolean isNear = false;
      for (long row = Math.max(0, startRow); row < Math.min(endRow, base.count()); row++) {
        float[] vector = base.readRow(row);
        for (int query = 0; query < centers.length; query++) {
          double distance = DistanceEstimator.estimateSquaredDistance(centers[query], vector, 0);
          isNear |= distance < 2.25 * smallest[query][NEIGHBOR_COUNT - 1];
          if (distance < smallest[query][NEIGHBOR_COUNT - 1]) {
            smallest[query][NEIGHBOR_COUNT - 1] = distance;
            Arrays.sort(smallest[query]);
          }
        }
      }
      return isNear;
    }

    List<Query> listQueries() {
      return IntStream.range(0, centers.length)
          .mapToObj(
              query ->
                  new Query(
                      centers[query], Math.sqrt(smallest[query][NEIGHBOR_COUNT - 1]), List.of()))
          .toList();
    }
  }
}
