package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hotspot of 154 cores on 1,000 nodes, which has room for over 400 replicas per cell. */
final class ReadReplicaLimitTest {
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "2, false"})
  void ordersNoMoreMembersThanEachLeaderCanKeepCurrent(int limitedIndex, boolean areCopiesStalled) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 1000, 640);
    List<SimulatedGroup> hotCells = cluster.getCells().subList(10, 13);
    SimulatedCluster.shareQueries(hotCells, 0.5f);
    hotCells.forEach(cell -> cell.maxMemberCount = 200);
    hotCells.get(limitedIndex).maxMemberCount = 80;
    cluster.demandCores = 385;
    cluster.runFor(10);
    cluster.nodes.values().forEach(node -> node.isStalled = areCopiesStalled);

    cluster.setHotspot(10, 3, 0.4);
    cluster.runFor(6);

    assertThat(hotCells.get(limitedIndex).replicas.size()).isBetween(75, 85);
    assertThat(hotCells).allMatch(cell -> cell.replicas.size() <= 205);
  }
}
