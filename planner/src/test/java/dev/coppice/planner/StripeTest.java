package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.ReplicaReport.CoVisit;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hotspot of many cells spreads over the striped voters, and the others keep their locality. */
final class StripeTest {
  private static final int CELLS_PER_NODE = 12;

  /** The queries of a cell also need this many cells on either side of it in the plan. */
  private static final int CO_VISIT_DISTANCE = 3;

  @ParameterizedTest
  @CsvSource({"24, 0.75", "25, 0.75", "134, 0.9"})
  void importSpreadsAHotspotWithoutCopies(int nodeCount, double maxUtilization) {
    SimulatedCluster cluster = importCells(new SimulatedCluster(1, nodeCount), nodeCount);

    assertThat(measureHotspotUtilization(cluster)).isLessThan(maxUtilization);
    assertThat(cluster.leaders.copiedPointCount).isZero();
    assertThat(computeLocalShare(cluster)).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void importKeepsItsPlacementAcrossAChangeOfThePlanner(int cellCountAtChange) {
    var cluster = new SimulatedCluster(1, 48);
    SimulatedCluster.importCells(
        cluster,
        40 * 48,
        () -> {
          while (cluster.getCells().size() < cellCountAtChange) {
            cluster.runFor(0.1);
          }
          cluster.replacePlanner(/* isBalancerEnabled= */ true, PlannerOptions.createDefault());
        });

    assertThat(computeLocalShare(cluster)).isGreaterThan(0.9);
    assertThat(computeRecognizedShare(cluster)).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 21, 24, 25, 134})
  void callersRecognizeTheStripedVoterAndItDoesNotLead(int nodeCount) {
    SimulatedCluster cluster = importCells(new SimulatedCluster(1, nodeCount), nodeCount);

    cluster.demandCores = 0.3 * nodeCount;
    cluster.runFor(20);
    assertThat(computeRecognizedShare(cluster)).isGreaterThan(0.9);
    assertThat(cluster.getCells())
        .noneMatch(cell -> cell.leader.id == cluster.findStripedNodeId(cell.id));
  }

  @Test
  void stripesKeepTheVotersInDistinctZones() {
    var cluster = new SimulatedCluster(1, 24);
    cluster.nodes.values().forEach(node -> node.setZone("zone" + node.id % 3));
    importCells(cluster, 24);
    shareQueriesWithNeighbors(cluster);
    cluster.runFor(100);

    assertThat(cluster.getCells())
        .allSatisfy(
            cell ->
                assertThat(cell.getNodes(true))
                    .extracting(node -> node.record.zone())
                    .containsExactlyInAnyOrder("zone0", "zone1", "zone2"));
    assertThat(measureHotspotUtilization(cluster)).isLessThan(0.75);
  }

  @Test
  void movesAndRepairsKeepStripesAndBlocks() {
    SimulatedCluster cluster = importCells(new SimulatedCluster(2, 24), 24);
    shareQueriesWithNeighbors(cluster);
    cluster.runFor(200);
    assertThat(cluster.countEvents(EventKind.MOVE)).isLessThan(cluster.getCells().size() / 10);

    cluster.nodes.get(12L).isRunning = false;
    cluster.runFor(200);

    assertThat(cluster.nodes.get(12L).groups).isEmpty();
    assertThat(computeLocalShare(cluster)).isGreaterThan(0.9);
    assertThat(measureHotspotUtilization(cluster)).isLessThan(0.75);
  }

  @Test
  void splitGivesTheNewCellAStripedVoter() {
    SimulatedCluster cluster = importCells(new SimulatedCluster(3, 24), 24);
    shareQueriesWithNeighbors(cluster);
    cluster.runFor(30);
    List<SimulatedGroup> oldCells = sortCellsByPlan(cluster);
    List<SimulatedGroup> donors =
        IntStream.range(0, 12).mapToObj(index -> oldCells.get(24 * index + 10)).toList();

    donors.forEach(donor -> donor.pointCount = 1.05 * SimulatedCluster.MAX_CELL_SIZE);
    cluster.runFor(4);

    List<SimulatedGroup> newCells =
        cluster.getCells().stream().filter(cell -> !oldCells.contains(cell)).toList();
    assertThat(newCells).hasSameSizeAs(donors);
    for (SimulatedGroup cell : newCells) {
      List<SimulatedGroup> neighbors = getNeighborhood(oldCells, cell.planIndex);
      assertThat(cell.getNodes(true))
          .anyMatch(node -> neighbors.stream().noneMatch(node.groups::contains))
          .anyMatch(node -> node.groups.contains(oldCells.get(cell.planIndex)));
    }
  }

