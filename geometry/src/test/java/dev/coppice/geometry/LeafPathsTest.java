package dev.coppice.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.routing.RoutingTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LeafPathsTest {
  private static final int CELL_COUNT = 4;
  private static final int WIDE_COUNT = 4 * LeafPaths.MAX_COPIED_CENTER_COUNT;

  static IntStream streamSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void handoffsKeepEveryRecordAndEverySelectorExact(int seed) {
    RandomTree reference = new RandomTree(seed);
    for (int step = 0; step < 100; step++) {
      reference.refineLeaf();
    }
    LeafPaths[] cells = new LeafPaths[CELL_COUNT];
    Arrays.fill(cells, LeafPaths.of(List.of()));
    cells[0] =
        LeafPaths.of(RoutingTree.create(reference.dimension, reference.getNodes()).getNodes());
    for (int step = 0; step < 12; step++) {
      int donor = step < CELL_COUNT ? 0 : reference.random.nextInt(CELL_COUNT);
      int recipient = (donor + 1 + reference.random.nextInt(CELL_COUNT - 1)) % CELL_COUNT;
      long[] owned = cells[donor].getLeafIds();
      long[] moved = Arrays.stream(owned).filter(_ -> reference.random.nextInt(3) == 0).toArray();
      Predicate<float[]> selector = LeafSelector.create(reference.dimension, cells[donor], moved);
      for (int trial = 0; trial < 100; trial++) {
        float[] vector = reference.createVector();
        long id = reference.findLeafId(vector);
        if (Arrays.binarySearch(owned, id) >= 0) {
          assertThat(selector.test(vector)).isEqualTo(Arrays.binarySearch(moved, id) >= 0);
        }
      }
      LeafPaths transfer =
          cells[donor]
              .select(leaf -> Arrays.binarySearch(moved, leaf.id()) >= 0)
              .withOwner(recipient + 1);
      cells[donor] = cells[donor].merge(transfer, leaf -> leaf.owner() == donor + 1);
      cells[recipient] = cells[recipient].merge(transfer, leaf -> leaf.owner() == recipient + 1);
    }
    assertThat(cells).anyMatch(paths -> !paths.partialNodes().isEmpty());
    List<TreeNode> records = Arrays.stream(cells).flatMap(paths -> paths.nodes().stream()).toList();
    assertThat(RoutingTree.create(reference.dimension, records).getNodeCount())
        .isEqualTo(reference.getNodes().size());
  }

  @Test
  void onlyTheOwnerOfTheLastLeafStoresAWideNode() {
    LeafPaths tree = LeafPaths.of(createLink(TreeNode.ROOT_ID, 1, 1));
    LeafPaths paths = tree.select(leaf -> leaf.id() == 7 || leaf.id() == 9);
    assertThat(paths.nodes()).map(TreeNode::id).containsExactly(7L, 9L);
    assertThat(paths.partialNodes().getFirst().division().centers()).containsExactly(70, 90);
    assertThat(paths.getLeafIds()).containsExactly(7, 9);
    assertThat(tree.select(leaf -> leaf.id() == WIDE_COUNT + 1).partialNodes()).isEmpty();
  }

  /** The root has taken over the children of its remainder, which the first cell does not know. */
  @Test
  void mergeFindsTheCenterOfAChildWhoseParentChanged() {
    List<TreeNode> oldNodes = createLink(TreeNode.ROOT_ID, 1, 1);
    oldNodes.addAll(createLink(WIDE_COUNT + 1, 2, 5000));
    LeafPaths stale = LeafPaths.of(oldNodes).select(leaf -> leaf.id() == 5003);
    LeafPaths current =
        LeafPaths.of(createLink(TreeNode.ROOT_ID, 2, 5000)).select(leaf -> leaf.id() == 5008);
    LeafPaths merged = stale.merge(current, _ -> true);
    assertThat(merged.partialNodes()).map(PartialNode::id).containsExactly(TreeNode.ROOT_ID);
    Predicate<float[]> selector = LeafSelector.create(1, merged, new long[] {5003});
    assertThat(selector.test(new float[] {50_031})).isTrue();
    assertThat(selector.test(new float[] {50_079})).isFalse();
  }

  /** Returns a wide cover node and its leaves; the center of each is ten times its id. */
  private static List<TreeNode> createLink(long id, long version, long firstChildId) {
    float[] centers = new float[WIDE_COUNT];
    double[] radii = new double[WIDE_COUNT];
    for (int ball = 0; ball < WIDE_COUNT; ball++) {
      centers[ball] = 10f * (firstChildId + ball);
      radii[ball] = 2;
    }
    List<TreeNode> nodes = new ArrayList<>();
    nodes.add(new TreeNode(id, version, 1, new Division.Balls(centers, radii, true), firstChildId));
    LongStream.rangeClosed(firstChildId, firstChildId + WIDE_COUNT)
        .forEach(childId -> nodes.add(TreeNode.createLeaf(childId, 1)));
    return nodes;
  }
}
