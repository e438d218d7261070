package dev.coppice.geometry.partition;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.partition.ModelCluster.Query;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Plans a bulk import that is too large to hold in memory, and reports the planning time, the cell
 * sizes, the cells that an exact top-20 query visits, and the routing time.
 *
 * <p>Arguments: {@code blobs|drives POINT_COUNT CLUSTER_SIZE MAX_CELL_SIZE SEED}.
 */
final class BulkBenchmark {
  private static final int SIZE_SAMPLE_COUNT = 2_000_000;
  private static final int QUERIED_CLUSTER_COUNT = 150;
  private static final int QUERIES_PER_CLUSTER = 20;

  private final long pointCount;
  private final SplittableRandom random;
  private final SyntheticData data;
  private final RoutingTree tree = new RoutingTree(SyntheticData.DIMENSION);

  private BulkBenchmark(String[] arguments) {
    pointCount = Long.parseLong(arguments[1]);
    random = new SplittableRandom(Long.parseLong(arguments[4]));
    data =
        new SyntheticData(
            SyntheticData.Family.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
            (int) (pointCount / Integer.parseInt(arguments[2])),
            random);
  }

  public static void main(String[] arguments) {
    System.out.println(String.join(" ", arguments));
    BulkBenchmark benchmark = new BulkBenchmark(arguments);
    benchmark.measureSizes(benchmark.planTree(Integer.parseInt(arguments[3])));
    benchmark.measureQueries();
  }

  /** Builds the tree with the labels 1 to n, and returns n. */
  private int planTree(int maxCellSize) {
    int targetCellSize = (int) (BulkPlanner.PLANNED_FILL * maxCellSize);
    int sampleSize = BulkPlanner.getSampleSize(pointCount, targetCellSize);
    float[] sample =
        Vectors.concatenate(
            Stream.generate(() -> data.samplePoint(random)).limit(sampleSize).toList());
    long startNanos = System.nanoTime();
    BulkPlan plan =
        BulkPlanner.plan(
            SyntheticData.DIMENSION, sample, pointCount, targetCellSize, maxCellSize, random);
    System.out.printf(
        "  sample=%d planS=%.1f cells=%d nodes=%d centers=%d rootChildren=%d%n",
        sampleSize,
        (System.nanoTime() - startNanos) / 1e9,
        plan.leafGroups().size(),
        plan.nodes().size(),
        plan.nodes().stream().mapToInt(n -> n.isLeaf() ? 0 : n.division().centerCount()).sum(),
        plan.nodes().getFirst().getChildCount());
    tree.merge(plan.nodes());
    for (int group = 0; group < plan.leafGroups().size(); group++) {
      for (long id : plan.leafGroups().get(group)) {
        tree.merge(List.of(tree.getNode(id).withOwner(group + 1)));
      }
    }
    return plan.leafGroups().size();
  }

  private void measureSizes(int cellCount) {
    double[] sizes = new double[cellCount];
    for (int index = 0; index < SIZE_SAMPLE_COUNT; index++) {
      sizes[(int) tree.findLeaf(data.samplePoint(random)).owner() - 1] +=
          (double) pointCount / SIZE_SAMPLE_COUNT;
    }
    Arrays.sort(sizes);
    System.out.printf(
        "  cellSize min=%.0f p10=%.0f p50=%.0f p90=%.0f max=%.0f%n",
        sizes[0],
        sizes[cellCount / 10],
        sizes[cellCount / 2],
        sizes[cellCount * 9 / 10],
        sizes[cellCount - 1]);
  }

  private void measureQueries() {
    List<Query> queries = new ArrayList<>();
    for (int index = 0; index < QUERIED_CLUSTER_COUNT; index++) {
      int cluster = data.sampleCluster(random);
      queries.addAll(
          FanOutBenchmark.findNeighbors(
              samplePoints(cluster, QUERIES_PER_CLUSTER),
              samplePoints(cluster, (int) (pointCount * data.getShare(cluster)))));
    }
    Collections.shuffle(queries, random);
    int[] visits = queries.stream().mapToInt(this::countVisitedCells).sorted().toArray();
    System.out.printf(
        "  visits mean=%.2f p50=%d p90=%d p99=%d%n",
        Arrays.stream(visits).average().orElseThrow(),
        visits[visits.length / 2],
        visits[visits.length * 9 / 10],
        visits[visits.length * 99 / 100]);
    System.out.printf(
        "  microseconds findLeaf=%.1f findLeaves=%.1f%n",
        measureMicroseconds(queries, query -> tree.findLeaf(query.center())),
        measureMicroseconds(queries, this::countVisitedCells));
  }

  private int countVisitedCells(Query query) {
    LongSet labels = new LongOpenHashSet();
    tree.findLeaves(
        query.center(), query.radius() * query.radius(), (leaf, _) -> labels.add(leaf.owner()));
    return labels.size();
  }

  private static double measureMicroseconds(List<Query> queries, Consumer<Query> route) {
    int passCount = 20;
    long startNanos = 0;
    for (int pass = -passCount; pass < passCount; pass++) {
      startNanos = pass == 0 ? System.nanoTime() : startNanos;
      queries.forEach(route);
    }
    return (System.nanoTime() - startNanos) / 1e3 / passCount / queries.size();
  }

  private List<float[]> samplePoints(int cluster, int count) {
    return Stream.generate(() -> data.samplePoint(cluster, random)).limit(count).toList();
  }
}
