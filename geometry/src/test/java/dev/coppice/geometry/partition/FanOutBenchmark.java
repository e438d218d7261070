package dev.coppice.geometry.partition;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.ModelCluster.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reports the mean number of cells that an exact top-20 query visits, for a flat Voronoi reference
 * and for clusters that the planners built.
 *
 * <p>Arguments: {@code blobs|drives POINT_COUNT CLUSTER_SIZE MAX_CELL_SIZE SEED MODE...}, where a
 * mode is {@code voronoi}, {@code bulk}, {@code random} or {@code drifting} (cluster by cluster).
 * The property {@code repairRounds} limits the rounds of fan-out repair after the load.
 */
final class FanOutBenchmark {
  private static final int NEIGHBOR_COUNT = 20;
  private static final int TEST_QUERY_COUNT = 2000;
  private static final int REPAIR_QUERY_COUNT = 40_000;
  private static final int MAX_REPAIR_ROUNDS = Integer.getInteger("repairRounds", 30);

  /**
   * About what the planner orders while one cell's worth of points arrives at 10,000 per second.
   */
  private static final int ESTIMATES_PER_ROUND = 8;

  private final List<List<float[]>> clusters = new ArrayList<>();
  private final List<float[]> points = new ArrayList<>();
  private final SyntheticData data;
  private final SplittableRandom random;
  private final int maxCellSize;
  private final List<Query> testQueries;
  private List<Query> repairQueries;

