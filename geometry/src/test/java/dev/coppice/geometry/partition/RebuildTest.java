package dev.coppice.geometry.partition;

import static dev.coppice.geometry.partition.PlannerTest.createGaussian;
import static dev.coppice.geometry.partition.PlannerTest.generate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.partition.ModelCluster.Query;
import dev.coppice.geometry.partition.RebuildCandidates.Candidate;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subtree rebuilds and the removal of unused balls. */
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

    assertThat(cluster.rebuildDueSubtrees(Integer.MAX_VALUE)).isEqualTo(1);
    assertThat(cluster.computeMeanVisits(queries)).isLessThan(1.1);
    assertThat(cluster.countMisplacedPoints()).isZero();
    assertThat(cluster.getLargestCellSize()).isLessThanOrEqualTo(1500);

    cluster.deletePoints(0.3);
    assertThat(cluster.updateCandidates()).isNotEmpty();
    assertThat(cluster.rebuildDueSubtrees(Integer.MAX_VALUE)).isZero();
    assertThat(cluster.updateCandidates()).isEmpty();
  }

  @Test
  void rebuildIsDeclinedWhereNothingPrunes() {
    SplittableRandom random = new SplittableRandom(1);
    ModelCluster cluster = new ModelCluster(DIMENSION, 1000, 1);
    Supplier<float[]> source = () -> createGaussian(new float[DIMENSION], 1, random);
    cluster.importPoints(generate(5000, source), 700);
    cluster.deletePoints(0.5);
    generate(2500, source).forEach(cluster::insert);
    assertThat(cluster.updateCandidates()).isNotEmpty();
    assertThat(cluster.rebuildDueSubtrees(Integer.MAX_VALUE)).isZero();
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
    assertThat(cluster.updateCandidates()).isNotEmpty();
    assertThat(cluster.rebuildDueSubtrees(Integer.MAX_VALUE)).isZero();
  }

  @Test
  void candidatesNeedWritesAndASizeThatOneCellCanCollect() {
    RoutingTree tree =
        RoutingTree.create(
            1,
            List.of(
                new TreeNode(0, 1, 1, new Division.NearestCenter(new float[] {0, 1}, 2), 1),
                TreeNode.createLeaf(1, 1),
                TreeNode.createLeaf(2, 2)));
    RebuildCandidates candidates = new RebuildCandidates();
    assertThat(candidates.updateCandidates(tree, _ -> 1, _ -> 0.2)).isEmpty();
    assertThat(candidates.updateCandidates(tree, _ -> RebuildEstimate.MAX_SIZE, _ -> 9)).isEmpty();
    List<Candidate> due = candidates.updateCandidates(tree, label -> label / 2.0, _ -> 0);
    assertThat(due).map(Candidate::collectorLabel).containsExactly(2L);
    candidates.recordEstimate(tree, due.getFirst());
    assertThat(candidates.updateCandidates(tree, _ -> 1, _ -> 0)).isEmpty();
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

  /** Each ball overlaps those of many later clusters, and the data exceeds what a rebuild takes. */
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