  @Test
  void clusterWithThreeBlocksMigratesSlowlyAndThenStops() {
    SimulatedCluster cluster = importCells(new SimulatedCluster(4, 24), 24);
    cluster.placeAllVotersInBlocks();
    assertThat(measureHotspotUtilization(cluster)).isGreaterThan(1);

    cluster.replacePlanner(/* isBalancerEnabled= */ true, PlannerOptions.createDefault());
    shareQueriesWithNeighbors(cluster);
    cluster.clearHistory();
    cluster.runFor(40);
    assertThat(cluster.countEvents(EventKind.MOVE)).isBetween(1L, 3L * cluster.nodes.size());
    cluster.runFor(660);
    assertThat(cluster.countEvents(EventKind.MOVE)).isLessThan(cluster.getCells().size() * 5 / 4);
    cluster.clearHistory();
    cluster.runFor(330);

    assertThat(cluster.countEvents(EventKind.MOVE)).isZero();
    assertThat(computeRecognizedShare(cluster)).isGreaterThan(0.9);
    assertThat(computeLocalShare(cluster)).isGreaterThan(0.9);
    assertThat(measureHotspotUtilization(cluster)).isLessThan(0.75);
  }

  private static SimulatedCluster importCells(SimulatedCluster cluster, int nodeCount) {
    return SimulatedCluster.importCells(cluster, CELLS_PER_NODE * nodeCount);
  }

  private static List<SimulatedGroup> sortCellsByPlan(SimulatedCluster cluster) {
    return cluster.getCells().stream()
        .sorted(Comparator.comparingInt(cell -> cell.planIndex))
        .toList();
  }

  private static List<SimulatedGroup> getNeighborhood(List<SimulatedGroup> cells, int index) {
    return cells.subList(
        Math.max(0, index - CO_VISIT_DISTANCE),
        Math.min(cells.size(), index + CO_VISIT_DISTANCE + 1));
  }

  static void shareQueriesWithNeighbors(SimulatedCluster cluster) {
    List<SimulatedGroup> cells = sortCellsByPlan(cluster);
    for (SimulatedGroup cell : cells) {
      cell.coVisits =
          getNeighborhood(cells, cell.planIndex).stream()
              .filter(other -> other != cell)
              .map(other -> new CoVisit(other.id, 0.5f))
              .toList();
    }
    cluster.demandCores = 0.3 * cluster.nodes.size();
  }

  /** Returns the share of the cells whose derived striped voter has the fewest co-visited cells. */
  private static double computeRecognizedShare(SimulatedCluster cluster) {
    List<SimulatedGroup> cells = sortCellsByPlan(cluster);
    int recognizedCount = 0;
    for (SimulatedGroup cell : cells) {
      List<SimulatedGroup> neighbors = getNeighborhood(cells, cell.planIndex);
      SimulatedNode striped =
          Collections.min(
              cell.getNodes(true),
              Comparator.comparingLong(
                  node -> neighbors.stream().filter(node.groups::contains).count()));
      recognizedCount += striped.id == cluster.findStripedNodeId(cell.id) ? 1 : 0;
    }
    return (double) recognizedCount / cells.size();
  }

  /** Returns the share of the cells that some node holds together with their co-visited cells. */
  private static double computeLocalShare(SimulatedCluster cluster) {
    List<SimulatedGroup> cells = sortCellsByPlan(cluster);
    return (double)
            cells.stream()
                .filter(
                    cell ->
                        cell.getNodes(true).stream()
                            .anyMatch(
                                node ->
                                    node.groups.containsAll(
                                        getNeighborhood(cells, cell.planIndex))))
                .count()
        / cells.size();
  }

  /**
   * Returns the highest utilization of a node at a mean of 40%, when 40% of the queries go to as
   * many adjacent cells as there are nodes. It is the worst of three such hotspots.
   */
  private static double measureHotspotUtilization(SimulatedCluster cluster) {
    cluster.replacePlanner(/* isBalancerEnabled= */ false, PlannerOptions.createDefault());
    List<SimulatedGroup> cells = sortCellsByPlan(cluster);
    cluster.demandCores = 0.4 * cluster.nodes.size();
    cluster.hotspotShare = 0.4;
    cluster.routerResolution = 0.1;
    double maxUtilization = 0;
    for (int percent : new int[] {15, 45, 80}) {
      int firstIndex = cells.size() * percent / 100;
      cells.forEach(cell -> cell.hotspotPopularity = 0);
      cells
          .subList(firstIndex, firstIndex + cluster.nodes.size())
          .forEach(cell -> cell.hotspotPopularity = 1);
      cluster.runFor(5);
      maxUtilization = Math.max(maxUtilization, cluster.runFor(2));
    }
    cluster.hotspotShare = 0;
    return maxUtilization;
  }
}
