package dev.coppice.geometry.partition;

import static dev.coppice.geometry.partition.PlannerTest.createGaussian;
import static dev.coppice.geometry.partition.PlannerTest.generate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.partition.ModelCluster.Query;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds and the removal of unused balls. */
class RebuildTest {
  private static final int DIMENSION = 64;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rebuildRemovesBoundariesThatPredateTheDataAndStops(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelCluster cluster = new ModelCluster(DIMENSION, 1500, seed);
    // Bisectors of unrelated centers cut each later cluster in several parts.
    List<float[]> oldCenters = generate(6, () -> createGaussian(new float[DIMENSION], 1, random));
    List<TreeNode> nodes = new ArrayList<>();
    nodes.add(
        new TreeNode(0, 2, 1, new Division.NearestCenter(Vectors.concatenate(oldCenters), 6), 1));
    nodes.getFirst().streamChildIds().forEach(id -> nodes.add(TreeNode.createLeaf(id, 1)));
    cluster.split(1, new SplitPlan(nodes, new long[] {2}));
    for (long id = 3; id <= 6; id++) {
      cluster.split(1, new SplitPlan(List.of(), new long[] {id}));
    }
    List<float[]> centers = generate(8, () -> createGaussian(new float[DIMENSION], 1, random));
    Supplier<float[]> source = () -> createGaussian(centers.get(random.nextInt(8)), 0.2, random);
    List<float[]> points = generate(3600, source);
    points.forEach(cluster::insert);
    List<Query> queries = ModelCluster.findNeighbors(generate(200, source), points);
    assertThat(cluster.computeMeanVisits(queries)).isGreaterThan(2.5);

    assertThat(cluster.rebuildIfBetter()).isTrue();
    assertThat(cluster.computeMeanVisits(queries)).isLessThan(1.1);
    assertThat(cluster.countMisplacedPoints()).isZero();
    assertThat(cluster.getDrainedPointCount()).isLessThan(points.size() * 9L / 10);
    assertThat(cluster.getLargestCellSize()).isLessThanOrEqualTo(1500);

    cluster.deletePoints(0.3);
    assertThat(cluster.rebuildIfBetter()).isFalse();
  }

  @Test
  void rebuildIsDeclinedWhereNothingPrunes() {
    SplittableRandom random = new SplittableRandom(1);
    ModelCluster cluster = new ModelCluster(DIMENSION, 1000, 1);
    Supplier<float[]> source = () -> createGaussian(new float[DIMENSION], 1, random);
    cluster.importPoints(generate(5000, source), 700);
    cluster.deletePoints(0.5);
    generate(2500, source).forEach(cluster::insert);
    assertThat(cluster.rebuildIfBetter()).isFalse();
  }

  @Test
  void rebuildIsDeclinedIfItWouldOnlyRemoveNodesThatNoQueryVisits() {
    SplittableRandom random = new SplittableRandom(1);
    ModelCluster cluster = new ModelCluster(DIMENSION, 1500, 1);
    List<float[]> centers = generate(200, () -> createGaussian(new float[DIMENSION], 3, random));
    double[] radii = new double[centers.size()];
    Arrays.fill(radii, 6);
    Division balls = new Division.Balls(Vectors.concatenate(centers), radii);
    List<TreeNode> nodes = new ArrayList<>(List.of(new TreeNode(0, 2, 1, balls, 1)));
    nodes.getFirst().streamChildIds().forEach(id -> nodes.add(TreeNode.createLeaf(id, 1)));
    cluster.split(1, new SplitPlan(nodes, new long[] {1}));
    generate(2000, () -> createGaussian(centers.get(random.nextInt(2)), 0.2, random))
        .forEach(cluster::insert);
    assertThat(cluster.rebuildIfBetter()).isFalse();
  }

