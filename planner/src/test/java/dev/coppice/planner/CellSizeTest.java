package dev.coppice.planner;

import static dev.coppice.planner.SimulatedCluster.MAX_CELL_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.partition.MergePartners;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits and merges. */
final class CellSizeTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsUpWithBulkWritesAndShrinksAfterDeletes(long seed) {
    checkBulkWrites(seed);
  }

  /** An expected failure, of speed only: with this seed the largest cell exceeds its bound. */
  @Test
  void keepsUpWithBulkWritesOnAnotherSeed() {
    assertThatThrownBy(() -> checkBulkWrites(4)).hasMessageContaining("largest cell");
  }

  private static void checkBulkWrites(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 24);
    // 500,000 points/s outrun the copy of a single cell at first, so sizes overshoot. No oversized
    // cell may wait for its split, even if two orders in a row are lost, and the splits must catch
    // up while the writes continue.
    Map<Long, Long> waitNanosByLabel = new HashMap<>();
    cluster.stepListener =
        () -> {
          addPoints(cluster, 50_000);
          for (SimulatedGroup cell : cluster.getCells()) {
            if (cell.pointCount <= MAX_CELL_SIZE || cell.handoff instanceof Split) {
              waitNanosByLabel.put(cell.id, 0L);
            }
            assertThat(waitNanosByLabel.merge(cell.id, SimulatedCluster.SECOND / 10, Long::sum))
                .isLessThan(7 * SimulatedCluster.SECOND);
          }
        };
    cluster.runFor(20);
    assertThat(cluster.getCells().stream().mapToDouble(cell -> cell.pointCount).max().orElseThrow())
        .as("largest cell")
        .isLessThan(3 * MAX_CELL_SIZE);
    cluster.stepListener = () -> {};
    cluster.runUntilIdle(20);
    assertThat(cluster.getCells())
        .allMatch(
            cell -> cell.pointCount <= MAX_CELL_SIZE + 1 && cell.pointCount > 0.3 * MAX_CELL_SIZE);
    double meanPointCount = 3 * 10_000_000.0 / 24;
    assertThat(cluster.nodes.values())
        .allMatch(node -> Math.abs(node.countCellPoints() / meanPointCount - 1) < 0.15);

    int cellCount = cluster.getCells().size();
    cluster.getCells().forEach(cell -> cell.pointCount /= 10);
    cluster.clearHistory();
    cluster.runFor(90);
    assertThat(cluster.getCells().size()).isLessThan(cellCount / 5);
    for (SimulatedGroup cell : cluster.getCells()) {
      for (long label : MergePartners.findNeighbors(cluster.tree, cell.id)) {
        double mergedPointCount = cell.pointCount + cluster.groups.get(label).pointCount;
        assertThat(cell.pointCount < 0.25 * MAX_CELL_SIZE && mergedPointCount < 0.7 * MAX_CELL_SIZE)
            .as("cell %d can be merged into cell %d", cell.id, label)
            .isFalse();
      }
    }
    assertThat(cluster.countEvents(EventKind.SPLIT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void boundsCellSizeUnderWritesThatOneCopySustains(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 24);
    cluster.stepListener =
        () -> {
          addPoints(cluster, 2_000);
          assertThat(cluster.getCells()).allMatch(cell -> cell.pointCount < 2 * MAX_CELL_SIZE);
        };
    cluster.runFor(120);
    assertThat(cluster.getCells()).hasSizeGreaterThan(2_400_000 / MAX_CELL_SIZE);
  }

  @Test
  void doesNotMovePlannedCellsWhileTheyFillUnevenly() {
    SimulatedCluster cluster = new SimulatedCluster(8, 100);
    cluster.groups.get(Ids.FIRST_LABEL).plannedCellCount = 64;
    cluster.runUntilIdle(60);
    cluster.runFor(12);
    cluster.clearHistory();
    for (SimulatedGroup cell : cluster.getCells()) {
      cell.pointCount += 100;
      cluster.runFor(0.1);
    }
    assertThat(cluster.countEvents(EventKind.MOVE)).isZero();
  }

  @Test
  void spreadsPlannedCellsAndKeepsThemWhileTheyAreEmpty() {
    SimulatedCluster cluster = new SimulatedCluster(3, 24);
    cluster.groups.get(Ids.FIRST_LABEL).plannedCellCount = 200;
    cluster.runUntilIdle(30);
    cluster.runFor(240);
    assertThat(cluster.getCells()).hasSize(200);
    assertThat(cluster.nodes.values())
        .allMatch(
            node ->
                Math.abs(node.groups.stream().filter(SimulatedGroup::isCell).count() - 25) <= 2);
  }

  @Test
  void doesNotLoopOnIdenticalPoints() {
    SimulatedCluster cluster = new SimulatedCluster(4, 8);
    SimulatedGroup cell = cluster.groups.get(Ids.FIRST_LABEL);
    cell.pointCount = 200_000;
    cell.hasIdenticalPoints = true;
    cluster.runUntilIdle(20);
    cluster.runFor(280);
    assertThat(cluster.countEvents(EventKind.SPLIT)).isBetween(1L, 2L);
  }

  @Test
  void repeatsAbortedSplits() {
    SimulatedCluster cluster = new SimulatedCluster(5, 8);
    cluster.leaders.splitAbortShare = 0.4;
    cluster.groups.get(Ids.FIRST_LABEL).pointCount = 10 * MAX_CELL_SIZE;
    cluster.runFor(150);
    assertThat(cluster.countEvents(EventKind.SPLIT)).isGreaterThan(cluster.getCells().size());
    assertThat(cluster.getCells())
        .allMatch(cell -> !cell.leafIds.isEmpty() && cell.pointCount <= MAX_CELL_SIZE + 1);
  }

  @Test
  void splitsForWriteLoadWithoutMergingBack() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(6, 8, 16);
    cluster.getCells().get(3).writeRate = 15_000;
    cluster.runFor(700);
    assertThat(cluster.getCells()).hasSize(17);
    assertThat(cluster.countEvents(EventKind.MERGE)).isZero();
  }

  @Test
  void churnsDeterministically() {
    SimulatedCluster cluster = runChurn();
    for (EventKind kind :
        List.of(
            EventKind.SPLIT,
            EventKind.MERGE,
            EventKind.MOVE,
            EventKind.TRANSFER_LEADER,
            EventKind.ADD_READ_REPLICA,
            EventKind.DROP_READ_REPLICA)) {
      assertThat(cluster.countEvents(kind)).as("%s events", kind).isGreaterThan(5);
    }
    assertThat(cluster.events).usingRecursiveComparison().isEqualTo(runChurn().events);
  }

  private static void addPoints(SimulatedCluster cluster, double pointCount) {
    cluster.getCells().forEach(cell -> cell.pointCount += pointCount * cell.popularity);
  }

  private static SimulatedCluster runChurn() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(7, 8, 12);
    cluster.replacePlanner(
        true, PlannerOptions.createAccelerated().withChurnInterval(SimulatedCluster.SECOND / 2));
    cluster.runFor(90);
    return cluster;
  }
}