  private FanOutBenchmark(String[] arguments) {
    int pointCount = Integer.parseInt(arguments[1]);
    int clusterCount = pointCount / Integer.parseInt(arguments[2]);
    maxCellSize = Integer.parseInt(arguments[3]);
    random = new SplittableRandom(Long.parseLong(arguments[4]));
    SyntheticData.Family family =
        SyntheticData.Family.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    data = new SyntheticData(family, clusterCount, random);
    int[] sizes = new int[clusterCount];
    for (int index = 0; index < pointCount; index++) {
      sizes[data.sampleCluster(random)]++;
    }
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      List<float[]> members = new ArrayList<>();
      while (members.size() < sizes[cluster]) {
        members.add(data.samplePoint(cluster, random));
      }
      clusters.add(members);
      points.addAll(members);
    }
    testQueries = createQueries(TEST_QUERY_COUNT);
  }

  public static void main(String[] arguments) {
    FanOutBenchmark benchmark = new FanOutBenchmark(arguments);
    String prefix = String.join(" ", Arrays.copyOf(arguments, 5));
    for (String mode : Arrays.copyOfRange(arguments, 5, arguments.length)) {
      benchmark.runMode(mode, line -> System.out.println(prefix + " " + mode + ": " + line));
    }
  }

  private void runMode(String mode, Consumer<String> output) {
    if (mode.equals("voronoi")) {
      output.accept(measureVoronoi());
      return;
    }
    ModelCluster cluster =
        new ModelCluster(SyntheticData.DIMENSION, maxCellSize, random.nextLong());
    long startNanos = System.nanoTime();
    switch (mode) {
      case "bulk" -> cluster.importPoints(points, (int) (BulkPlanner.PLANNED_FILL * maxCellSize));
      case "random" -> grow(cluster, shufflePoints());
      case "drifting" -> grow(cluster, points);
      default -> throw new IllegalArgumentException("unknown mode=" + mode);
    }
    output.accept(
        "visits=%.2f cells=%d nodes=%d largest=%d moved=%.2f maxSplitMs=%d loadS=%.1f"
            .formatted(
                cluster.computeMeanVisits(testQueries),
                cluster.getLabels().size(),
                cluster.getTree().getNodeCount(),
                cluster.getLargestCellSize(),
                (double) cluster.getMovedPointCount() / points.size(),
                cluster.getMaxSplitNanos() / 1_000_000,
                (System.nanoTime() - startNanos) / 1e9));
    int repairCount = 1;
    for (int round = 0; round < MAX_REPAIR_ROUNDS && repairCount > 0; round++) {
      repairQueries = repairQueries == null ? createQueries(REPAIR_QUERY_COUNT) : repairQueries;
      Collections.shuffle(repairQueries, random);
      repairCount =
          cluster.rebuildDueSubtrees(ESTIMATES_PER_ROUND)
              + cluster.repairFanOut(repairQueries.subList(0, REPAIR_QUERY_COUNT / 3));
      cluster.mergeSmallCells();
      output.accept(
          "round=%d repairs=%d visits=%.2f cells=%d nodes=%d movedPerPoint=%.2f planS=%.1f"
              .formatted(
                  round + 1,
                  repairCount,
                  cluster.computeMeanVisits(testQueries),
                  cluster.getLabels().size(),
                  cluster.getTree().getNodeCount(),
                  (double) cluster.getMovedPointCount() / points.size(),
                  cluster.getRepairNanos() / 1e9));
    }
  }

  private void grow(ModelCluster cluster, List<float[]> arrivals) {
    for (int index = 1; index <= arrivals.size(); index++) {
      cluster.insert(arrivals.get(index - 1));
      if (index % maxCellSize == 0) {
        cluster.rebuildDueSubtrees(ESTIMATES_PER_ROUND);
      } else if (index % (maxCellSize / 4) == 0) {
        cluster.updateCandidates();
      }
    }
  }

  /**
   * The reference is one nearest-center node: k-means++ on a 4% sample, then Lloyd iterations that
   * halve each cell over the maximum size and drop each cell under a twentieth of it.
   */
  private String measureVoronoi() {
    List<float[]> sample = shufflePoints().subList(0, points.size() / 25);
    double capacity = maxCellSize / 25.0;
    List<float[]> centers = seedCenters(sample, points.size() / maxCellSize + 1);
    RoutingTree tree = createVoronoiTree(centers);
    for (int iteration = 0; iteration < 25; iteration++) {
      List<List<float[]>> cells = new ArrayList<>();
      centers.forEach(_ -> cells.add(new ArrayList<>()));
      for (float[] point : sample) {
        cells.get((int) tree.findLeaf(point).id() - 1).add(point);
      }
      if (iteration > 8 && cells.stream().allMatch(cell -> cell.size() <= capacity)) {
        break;
      }
      centers.clear();
      for (List<float[]> cell : cells) {
        if (iteration > 2 && cell.size() > capacity) {
          centers.addAll(KMeans.findCenters(cell, 2, random));
        } else if (cell.size() > capacity / 20) {
          centers.add(Vectors.computeMean(cell));
        }
      }
      tree = createVoronoiTree(centers);
    }
    long[] visitCount = {0};
    for (Query query : testQueries) {
      tree.findLeaves(query.center(), query.radius() * query.radius(), (_, _) -> visitCount[0]++);
    }
    return "visits=%.2f cells=%d"
        .formatted((double) visitCount[0] / testQueries.size(), centers.size());
  }

  private List<float[]> seedCenters(List<float[]> sample, int centerCount) {
    List<float[]> centers = new ArrayList<>(List.of(sample.getFirst()));
    double[] weights = new double[Math.min(sample.size(), 50_000)];
    Arrays.fill(weights, Double.POSITIVE_INFINITY);
    while (centers.size() < centerCount) {
      Arrays.setAll(
          weights,
          index ->
              Math.min(
                  weights[index],
                  Distance.computeSquaredDistance(centers.getLast(), sample.get(index))));
      double remaining = random.nextDouble() * Arrays.stream(weights).sum();
      int chosen = 0;
      while (chosen < weights.length - 1 && remaining >= weights[chosen]) {
        remaining -= weights[chosen++];
      }
      centers.add(sample.get(chosen));
    }
    return centers;
  }

  private static RoutingTree createVoronoiTree(List<float[]> centers) {
    RoutingTree tree = new RoutingTree(SyntheticData.DIMENSION);
    Division division = new Division.NearestCenter(Vectors.concatenate(centers), centers.size());
    tree.merge(List.of(new TreeNode(TreeNode.ROOT_ID, 1, 1, division, 1)));
    return tree;
  }

  private List<float[]> shufflePoints() {
    List<float[]> shuffled = new ArrayList<>(points);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  /**
   * Neighbors are searched in the query's own cluster only. Where another cluster has a nearer
   * point, the radius is too large, for the reference and the planners alike.
   */
  private List<Query> createQueries(int count) {
    int[] counts = new int[clusters.size()];
    for (int index = 0; index < count; index++) {
      counts[data.sampleCluster(random)]++;
    }
    List<Query> queries = new ArrayList<>();
    for (int cluster = 0; cluster < counts.length; cluster++) {
      List<float[]> centers = new ArrayList<>();
      while (centers.size() < counts[cluster]) {
        centers.add(data.samplePoint(cluster, random));
      }
      queries.addAll(findNeighbors(centers, clusters.get(cluster)));
    }
    return queries;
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
}
