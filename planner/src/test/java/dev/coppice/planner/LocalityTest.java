package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.PlanPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cells that share queries share nodes. */
final class LocalityTest {
  @ParameterizedTest
  @ValueSource(ints = {12, 16, 17})
  void bulkImportPutsAdjacentCellsOnOneNodeAndFillsNodesEvenly(int nodeCount) {
    checkImportOfSixCellsPerNode(nodeCount);
  }

  /**
   * An expected failure, of speed only: with stripes, adjacent cells do not always share a node.
   */
  @ParameterizedTest
  @ValueSource(ints = {24, 25, 100})
  void stripedImportOfFewCellsPutsAdjacentCellsOnOneNodeAndFillsNodesEvenly(int nodeCount) {
    assertThat(placeCells(nodeCount, 6 * nodeCount))
        .hasSize(nodeCount)
        .allSatisfy(indexes -> assertThat(indexes).hasSizeBetween(17, 18));
    assertThatThrownBy(() -> checkImportOfSixCellsPerNode(nodeCount))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("to match given predicate");
  }

  private static void checkImportOfSixCellsPerNode(int nodeCount) {
    int cellCount = 6 * nodeCount;
    Collection<Set<Integer>> indexesByNode = placeCells(nodeCount, cellCount);

    assertThat(indexesByNode).hasSize(nodeCount).allMatch(indexes -> indexes.size() == 18);
    for (int first = 0; first + 12 <= cellCount; first++) {
      List<Integer> range = IntStream.range(first, first + 12).boxed().toList();
      assertThat(indexesByNode).anyMatch(indexes -> indexes.containsAll(range));
    }
  }

  @Test
  void stripedImportKeepsAdjacentCellsOnOneNodeAndFillsNodesEvenly() {
    for (int nodeCount = 18; nodeCount <= 140; nodeCount++) {
      int cellCount = 24 * nodeCount;
      Collection<Set<Integer>> indexesByNode = placeCells(nodeCount, cellCount);

      assertThat(indexesByNode)
          .hasSize(nodeCount)
          .allSatisfy(indexes -> assertThat(indexes).hasSizeBetween(68, 76));
      long localRangeCount =
          IntStream.range(0, cellCount - 12)
              .mapToObj(first -> IntStream.range(first, first + 12).boxed().toList())
              .filter(range -> indexesByNode.stream().anyMatch(set -> set.containsAll(range)))
              .count();
      // A range may be divided where a copy wraps around, or changes from blocks to stripes.
      assertThat(localRangeCount).as("nodeCount=%d", nodeCount).isGreaterThan(cellCount - 5 * 12);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void movesScatteredCellsTogetherAndThenStops(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, 24, 120);
    List<SimulatedGroup> cells = new ArrayList<>(cluster.getCells());
    Collections.shuffle(cells, cluster.random);
    List<List<SimulatedGroup>> sets = cells.stream().gather(Gatherers.windowFixed(4)).toList();
    sets.forEach(set -> SimulatedCluster.shareQueries(set, 0.5f));
    assertThat(countSetsOnOneNode(sets)).isLessThan(3);

    cluster.demandCores = 12;
    cluster.runFor(400);

    assertThat(countSetsOnOneNode(sets)).isGreaterThan(26);
    double meanPointCount = 3 * cells.stream().mapToDouble(cell -> cell.pointCount).sum() / 24;
    assertThat(cluster.nodes.values())
        .allMatch(node -> node.countCellPoints() < 1.2 * meanPointCount);
    cluster.runFor(300);
    cluster.clearHistory();
    cluster.runFor(330);
    assertThat(cluster.events).isEmpty();
  }

  /** Returns the plan indexes that each node gets. */
  private static Collection<Set<Integer>> placeCells(int nodeCount, int cellCount) {
    List<NodeModel> nodes =
        IntStream.range(0, nodeCount).mapToObj(index -> new NodeModel(index, index, 0)).toList();
    Map<NodeModel, Set<Integer>> indexesByNode = new HashMap<>();
    for (int index = 0; index < cellCount; index++) {
      for (int voter = 0; voter < 3; voter++) {
        NodeModel node = new PlanPosition(index, cellCount).findNode(nodes, voter);
        indexesByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(index);
      }
    }
    return indexesByNode.values();
  }

  private static long countSetsOnOneNode(List<List<SimulatedGroup>> sets) {
    return sets.stream()
        .filter(
            set ->
                set.getFirst().getNodes(true).stream()
                    .anyMatch(node -> node.groups.containsAll(set)))
        .count();
  }
}
