package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation;
import dev.coppice.planner.model.GroupLoad;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair, drain, joining nodes and zones. */
final class MembershipTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repairsAfterDelayWithinCopyBudget(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(seed, 12, 80);
    SimulatedNode node = cluster.nodes.get(2L);
    node.isRunning = false;
    cluster.runFor(15);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isZero();
    cluster.stepListener =
        () -> assertThat(cluster.leaders.findMaxInboundCellCopyCount()).isLessThanOrEqualTo(3);
    cluster.runFor(25);
    assertThat(node.groups).isEmpty();
    assertFullyReplicated(cluster);
  }

  @Test
  void cancelsUnfinishedRepairsWhenNodeReturns() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 12, 80);
    SimulatedNode node = cluster.nodes.get(2L);
    List<SimulatedGroup> groups = List.copyOf(node.groups);
    cluster.nodes.values().forEach(other -> other.isStalled = other != node);
    node.isRunning = false;
    cluster.runFor(20);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isPositive();

    node.isRunning = true;
    cluster.runFor(3);
    cluster.nodes.values().forEach(other -> other.isStalled = false);
    cluster.runFor(10);
    assertThat(node.groups).containsExactlyInAnyOrderElementsOf(groups);
    assertFullyReplicated(cluster);
  }

  @Test
  void repairsGroupsWithAStalledMajorityLast() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 5, 80);
    List<SimulatedNode> stalledNodes = cluster.getCells().getFirst().getNodes(true).subList(0, 2);
    var stalledCounts = new HashMap<Long, Long>();
    for (SimulatedGroup cell : cluster.getCells()) {
      stalledCounts.put(
          cell.id, cell.getNodes(true).stream().filter(stalledNodes::contains).count());
    }
    stalledNodes.forEach(node -> cluster.planner.recordDiskState(node.id, true));

    cluster.runFor(120);

    assertThat(
            cluster.events.stream()
                .filter(event -> event.decision().kind() == EventKind.REPAIR)
                .map(event -> event.decision().operation().groupId())
                .distinct()
                .map(stalledCounts::get))
        .contains(1L, 2L)
        .isSorted();
  }

  @Test
  void waitsOutMassFailure() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(3, 12, 40);
    LongStream.of(1, 7, 8, 9).forEach(id -> cluster.nodes.get(id).isRunning = false);
    cluster.runFor(200);
    assertThat(cluster.events).isEmpty();
    cluster.runFor(160);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isPositive();
    assertThat(cluster.events)
        .allMatch(
            event ->
                cluster
                    .groups
                    .get(event.decision().operation().groupId())
                    .hasMajority(cluster.nowNanos));
  }

  @ParameterizedTest
  @CsvSource({"DRAINING, 5", "DRAINING, 10", "REPLACED, 10"})
  void emptiesNodeAtOnce(NodeState state, int nodeCount) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(4, nodeCount, 30);
    SimulatedNode node = cluster.nodes.get(1L);
    node.record = node.record.withState(state);
    node.isRunning = state == NodeState.DRAINING;
    cluster.runUntilIdle(14);
    assertThat(node.groups).isEmpty();
    assertThat(cluster.getCells()).allMatch(cell -> cell.getNodes(true).size() == 3);
  }

  @Test
  void keepsThreeVotersWhileTooManyNodesDrain() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(4, 4, 6);
    LongStream.of(2, 3, 4)
        .mapToObj(cluster.nodes::get)
        .forEach(node -> node.record = node.record.withState(NodeState.DRAINING));
    cluster.runFor(60);
    assertThat(cluster.groups.values()).allMatch(group -> group.getNodes(true).size() >= 3);
  }

  @Test
  void emptiesDrainingNodeWhileAnotherIsDown() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(4, 5, 6);
    cluster.nodes.get(5L).isRunning = false;
    cluster.runFor(10);
    SimulatedNode node = cluster.nodes.get(4L);
    node.record = node.record.withState(NodeState.DRAINING);
    cluster.runFor(60);
    assertThat(node.groups).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void replacesDestroyedReplica(int nodeCount) {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, nodeCount, 6);
    SimulatedGroup cell = cluster.getCells().get(2);
    destroyFollower(cell);
    cluster.runFor(25);
    assertThat(cell.replicas)
        .hasSize(3)
        .allMatch(replica -> replica.isVoter && replica.isServing(cluster.nowNanos));
  }

  @Test
  void repairsDroppedReplicaAfterShortDelay() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 8, 6);
    destroyFollower(cluster.getCells().get(2));
    cluster.runFor(1);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isZero();
    cluster.runFor(3);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isOne();
  }

  @Test
  void waitsFullDelayForReplicaThatHasNeverServed() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 8, 6);
    destroyFollower(cluster.getCells().get(2));
    cluster.replacePlanner(true, PlannerOptions.createDefault());
    cluster.runFor(14);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isZero();
    cluster.runFor(4);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isOne();
  }

  @Test
  void stopsRepairOfCellThatRetires() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 8, 6);
    SimulatedGroup cell = cluster.getCells().get(2);
    destroyFollower(cell);
    for (int step = 0; step < 20 && cluster.countEvents(EventKind.REPAIR) == 0; step++) {
      cluster.runFor(0.2);
    }
    cluster.retire(cell);
    cluster.runFor(30);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isOne();
    assertThat(cluster.planner.getGroupLoad(cell.id)).isEqualTo(GroupLoad.UNKNOWN);
  }

  @Test
  void abandonsCopiesThatNeverEnd() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(6, 8, 24);
    cluster.addNodes(1, "");
    SimulatedNode node = cluster.nodes.get(9L);
    node.isStalled = true;
    cluster.runFor(30);
    assertThat(node.groups).isNotEmpty();
    cluster.runFor(70);
    assertThat(node.groups).isEmpty();
    assertFullyReplicated(cluster);
  }

  @Test
  void fillsJoiningNodesWithoutReturningReplicas() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(7, 1, 60);
    cluster.addNodes(5, "");
    cluster.runUntilIdle(90);
    assertFullyReplicated(cluster);
    cluster.addNodes(6, "");
    cluster.clearHistory();
    cluster.runUntilIdle(90);
    double meanPointCount =
        cluster.nodes.values().stream()
            .mapToDouble(SimulatedNode::countCellPoints)
            .average()
            .orElseThrow();
    assertThat(cluster.nodes.values())
        .allMatch(node -> Math.abs(node.countCellPoints() / meanPointCount - 1) < 0.16);
    assertThat(cluster.leaders.copiedPointCount).isLessThan(1.1 * 6 * meanPointCount);
    cluster.runFor(10);
    cluster.clearHistory();
    cluster.runFor(120);
    assertThat(cluster.events).isEmpty();
  }

  @Test
  void spreadsShardsWhileClusterGrowsToThousandNodes() {
    SimulatedCluster cluster = new SimulatedCluster(8, 5);
    for (int batch = 0; batch < 5; batch++) {
      cluster.addNodes(199, "");
      cluster.runFor(2);
    }
    cluster.runUntilIdle(15);
    assertThat(cluster.nodes.values()).allMatch(node -> node.countShards() <= 1);
    assertThat(cluster.groups.get(Ids.DIRECTORY).getNodes(true))
        .allMatch(node -> node.groups.size() == 1);
  }

  @Test
  void spreadsVotersOverZones() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(9, 5, 20);
    cluster.addNodes(4, "b");
    cluster.addNodes(4, "c");
    cluster.getCells().getFirst().pointCount *= 8;
    cluster.runUntilIdle(90);
    assertThat(cluster.groups.values())
        .allMatch(
            group ->
                group.getNodes(true).stream().map(node -> node.record.zone()).distinct().count()
                    == 3);
  }

  @Test
  void spreadsVotersOverMachines() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(9, 12, 30);
    cluster.nodes.values().forEach(node -> node.setMachineId("machine" + (node.id - 1) / 4));
    cluster.getCells().getFirst().pointCount *= 8;
    cluster.runUntilIdle(90);
    for (SimulatedGroup group : cluster.groups.values()) {
      assertThat(group.getNodes(true).stream().map(node -> node.record.machineId()).distinct())
          .hasSize(3);
    }
  }

  @Test
  void repairsCellInTheMiddleOfItsSplit() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 8, 6);
    SimulatedGroup cell = cluster.getCells().get(2);
    cell.pointCount = 30 * SimulatedCluster.MAX_CELL_SIZE;
    while (cell.handoff == null) {
      cluster.runFor(0.1);
    }
    Operation split = cell.handoff;
    destroyFollower(cell);
    cluster.runFor(4);
    assertThat(cell.handoff).isSameAs(split);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isOne();
  }

  @Test
  void repairsSecondLossWhileFirstCopyRuns() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 12, 6);
    SimulatedGroup shard = cluster.groups.get(Ids.getShardGroupId(0));
    shard.pointCount = 15_000_000; // A copy takes at least 36 s.
    List<SimulatedNode> followers = new ArrayList<>(shard.getNodes(true));
    followers.remove(shard.leader);
    followers.get(0).isRunning = false;
    cluster.runFor(10);
    followers.get(1).isRunning = false;
    cluster.runFor(12);
    List<SimulatedNode> firstDestinations = shard.getNodes(false);
    cluster.runFor(12);
    assertThat(firstDestinations).hasSize(1);
    assertThat(shard.getNodes(false)).hasSize(2).containsAll(firstDestinations);
  }

  @Test
  void replacesStalledMoveByRepair() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(6, 8, 24);
    cluster.addNodes(1, "");
    SimulatedNode stalledNode = cluster.nodes.get(9L);
    stalledNode.isStalled = true;
    cluster.runFor(5);
    SimulatedGroup group = stalledNode.groups.iterator().next();
    destroyFollower(group);
    cluster.runFor(4);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isOne();
  }

  @Test
  void keepsVoterThatCannotCatchUpWhileNoNodeCanReplaceIt() {
    SimulatedCluster cluster = SimulatedCluster.createLoaded(5, 3, 6);
    SimulatedGroup cell = cluster.getCells().get(2);
    findFollower(cell).copyEndNanos = Long.MAX_VALUE;
    cluster.runFor(200);
    assertThat(cluster.countEvents(EventKind.REPAIR)).isZero();
  }

  private static void destroyFollower(SimulatedGroup group) {
    findFollower(group).isDestroyed = true;
  }

  private static SimulatedGroup.Replica findFollower(SimulatedGroup group) {
    return group.replicas.stream()
        .filter(replica -> replica.node != group.leader)
        .findFirst()
        .orElseThrow();
  }

  private static void assertFullyReplicated(SimulatedCluster cluster) {
    for (SimulatedGroup group : cluster.groups.values()) {
      assertThat(group.replicas)
          .hasSize(group.isCell() ? 3 : 5)
          .allMatch(replica -> replica.isVoter && replica.isServing(cluster.nowNanos));
    }
  }
}