  /** Cells with leaves in both trees take writes and split between the steps. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyStepOfARebuildKeepsPointsAndNeighborsReachable(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int dimension = 2 * seed;
    ModelCluster cluster = new ModelCluster(dimension, 300, seed);
    List<float[]> centers = generate(40, () -> createGaussian(new float[dimension], 1, random));
    Supplier<float[]> source =
        () -> createGaussian(centers.get(random.nextInt(centers.size())), 0.15, random);
    List<float[]> points = new ArrayList<>();
    centers.forEach(
        center -> points.addAll(generate(60, () -> createGaussian(center, 0.1, random))));
    points.forEach(cluster::insert);
    RoutingTree tree = cluster.getTree();
    cluster.startRebuild(cluster.planRebuild().orElseThrow());

    for (int step = 0; tree.getSuccessorId() != 0; step++) {
      assertThat(step).isLessThan(500);
      List<Long> labels = cluster.getLabels();
      cluster.drainCell(labels.get(random.nextInt(labels.size())));
      for (float[] point : generate(step < 50 ? 30 : 0, source)) {
        points.add(point);
        cluster.insert(point);
      }
      assertThat(cluster.countMisplacedPoints()).isZero();
      for (Query query : ModelCluster.findNeighbors(generate(3, source), points)) {
        List<Long> leafIds = new ArrayList<>();
        double radius = Math.nextUp(query.radius());
        tree.findLeaves(query.center(), radius * radius, (leaf, _) -> leafIds.add(leaf.id()));
        assertThat(leafIds)
            .doesNotHaveDuplicates()
            .containsAll(query.neighbors().stream().map(each -> tree.findLeaf(each).id()).toList());
      }
    }
    assertThat(tree.getNodes()).noneMatch(TreeNode::isForwarded);
  }

  @Test
  void forwardedLeafRestartsOnlyTheQueriesThatReachIt() {
    Division oldHalves = new Division.NearestCenter(new float[] {-10, 10}, 2);
    TreeNode oldRoot = new TreeNode(0, 1, 1, oldHalves, 1);
    List<TreeNode> oldNodes =
        List.of(oldRoot, TreeNode.createLeaf(1, 1), TreeNode.createLeaf(2, 2));
    RoutingTree tree = RoutingTree.create(1, oldNodes);
    TreeNode forwarded = oldNodes.getLast().withSuccessor(3);
    assertThat(tree.merge(List.of(forwarded))).as("before the successor is known").isEmpty();

    tree.merge(
        List.of(
            oldRoot.withSuccessor(3),
            new TreeNode(3, 1, 1, new Division.NearestCenter(new float[] {0, 20}, 2), 4),
            TreeNode.createLeaf(4, 1),
            TreeNode.createLeaf(5, 2)));
    long changeCount = tree.getBallChangeCount();
    tree.merge(List.of(forwarded));
    assertThat(tree.findLeaf(new float[] {5}).id()).isEqualTo(4);
    assertThat(tree.hasEnlargedLeaves(changeCount, new float[] {5}, 1)).isTrue();
    assertThat(tree.hasEnlargedLeaves(changeCount, new float[] {-5}, 1)).isFalse();

    // This copy has missed the whole rebuild.
    RoutingTree staleTree = RoutingTree.create(1, oldNodes);
    staleTree.merge(LeafPaths.of(tree.getNodes()).createPromotion().nodes());
    assertThat(staleTree.hasEnlargedLeaves(0, new float[] {-5}, 1)).isTrue();
    assertThat(staleTree.getForwardNumber()).isPositive();
  }

  /** The first ball overlaps the second, which another cell owns and which holds the points. */
  @Test
  void transferredOverlapAllowsDroppingABall() {
    ModelCluster cluster = new ModelCluster(1, 1000, 1);
    Division balls = new Division.Balls(new float[] {0, 1.5f}, new double[] {1, 1});
    List<TreeNode> nodes = new ArrayList<>(List.of(new TreeNode(0, 2, 1, balls, 1)));
    nodes.getFirst().streamChildIds().forEach(id -> nodes.add(TreeNode.createLeaf(id, 1)));
    long label = cluster.split(1, new SplitPlan(nodes, new long[] {2}));
    cluster.insert(new float[] {2});
    cluster.insert(new float[] {9});

    cluster.dropUnusedBalls();
    assertThat(cluster.getTree().getNodes()).map(TreeNode::id).containsExactly(0L, 2L, 3L);
    assertThat(cluster.getTree().findLeaf(new float[] {0.75f}).owner()).isEqualTo(label);
    assertThat(cluster.countMisplacedPoints()).isZero();
  }

  /** Each ball overlaps those of many later clusters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void treeStaysBoundedWhenBallsOverlap(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ModelCluster cluster = new ModelCluster(DIMENSION, 400, seed);
    List<List<float[]>> liveClusters = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      float[] center = createGaussian(new float[DIMENSION], 1, random);
      double sigma = random.nextDouble(0.1, 0.3);
      liveClusters.add(generate(150, () -> createGaussian(center, sigma, random)));
      liveClusters.getLast().forEach(cluster::insert);
      if (liveClusters.size() > 30) {
        cluster.deletePoints(liveClusters.removeFirst()::contains);
      }
      if (step % 10 == 0) {
        cluster.mergeSmallCells();
        cluster.dropUnusedBalls();
        assertThat(cluster.countMisplacedPoints()).isZero();
        assertThat(cluster.getTree().getNodeCount()).as("step=%d", step).isLessThan(4 * 30);
      }
    }
  }
}
