package dev.coppice.geometry.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.LeafSelector;
import dev.coppice.geometry.RandomTree;
import dev.coppice.geometry.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RoutingTreeTest {
  private static final Division HALVES = new Division.NearestCenter(new float[] {-1, 1}, 2);

  static IntStream streamSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void searchesMatchReferenceWhileTreeGrows(int seed) {
    RandomTree reference = new RandomTree(seed);
    RoutingTree tree = new RoutingTree(reference.dimension);
    for (int step = 0; step < 20; step++) {
      tree.merge(reference.refineLeaf());
      float[] query = reference.createVector();
      assertThat(tree.findLeaf(query).id()).isEqualTo(reference.findLeafId(query));
      for (int trial = 0; trial < 50; trial++) {
        float[] point = trial == 0 ? query : reference.createVector();
        double squaredDistance = Distance.computeSquaredDistance(query, point);
        Double lowerBound =
            findLeaves(tree, query, squaredDistance).get(reference.findLeafId(point));
        assertThat(lowerBound).isBetween(0.0, Math.sqrt(squaredDistance));
      }
    }
    assertThat(findLeaves(tree, reference.createVector(), Double.POSITIVE_INFINITY).keySet())
        .containsExactlyInAnyOrderElementsOf(reference.leafIds);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void mergeAcceptsAnyOrderAndReportsParentsFirst(int seed) {
    RandomTree reference = new RandomTree(seed);
    List<TreeNode> history = new ArrayList<>();
    for (int step = 0; step < 10; step++) {
      history.addAll(reference.refineLeaf());
    }
    Collections.shuffle(history, reference.random);
    RoutingTree tree = new RoutingTree(reference.dimension);
    List<TreeNode> changes = tree.merge(history);
    RoutingTree.validate(changes, reference.dimension);
    assertThat(tree.getNodes()).containsExactlyInAnyOrderElementsOf(reference.getNodes());
    assertThat(changes).hasSize(tree.getNodeCount());
    assertThat(tree.merge(history)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void selectorAgreesWithRoutingOnOwnedLeaves(int seed) {
    RandomTree reference = new RandomTree(seed);
    RoutingTree tree = new RoutingTree(reference.dimension);
    for (int step = 0; step < 15; step++) {
      tree.merge(reference.refineLeaf());
    }
    long[] owned =
        reference.leafIds.stream()
            .filter(_ -> reference.random.nextInt(3) > 0)
            .mapToLong(id -> id)
            .sorted()
            .toArray();
    long[] selected = Arrays.stream(owned).filter(_ -> reference.random.nextBoolean()).toArray();
    Predicate<float[]> selector =
        LeafSelector.create(reference.dimension, LeafPaths.of(tree.getPathNodes(owned)), selected);
    for (int trial = 0; trial < 300; trial++) {
      float[] vector = reference.createVector();
      long id = reference.findLeafId(vector);
      if (Arrays.binarySearch(owned, id) >= 0) {
        assertThat(selector.test(vector)).isEqualTo(Arrays.binarySearch(selected, id) >= 0);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void centerTableIsBitIdenticalToDistance(int seed) {
    RandomTree source = new RandomTree(seed);
    float[] rows = new float[(1 + 5 * seed) * source.dimension];
    float[] query = source.createVector();
    double[] expected = new double[1 + 5 * seed];
    for (int row = 0; row < expected.length; row++) {
      System.arraycopy(source.createVector(), 0, rows, row * query.length, query.length);
      expected[row] = Distance.computeSquaredDistance(query, rows, row * query.length);
    }
    CenterTable table = new CenterTable(source.dimension, rows);
    double[] actual = new double[expected.length];
    for (int repetition = 0; repetition < 200; repetition++) {
      table.computeSquaredDistances(query, actual);
    }
    assertThat(actual).containsExactly(expected);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void estimatesAreWithinTheirErrorBound(int seed) {
    RandomTree source = new RandomTree(seed);
    float[] rows = new float[(1 + 5 * seed) * source.dimension];
    for (int offset = 0; offset < rows.length; offset += source.dimension) {
      System.arraycopy(source.createVector(), 0, rows, offset, source.dimension);
    }
    float[] query = source.createVector();
    double[] estimates = new double[1 + 5 * seed];
    DistanceEstimator estimator = new CenterTable(source.dimension, rows).createEstimator();
    estimator.estimateSquaredDistances(query, estimates);
    for (int row = 0; row < estimates.length; row++) {
      double expected = Distance.computeSquaredDistance(query, rows, row * query.length);
      assertThat(Math.abs(estimates[row] - expected))
          .isLessThanOrEqualTo(expected * estimator.getRelativeError());
      double estimate = DistanceEstimator.estimateSquaredDistance(query, rows, row * query.length);
      assertThat(Math.abs(estimate - expected))
          .isLessThanOrEqualTo(expected * DistanceEstimator.computeRelativeError(query.length));
    }
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void filterVisitsEveryCenterWithinTheLimitOnce(int seed) {
    RandomTree source = new RandomTree(seed);
    int centerCount = seed % 3 == 0 ? 1 + seed : 96;
    float[] rows = new float[centerCount * source.dimension];
    for (int offset = 0; offset < rows.length; offset += source.dimension) {
      System.arraycopy(source.createVector(), 0, rows, offset, source.dimension);
    }
    float[][] vectors = Stream.generate(source::createVector).limit(9).toArray(float[][]::new);
    double[] limits = new double[vectors.length];
    Arrays.setAll(limits, index -> Distance.computeSquaredDistance(vectors[index], rows, 0));
    int[][] visitCounts = new int[vectors.length][centerCount];

    new CenterTable(source.dimension, rows)
        .createEstimator()
        .filterCenters(vectors, limits, (index, center) -> visitCounts[index][center]++);

    for (int index = 0; index < vectors.length; index++) {
      for (int center = 0; center < centerCount; center++) {
        double distance =
            Distance.computeSquaredDistance(vectors[index], rows, center * source.dimension);
        assertThat(visitCounts[index][center]).isBetween(distance <= limits[index] ? 1 : 0, 1);
      }
    }
  }

  /** Most lists are created for another anchor, and some are too short for a later vector. */
  @ParameterizedTest
  @CsvSource({"3, 0.02", "8, 0.2", "64, 0.4"})
  void wideCoverNodeMatchesReference(int dimension, double deviation) {
    SplittableRandom random = new SplittableRandom(dimension);
    int ballCount = 1700;
    float[] centers = new float[ballCount * dimension];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = (float) random.nextGaussian();
    }
    double spread = deviation * Math.sqrt(dimension);
    double[] radii = random.doubles(ballCount, spread, 4 * spread).toArray();
    RoutingTree tree =
        RoutingTree.create(
            dimension, List.of(createRoot(new Division.Balls(centers, radii, true))));
    for (int trial = 0; trial < 4000; trial++) {
      int offset = random.nextInt(ballCount) * dimension;
      int otherOffset = random.nextInt(ballCount) * dimension;
      double share = random.nextDouble(0.6);
      float[] query = new float[dimension];
      float[] point = new float[dimension];
      for (int axis = 0; axis < dimension; axis++) {
        query[axis] = (float) random.nextGaussian(centers[offset + axis], deviation);
        point[axis] = (float) (query[axis] + share * (centers[otherOffset + axis] - query[axis]));
      }
      assertThat(tree.findLeaf(query).id()).isEqualTo(findCoverLeafId(centers, radii, query));
      assertThat(findLeaves(tree, query, Distance.computeSquaredDistance(query, point)))
          .containsKey(findCoverLeafId(centers, radii, point));
    }
  }

  private static long findCoverLeafId(float[] centers, double[] radii, float[] vector) {
    int nearest = radii.length;
    double minimum = Double.POSITIVE_INFINITY;
    for (int ball = 0; ball < radii.length; ball++) {
      double distance = Distance.computeSquaredDistance(vector, centers, ball * vector.length);
      if (distance <= radii[ball] * radii[ball] && distance < minimum) {
        nearest = ball;
        minimum = distance;
      }
    }
    return nearest + 1L;
  }

  /** Queries lie near the centers, so most have an anchor, and the balls overlap. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void indexedChainMatchesReferenceWhileItGrows(int seed) {
    RandomTree reference = new RandomTree(seed);
    RoutingTree tree = new RoutingTree(reference.dimension);
    List<float[]> centers = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      List<float[]> newCenters = Stream.generate(reference::createVector).limit(130).toList();
      centers.addAll(newCenters);
      tree.merge(reference.appendBalls(newCenters));
      for (int trial = 0; trial < 60; trial++) {
        float[] query =
            reference.mutateVector(centers.get(reference.random.nextInt(centers.size())));
        assertThat(tree.findLikelyLeaf(query).isLeaf()).isTrue();
        assertThat(tree.findLeaf(query).id()).isEqualTo(reference.findLeafId(query));
        float[] point = query;
        for (int mutation = 0; mutation < 4; mutation++) {
          point = reference.mutateVector(point);
          double squaredDistance = Distance.computeSquaredDistance(query, point);
          assertThat(findLeaves(tree, query, squaredDistance).get(reference.findLeafId(point)))
              .isBetween(0.0, Math.sqrt(squaredDistance));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, 3, false", "9000, 3, false", "9000, 12, true"})
  void likelyLeafIsThatOfTheNearestCenter(int ballCount, double radius, boolean isCover) {
    SplittableRandom random = new SplittableRandom(1);
    float[] centers = new float[ballCount * 64];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = (float) random.nextGaussian(100, 1);
    }
    double[] radii = new double[ballCount];
    Arrays.fill(radii, radius);
    RoutingTree tree = new RoutingTree(64);
    tree.merge(List.of(createRoot(new Division.Balls(centers, radii, isCover))));
    for (int ball = 0; ball < ballCount; ball++) {
      float[] query = new float[64];
      for (int axis = 0; axis < query.length; axis++) {
        query[axis] = (float) random.nextGaussian(centers[ball * 64 + axis], 0.2);
      }
      assertThat(tree.findLikelyLeaf(query).id()).isEqualTo(ball + 1);
    }
    assertThat(tree.findLikelyLeaf(new float[64]).id()).isEqualTo(ballCount + 1);
  }

  @Test
  void rebuildDropsDescendantsAndIgnoresTheirRecords() {
    RoutingTree tree = new RoutingTree(1);
    List<Long> removedIds = new ArrayList<>();
    tree.setRemovalListener(removedIds::add);
    tree.merge(List.of(new TreeNode(0, 2, 1, HALVES, 1), TreeNode.createLeaf(1, 7)));
    assertThat(tree.findLeaf(new float[] {0}).owner()).isEqualTo(7);
    assertThat(tree.findLeaf(new float[] {3})).isEqualTo(TreeNode.createPlaceholder(2));
    assertThat(tree.getParentId(2)).isEqualTo(TreeNode.ROOT_ID);

    TreeNode rebuilt = new TreeNode(0, 4, 1, new Division.NearestCenter(new float[] {4, 6}, 2), 3);
    assertThat(tree.merge(List.of(new TreeNode(1, 9, 8, null, 0), rebuilt)))
        .containsExactly(rebuilt);
    assertThat(removedIds).containsExactly(1L, 2L);
    assertThat(tree.getNode(1)).isNull();
    assertThat(tree.getNodeCount()).isEqualTo(1);
    assertThat(tree.findLeaf(new float[] {3}).id()).isEqualTo(3);
  }

  @Test
  void nodeTakesOverTheChildrenOfALaterNodeInItsChain() {
    RoutingTree tree = new RoutingTree(1);
    List<Long> removedIds = new ArrayList<>();
    tree.setRemovalListener(removedIds::add);
    Division secondBall = new Division.Balls(new float[] {10}, new double[] {1});
    List<TreeNode> oldNodes =
        List.of(
            new TreeNode(0, 1, 1, new Division.Balls(new float[] {0}, new double[] {1}), 1),
            new TreeNode(2, 1, 1, secondBall, 3),
            new TreeNode(3, 1, 1, new Division.NearestCenter(new float[] {9, 11}, 2), 5),
            TreeNode.createLeaf(6, 7));
    tree.merge(oldNodes);
    assertThat(tree.findLeaf(new float[] {0}).id()).isEqualTo(1);
    long ballChangeCount = tree.getBallChangeCount();

    tree.merge(List.of(new TreeNode(0, 2, 1, secondBall, 3)));
    assertThat(removedIds).containsExactly(1L, 2L);
    assertThat(tree.hasEnlargedLeaves(ballChangeCount, new float[] {3}, 4)).isTrue();
    assertThat(tree.hasEnlargedLeaves(ballChangeCount, new float[] {3}, 3.9)).isFalse();
    assertThat(tree.hasEnlargedLeaves(tree.getBallChangeCount(), new float[] {0}, 4)).isFalse();
    assertThat(tree.merge(oldNodes)).isEmpty();
    assertThat(tree.findLeaf(new float[] {0}).id()).isEqualTo(4);
    assertThat(tree.findLeaf(new float[] {11}).owner()).isEqualTo(7);
    assertThat(tree.getPathNodes(new long[] {6})).map(TreeNode::id).containsExactly(0L, 3L, 6L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tree.merge(List.of(new TreeNode(4, 1, 1, HALVES, 5))))
        .withMessageContaining("child id=5");
  }

  @Test
  void recordThatSkipsAVersionAffectsOnlyTheQueriesInItsRegion() {
    RoutingTree tree = new RoutingTree(1);
    tree.merge(List.of(createRoot(HALVES), TreeNode.createLeaf(1, 1), TreeNode.createLeaf(2, 1)));
    long count = tree.getBallChangeCount();
    Division ball = new Division.Balls(new float[] {50}, new double[] {1});
    tree.merge(List.of(new TreeNode(1, 2, 1, ball, 3)));
    assertThat(tree.hasEnlargedLeaves(count, new float[] {-5}, 100)).isFalse();

    tree.merge(List.of(new TreeNode(2, 3, 1, ball, 5)));
    assertThat(tree.hasEnlargedLeaves(count, new float[] {-5}, 24)).isFalse();
    assertThat(tree.hasEnlargedLeaves(count, new float[] {-5}, 25)).isTrue();
  }

  @Test
  void dropsThatAreNoLongerRecordedAffectEveryQuery() {
    RoutingTree tree = new RoutingTree(1);
    int ballCount = 2 * BallDrops.MAX_RECORD_COUNT;
    for (int first = 0; first < ballCount; first++) {
      Division balls =
          new Division.Balls(new float[ballCount - first], new double[ballCount - first]);
      tree.merge(List.of(new TreeNode(0, 1 + first, 1, balls, 1 + first)));
    }
    assertThat(tree.hasEnlargedLeaves(0, new float[] {9}, 1)).isTrue();
    assertThat(tree.hasEnlargedLeaves(tree.getBallChangeCount() - 5, new float[] {9}, 1)).isFalse();
  }

  @Test
  void coverNodeSendsAVectorToTheNearestBallThatContainsIt() {
    RoutingTree tree = new RoutingTree(1);
    tree.merge(
        List.of(
            createRoot(new Division.Balls(new float[] {0, 4, 9}, new double[] {8, 8, 0.5}, true))));
    assertThat(findLeaves(tree, new float[] {3}, 0.99)).containsOnlyKeys(2L);
    assertThat(findLeaves(tree, new float[] {3}, 1)).containsOnlyKeys(1L, 2L);
    assertThat(tree.findLeaf(new float[] {8}).id()).isEqualTo(2);
    assertThat(findLeaves(tree, new float[] {9}, 0.2)).containsOnlyKeys(3L);
    assertThat(findLeaves(tree, new float[] {-7}, 16)).containsOnlyKeys(1L, 4L);
  }

  @Test
  void prunesByBisectorsAndSkipsWhatFollowsAnEnclosingBall() {
    RoutingTree tree = new RoutingTree(2);
    Division balls = new Division.Balls(new float[] {0, 0, 0, 0}, new double[] {100, 200});
    Division halves = new Division.NearestCenter(new float[] {-1, 0, 1, 0}, 2);
    tree.merge(List.of(new TreeNode(0, 1, 1, balls, 1), new TreeNode(1, 1, 1, halves, 4)));
    assertThat(findLeaves(tree, new float[] {-3, 50}, 8.99)).containsOnlyKeys(4L);
    assertThat(findLeaves(tree, new float[] {-3, 50}, 9)).containsOnlyKeys(4L, 5L);
    assertThat(findLeaves(tree, new float[] {-98, 0}, 9)).containsOnlyKeys(4L, 2L);
  }

  @Test
  void routesThroughLongChainsOfBalls() {
    RoutingTree tree = new RoutingTree(1);
    int ballCount = 1300;
    for (int ball = 0; ball < ballCount; ball++) {
      Division division = new Division.Balls(new float[] {10f * ball}, new double[] {4});
      tree.merge(List.of(new TreeNode(2L * ball, 1, 1, division, 2L * ball + 1)));
      assertThat(tree.findLeaf(new float[] {10f * ball}).id()).isEqualTo(2L * ball + 1);
    }
    for (int ball = 0; ball < ballCount - 1; ball++) {
      float[] query = {10f * ball + 3};
      assertThat(findLeaves(tree, query, 0.5)).containsOnlyKeys(2L * ball + 1);
      assertThat(findLeaves(tree, query, 9))
          .containsOnlyKeys(2L * ball + 1, 2L * ball + 3, 2L * ballCount);
    }
  }

  @Test
  void handlesVeryDeepTrees() {
    int depth = 50_000;
    List<TreeNode> nodes = new ArrayList<>();
    for (long level = 0; level < depth; level++) {
      nodes.add(new TreeNode(2 * level, 1, 1, HALVES, 2 * level + 1));
    }
    long[] owned = {2L * depth - 1, 2L * depth};
    Arrays.stream(owned).forEach(id -> nodes.add(TreeNode.createLeaf(id, 1)));
    RoutingTree tree = RoutingTree.create(1, nodes);
    assertThat(tree.findLeaf(new float[] {1}).id()).isEqualTo(owned[1]);
    assertThat(findLeaves(tree, new float[] {1}, 4)).hasSize(depth + 1);
    Predicate<float[]> selector =
        LeafSelector.create(1, LeafPaths.of(tree.getPathNodes(owned)), new long[] {owned[1]});
    assertThat(selector.test(new float[] {1})).isTrue();
  }

  @Test
  void rejectsMalformedRecords() {
    TreeNode root = new TreeNode(0, 1, 1, HALVES, 1);
    assertInvalid("empty");
    assertInvalid("parent", root, TreeNode.createLeaf(3, 1));
    assertInvalid("repeated", root, root);
    assertInvalid("version=0", TreeNode.createPlaceholder(0));
    assertInvalid("child id=2", root, new TreeNode(1, 1, 1, HALVES, 2));
    assertInvalid("childCount=1", createRoot(new Division.NearestCenter(new float[1], 1)));
    assertInvalid("centers.length=3", createRoot(new Division.NearestCenter(new float[3], 2)));
    assertInvalid("NaN", createRoot(new Division.NearestCenter(new float[] {0, Float.NaN}, 2)));
    assertInvalid("radius=-1", createRoot(new Division.Balls(new float[1], new double[] {-1})));
  }

  @Test
  void rejectsInvalidSearches() {
    RoutingTree tree = new RoutingTree(1);
    assertThatIllegalArgumentException().isThrownBy(() -> tree.findLeaf(new float[2]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> findLeaves(tree, new float[1], Double.NaN));
    assertThatIllegalStateException()
        .isThrownBy(() -> tree.findLeaves(new float[1], 1, (_, _) -> tree.findLeaf(new float[1])));
  }

  private static TreeNode createRoot(Division division) {
    return new TreeNode(TreeNode.ROOT_ID, 1, 1, division, 1);
  }

  private static void assertInvalid(String message, TreeNode... nodes) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RoutingTree.validate(List.of(nodes), 1))
        .withMessageContaining(message);
  }

  /** Returns the leaves that a search lists with every likely leaf, and their greatest bounds. */
  private static Map<Long, Double> findLeaves(
      RoutingTree tree, float[] query, double squaredRadius) {
    long homeId = tree.findLeaf(query).id();
    Map<Long, Double> bounds = findLeaves(tree, query, squaredRadius, TreeNode.ROOT_ID);
    float[] otherQuery = query.clone();
    otherQuery[0] = query[0] == 0 ? 1 : 0;
    for (long likelyLeafId : new long[] {homeId, homeId + 1, homeId / 2, -1}) {
      // Another query discards the cached distances.
      tree.findLeaf(otherQuery);
      Map<Long, Double> otherBounds = findLeaves(tree, query, squaredRadius, likelyLeafId);
      bounds.keySet().retainAll(otherBounds.keySet());
      bounds.replaceAll((id, bound) -> Math.max(bound, otherBounds.getOrDefault(id, 0.0)));
    }
    return bounds;
  }

  private static Map<Long, Double> findLeaves(
      RoutingTree tree, float[] query, double squaredRadius, long likelyLeafId) {
    Map<Long, Double> lowerBounds = new HashMap<>();
    tree.findLeaves(
        query, squaredRadius, likelyLeafId, (leaf, bound) -> lowerBounds.put(leaf.id(), bound));
    return lowerBounds;
  }
}
