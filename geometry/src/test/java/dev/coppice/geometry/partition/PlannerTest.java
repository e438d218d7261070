package dev.coppice.geometry.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.CoverInvariants;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.ClusterFinder;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.partition.ModelCluster.Query;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
  private static final int MAX_CELL_SIZE = 500;
  private static final int[] DIMENSIONS = {1, 2, 9, 70};
  private static final int KIND_COUNT = 7;

  static IntStream streamSeeds() {
    return IntStream.range(0, KIND_COUNT * DIMENSIONS.length);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void sizeSplitsBoundCellsAtAnyScale(int seed) {
    List<float[]> points = createAwkwardPoints(seed);
    ModelCluster cluster = new ModelCluster(points.getFirst().length, MAX_CELL_SIZE, seed);
    points.forEach(cluster::insert);
    assertThat(cluster.getLargestCellSize()).isLessThanOrEqualTo(MAX_CELL_SIZE);
    assertThat(cluster.getMaxMovedShare()).isBetween(0.19, 0.5);
    assertInvariants(cluster.getTree());
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void bulkPlansBoundCellsAtAnyScale(int seed) {
    List<float[]> points = createAwkwardPoints(seed);
    ModelCluster cluster = new ModelCluster(points.getFirst().length, MAX_CELL_SIZE, seed);
    cluster.importPoints(points, MAX_CELL_SIZE);
    assertThat(cluster.getLargestCellSize()).isLessThanOrEqualTo(MAX_CELL_SIZE);
    assertThat(cluster.getLabels()).hasSizeLessThanOrEqualTo(2 * points.size() / MAX_CELL_SIZE);
    assertInvariants(cluster.getTree());
  }

  @ParameterizedTest
  @ValueSource(strings = {"bulk", "random", "drifting"})
  void everyClusterGetsABallOfTheCoverTree(String mode) {
    SplittableRandom random = new SplittableRandom(1);
    SyntheticData data = new SyntheticData(SyntheticData.Family.DRIVES, 40, random);
    List<float[]> points = new ArrayList<>();
    IntStream.range(0, 40 * 400).forEach(row -> points.add(data.samplePoint(row / 400, random)));
    ModelCluster cluster = new ModelCluster(SyntheticData.DIMENSION, 2000, 1);
    if (mode.equals("random")) {
      Collections.shuffle(points, random);
    }
    if (mode.equals("bulk")) {
      cluster.importPoints(points, 1400);
    } else {
      points.forEach(cluster::insert);
    }
    assertThat(CoverInvariants.checkNodes(cluster.getTree().getNodes())).isBetween(25, 60);
    assertThat(cluster.countMisplacedPoints()).isZero();
  }

  @Test
  void groupsOfClustersGetALevelOfParents() {
    SplittableRandom random = new SplittableRandom(1);
    List<float[]> groups = generate(10, () -> createGaussian(new float[64], 10, random));
    List<float[]> centers =
        generate(400, () -> createGaussian(groups.get(random.nextInt(10)), 1, random));
    List<float[]> points =
        generate(12_000, () -> createGaussian(centers.get(random.nextInt(400)), 0.1, random));
    ModelCluster cluster = new ModelCluster(64, MAX_CELL_SIZE, 1);
    cluster.importPoints(points, MAX_CELL_SIZE);
    assertThat(cluster.getTree().getNode(TreeNode.ROOT_ID).getChildCount()).isEqualTo(10 + 1);
    assertThat(CoverInvariants.checkNodes(cluster.getTree().getNodes())).isBetween(400, 410);
  }

  @Test
  void thinSampleDoesNotChainNeighboringClusters() {
    SplittableRandom random = new SplittableRandom(1);
    SyntheticData data = new SyntheticData(SyntheticData.Family.DRIVES, 5000, random);
    List<float[]> points =
        IntStream.range(0, 80_000).mapToObj(row -> data.samplePoint(row % 5000, random)).toList();
    Map<Integer, Integer> sizes = Probe.countByCluster(ClusterFinder.createProbes(points));
    sizes.remove(Probe.NO_CLUSTER);
    assertThat(sizes).hasSizeGreaterThan(4000);
    assertThat(Collections.max(sizes.values())).isLessThan(200);
  }

  @Test
  void clusterWithDuplicatesIsNotBackground() {
    SplittableRandom random = new SplittableRandom(1);
    List<float[]> points =
        new ArrayList<>(generate(2000, () -> createGaussian(new float[64], 1, random)));
    IntStream.range(0, 5).forEach(row -> points.addAll(Collections.nCopies(10, points.get(row))));
    assertThat(ClusterFinder.createProbes(points))
        .filteredOn(probe -> probe.cluster() != Probe.NO_CLUSTER)
        .hasSizeGreaterThan(1900);
  }

  @Test
  void bulkPlanOfOverlappingClustersNeedsFewCenters() {
    SplittableRandom random = new SplittableRandom(1);
    SyntheticData data = new SyntheticData(SyntheticData.Family.DRIVES, 300, random);
    float[] sample = Vectors.concatenate(generate(30_000, () -> data.samplePoint(random)));
    BulkPlan plan =
        BulkPlanner.createPlan(
            SyntheticData.DIMENSION, sample, 15_000_000, 91_000, 130_000, random);
    assertThat(plan.nodes()).hasSizeLessThan(5 * 300);
    assertThat(plan.leafGroups()).hasSizeBetween(140, 200);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.02, 0.05})
  void nearDuplicatesWithinAClusterAddFewNodes(double sigma) {
    SplittableRandom random = new SplittableRandom(1);
    ModelCluster cluster = new ModelCluster(64, 5000, 1);
    List<float[]> points = generate(5001, () -> createGaussian(new float[64], 0.2, random));
    points.forEach(cluster::insert);
    generate(25_000, () -> createGaussian(points.get(random.nextInt(1000)), sigma, random))
        .forEach(cluster::insert);
    assertThat(cluster.getLargestCellSize()).isLessThanOrEqualTo(5000);
    assertThat(cluster.getTree().getNodeCount()).isLessThan(8 * cluster.getLabels().size());
  }

  @Test
  void plansDependOnlyOnTheSeed() {
    List<List<TreeNode>> trees = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      ModelCluster cluster = new ModelCluster(9, MAX_CELL_SIZE, 1);
      createAwkwardPoints(2 * KIND_COUNT + 6).forEach(cluster::insert);
      trees.add(cluster.getTree().getNodes());
    }
    assertThat(trees.getFirst()).usingRecursiveComparison().isEqualTo(trees.getLast());
  }

  @Test
  void oversizedCellOfOneHotVectorsSplits() {
    int maxCellSize = 20_000;
    for (int dimension : new int[] {3, 4, 64}) {
      for (int seed = 1; seed <= 3; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        ModelCluster cluster = new ModelCluster(dimension, maxCellSize, seed);
        for (int index = 0; index <= maxCellSize; index++) {
          float[] point = new float[dimension];
          point[random.nextInt(point.length)] = 1;
          cluster.insert(point);
        }
        assertThat(cluster.getLabels())
            .as("dimension=%d, seed=%d", dimension, seed)
            .hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void identicalVectorsCauseNoSplitLoop() {
    SplittableRandom random = new SplittableRandom(1);
    ModelCluster cluster = new ModelCluster(8, MAX_CELL_SIZE, 1);
    Collections.nCopies(5000, new float[8]).forEach(cluster::insert);
    assertThat(cluster.getLabels()).hasSize(1);
    generate(2000, () -> createGaussian(new float[8], 1, random)).forEach(cluster::insert);
    assertThat(cluster.getLabels()).hasSizeBetween(2, 20);

    ModelCluster imported = new ModelCluster(8, MAX_CELL_SIZE, 1);
    imported.importPoints(Collections.nCopies(5000, new float[8]), MAX_CELL_SIZE);
    assertThat(imported.getLabels()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void partialSampleMovesAtMostHalf(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int maxCellSize = 3 * CellSample.MAX_POINT_COUNT;
    ModelCluster cluster = new ModelCluster(4, maxCellSize, seed);
    generate(maxCellSize + 1, () -> createGaussian(new float[4], 1, random))
        .forEach(cluster::insert);
    assertThat(cluster.getMaxMovedShare()).isBetween(0.4, 0.5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void smallClustersStayWholeInRandomOrder(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SyntheticData data = new SyntheticData(SyntheticData.Family.BLOBS, 60, random);
    List<float[]> points = generate(20_000, () -> data.samplePoint(random));
    ModelCluster cluster = new ModelCluster(SyntheticData.DIMENSION, 3000, seed);
    points.forEach(cluster::insert);
    List<Query> queries =
        ModelCluster.findNeighbors(generate(300, () -> data.samplePoint(random)), points);
    assertThat(cluster.getLabels()).hasSizeGreaterThan(6);
    assertThat(cluster.computeMeanVisits(queries)).isLessThan(1.3);
  }

  /** The first ball overlaps the second, which another cell owns; the third overlaps nothing. */
  @Test
  void rebuildDropsOnlyBallsWhoseSpaceStaysInTheCell() {
    List<TreeNode> nodes = new ArrayList<>();
    float[] centers = {0, 1, 10, 20};
    long[] owners = {1, 2, 1, 2};
    for (int ball = 0; ball < centers.length; ball++) {
      Division division = new Division.Balls(new float[] {centers[ball]}, new double[] {1});
      nodes.add(new TreeNode(2L * ball, 1, 1, division, 2L * ball + 1));
      nodes.add(TreeNode.createLeaf(2L * ball + 1, owners[ball]));
    }
    nodes.add(TreeNode.createLeaf(8, 1));
    RoutingTree tree = new RoutingTree(1);
    tree.merge(nodes);
    long[] otherIds = {3, 7};
    assertThat(CollapsePlanner.planCollapse(tree.getPathNodes(otherIds), otherIds, 2)).isEmpty();
    long[] ids = {1, 5, 8};
    tree.merge(CollapsePlanner.planCollapse(tree.getPathNodes(ids), ids, 1));
    assertThat(tree.getNodes())
        .map(TreeNode::id)
        .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 7L, 8L);
    assertThat(tree.findLeaf(new float[] {10}).id()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void treeStaysBoundedWhileClustersGrowAndShrink(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelCluster cluster = new ModelCluster(16, MAX_CELL_SIZE, seed);
    List<float[]> centers = generate(8, () -> createGaussian(new float[16], 5, random));
    for (int epoch = 0; epoch < 200; epoch++) {
      for (int index = 0; index < 2; index++) {
        float[] center = centers.get(random.nextInt(centers.size()));
        generate(600, () -> createGaussian(center, 0.2, random)).forEach(cluster::insert);
      }
      cluster.deletePoints(0.5);
      cluster.mergeSmallCells();
      cluster.dropUnusedBalls();
      assertThat(cluster.getLabels()).hasSizeLessThan(20);
      assertThat(cluster.getTree().getNodeCount()).as("epoch=%d", epoch).isLessThan(150);
    }
    assertInvariants(cluster.getTree());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void treeStaysBoundedWhenClustersNeverRecur(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelCluster cluster = new ModelCluster(16, MAX_CELL_SIZE, seed);
    for (int epoch = 0; epoch < 200; epoch++) {
      for (int index = 0; index < 4; index++) {
        float[] center = createGaussian(new float[16], 5, random);
        generate(600, () -> createGaussian(center, 0.2, random)).forEach(cluster::insert);
      }
      cluster.deletePoints(0.5);
      cluster.mergeSmallCells();
      cluster.dropUnusedBalls();
      assertThat(cluster.countMisplacedPoints()).isZero();
      assertThat(cluster.getLabels()).hasSizeLessThan(20);
      assertThat(cluster.getTree().getNodeCount()).as("epoch=%d", epoch).isLessThan(150);
    }
    assertInvariants(cluster.getTree());
  }

  private static void assertInvariants(RoutingTree tree) {
    RoutingTree.validate(tree.getNodes(), tree.getDimension());
    CoverInvariants.checkNodes(tree.getNodes());
    for (TreeNode node : tree.getNodes()) {
      assertThat(node.owner()).isNotEqualTo(TreeNode.NO_OWNER);
      assertThat(node.streamChildIds()).allMatch(id -> tree.getNode(id).version() > 0);
    }
  }

  private static List<float[]> createAwkwardPoints(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int dimension = DIMENSIONS[seed / KIND_COUNT];
    int valueCount = dimension < 3 ? 64 : 2;
    List<float[]> points = new ArrayList<>();
    for (int row = 0; row < 4000; row++) {
      float[] point = new float[dimension];
      int scale = random.nextInt(-120, 120);
      for (int axis = 0; axis < dimension; axis++) {
        point[axis] =
            switch (seed % KIND_COUNT) {
              case 0 -> (float) random.nextGaussian();
              case 1 -> (float) random.nextDouble(-1, 1) * Float.MAX_VALUE;
              case 2 -> random.nextInt(valueCount) * Float.MIN_VALUE;
              case 3 -> 1e20f + random.nextInt(valueCount) * Math.ulp(1e20f);
              case 4 -> Math.scalb((float) random.nextGaussian(), scale);
              case 5 -> row;
              default -> (float) (100.0 * ((scale + 120 + axis) % 23) + random.nextGaussian());
            };
      }
      points.add(point);
    }
    return points;
  }

  static float[] createGaussian(float[] center, double sigma, SplittableRandom random) {
    float[] point = new float[center.length];
    for (int axis = 0; axis < point.length; axis++) {
      point[axis] = (float) random.nextGaussian(center[axis], sigma);
    }
    return point;
  }

  static <T> List<T> generate(int count, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(count).toList();
  }
}
