package dev.coppice.geometry.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.RandomTree;
import dev.coppice.geometry.TreeNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class OwnerSearchTest {
  private static final int OWNER_COUNT = 5;

  static IntStream streamSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void findsTheLowestBoundOfTheLeavesThatAreNotSkipped(int seed) {
    var reference = new RandomTree(seed);
    var tree = new RoutingTree(reference.dimension);
    for (int step = 0; step < 6; step++) {
      tree.merge(
          step % 3 == 0
              ? reference.appendBalls(Stream.generate(reference::createVector).limit(70).toList())
              : reference.refineLeaf());
    }
    for (int trial = 0; trial < 10; trial++) {
      tree.merge(
          reference.leafIds.stream()
              .filter(_ -> reference.random.nextBoolean())
              .map(id -> tree.getNode(id).withOwner(1 + reference.random.nextInt(OWNER_COUNT)))
              .toList());
      Map<Long, LeafSet> skippedByOwner =
          Map.of(1L, listLeaves(tree, 1, 1), 2L, listLeaves(tree, 2, 2));
      float[] query = reference.createVector();
      double squaredRadius = Distance.computeSquaredDistance(query, reference.createVector());
      Map<Long, Double> expectedBounds = new HashMap<>();
      tree.findLeaves(
          query,
          squaredRadius,
          (leaf, bound) -> {
            if (!skippedByOwner.getOrDefault(leaf.owner(), LeafSet.EMPTY).contains(leaf.id())) {
              expectedBounds.merge(leaf.owner(), bound, Math::min);
            }
          });

      assertThat(findOwners(tree, query, squaredRadius, skippedByOwner)).isEqualTo(expectedBounds);
      for (long owner = 1; owner <= OWNER_COUNT; owner++) {
        assertThat(tree.getOwnedLeaves(owner).getIds())
            .containsExactly(listLeaves(tree, owner, 1).getIds());
      }
    }
  }

  @Test
  void ownedLeavesFollowRefinementsAndRebuilds() {
    var tree = new RoutingTree(1);
    assertThat(tree.getOwnedLeaves(TreeNode.NO_OWNER).getIds()).containsExactly(TreeNode.ROOT_ID);

    Division halves = new Division.NearestCenter(new float[] {-1, 1}, 2);
    tree.merge(List.of(new TreeNode(0, 1, 7, halves, 1), TreeNode.createLeaf(1, 7)));
    assertThat(tree.getOwnedLeaves(7).getIds()).containsExactly(1);
    assertThat(findOwners(tree, new float[1], 1, Map.of(7L, tree.getOwnedLeaves(7))))
        .containsOnlyKeys(TreeNode.NO_OWNER);

    tree.merge(List.of(new TreeNode(0, 2, 8, null, 0)));
    assertThat(tree.getOwnedLeaves(8).getIds()).containsExactly(TreeNode.ROOT_ID);
    assertThat(tree.getOwnedLeaves(7).getIds()).isEmpty();
    assertThat(tree.getOwnedLeaves(TreeNode.NO_OWNER).getIds()).isEmpty();
  }

  @Test
  void subsetsOfConsecutiveIdsHaveDistinctDigests() {
    int subsetCount = 1 << 14;
    assertThat(
            IntStream.range(0, subsetCount)
                .mapToObj(mask -> IntStream.range(0, 14).filter(id -> (mask >> id & 1) != 0))
                .mapToLong(ids -> new LeafSet(ids.asLongStream().toArray()).getDigest())
                .distinct()
                .count())
        .isEqualTo(subsetCount);
  }

  /** Returns the leaves of {@code owner} whose ids are multiples of {@code divisor}. */
  private static LeafSet listLeaves(RoutingTree tree, long owner, int divisor) {
    return new LeafSet(
        tree.getNodes().stream()
            .filter(node -> node.isLeaf() && node.owner() == owner && node.id() % divisor == 0)
            .mapToLong(TreeNode::id)
            .sorted()
            .toArray());
  }

  private static Map<Long, Double> findOwners(
      RoutingTree tree, float[] query, double squaredRadius, Map<Long, LeafSet> skippedByOwner) {
    Map<Long, Double> bounds = new HashMap<>();
    tree.findOwners(
        query,
        squaredRadius,
        TreeNode.ROOT_ID,
        new OwnerVisitor() {
          @Override
          public LeafSet getSkippedLeaves(long owner) {
            return skippedByOwner.getOrDefault(owner, LeafSet.EMPTY);
          }

          @Override
          public void visit(long owner, double lowerBound) {
            assertThat(bounds.put(owner, lowerBound)).isNull();
          }
        });
    return bounds;
  }
}
