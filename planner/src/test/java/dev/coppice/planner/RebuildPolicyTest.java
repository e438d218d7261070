package dev.coppice.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.RebuildPlanner;
import dev.coppice.planner.TreeEstimate.Outcome;
import dev.coppice.planner.message.Operation.DrainLeaves;
import dev.coppice.planner.message.Operation.EstimateTree;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the planner orders estimates of the tree, and the drains of a rebuild. */
final class RebuildPolicyTest {
  private static final int CELL_COUNT = 12;

  private final SimulatedCluster cluster = SimulatedCluster.createLoaded(1, 8, CELL_COUNT);
  private final List<Outcome> outcomes = new ArrayList<>();
  private final List<DrainLeaves> drains = new ArrayList<>();
  private double cost = 3;

  RebuildPolicyTest() {
    cluster.orderListener =
        order -> {
          if (order instanceof EstimateTree estimate) {
            Outcome outcome = cost >= estimate.minCost() ? Outcome.DECLINED : Outcome.MEASURED;
            outcomes.add(outcome);
            cluster.planner.recordEstimate(new TreeEstimate(order.groupId(), outcome, cost, cost));
          } else if (order instanceof DrainLeaves drain) {
            drains.add(drain);
          }
        };
    setWriteRate(100);
    cluster.runFor(60);
    setWriteRate(0);
    cluster.runFor(60);
    assertThat(outcomes).containsOnlyOnce(Outcome.DECLINED);
    outcomes.clear();
  }

  @Test
  void treeWithoutWritesIsNotEstimated() {
    cluster.demandCores = 1;
    cluster.runFor(900);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void writesCauseAPlanOnlyIfTheCostHasRisen() {
    setWriteRate(100);
    cluster.runFor(300);
    assertThat(outcomes).hasSizeBetween(3, 12).containsOnly(Outcome.MEASURED);

    cost *= RebuildPlanner.MIN_COST_RATIO;
    cluster.runFor(200);
    assertThat(outcomes).containsOnlyOnce(Outcome.DECLINED);
  }

  @Test
  void importedTreeIsMeasuredButNotPlanned() {
    cluster.hasRunningImport = true;
    cluster.getCells().forEach(cell -> cell.pointCount = 0);
    cluster.runFor(10);
    cluster.getCells().forEach(cell -> cell.pointCount = 0.7 * SimulatedCluster.MAX_CELL_SIZE);
    cluster.hasRunningImport = false;
    cost = 10;
    setWriteRate(50);
    cluster.runFor(400);
    assertThat(outcomes).hasSizeGreaterThan(2).containsOnly(Outcome.MEASURED);
  }

  @Test
  void estimateWaitsForTheEndOfAFloodOfWrites() {
    setWriteRate(1000);
    cluster.runFor(60);
    assertThat(outcomes).isEmpty();

    setWriteRate(0);
    cluster.runFor(15);
    assertThat(outcomes).hasSize(1);
  }

  @Test
  void estimateWaitsForTheEndOfAHotspot() {
    startHotspot();
    cost = 10;
    setWriteRate(100);
    cluster.runFor(400);
    assertThat(outcomes).isEmpty();

    cluster.hotspotShare = 0;
    cluster.runFor(30);
    assertThat(outcomes).containsOnlyOnce(Outcome.DECLINED);
  }

  @Test
  void estimateWaitsForLowLoadButAtMostAnHour() {
    cluster.demandCores = 5;
    cluster.runFor(10);
    cost = 10;
    setWriteRate(100);
    cluster.runFor(3500);
    assertThat(outcomes).isEmpty();

    cluster.runFor(300);
    assertThat(outcomes).containsExactly(Outcome.DECLINED);

    cluster.demandCores = 1;
    cluster.runFor(40);
    assertThat(outcomes).containsExactly(Outcome.DECLINED, Outcome.MEASURED);
  }

  @Test
  void newPlannerEstimatesOnce() {
    cluster.replacePlanner(true, PlannerOptions.createDefault());
    cluster.runFor(300);
    assertThat(outcomes).isEmpty();

    cluster.runFor(600);
    assertThat(outcomes).containsExactly(Outcome.DECLINED);
  }

  @Test
  void rebuildAvoidsAHotCellAndMergesNoCell() {
    SimulatedGroup hotCell = startHotspot();
    cluster.getCells().getLast().pointCount = 100;
    cluster.tree.merge(List.of(cluster.tree.getNode(TreeNode.ROOT_ID).withSuccessor(1 << 20)));
    cluster.replacePlanner(true, PlannerOptions.createDefault());
    cluster.runFor(400);
    assertThat(drains.stream().map(DrainLeaves::groupId).distinct())
        .hasSize(CELL_COUNT - 1)
        .doesNotContain(hotCell.id);
    assertThat(drains).allSatisfy(each -> assertThat(each.avoidedLabels()).contains(hotCell.id));
    assertThat(cluster.countEvents(EventKind.MERGE)).isZero();

    cluster.hotspotShare = 0;
    cluster.runFor(60);
    assertThat(drains).map(DrainLeaves::groupId).contains(hotCell.id);
  }

  @Test
  void noCellIsDrainedWhileAnotherLacksItsMajority() {
    List<SimulatedNode> lostNodes = cluster.getCells().getFirst().getNodes(true).subList(0, 2);
    lostNodes.forEach(node -> node.isRunning = false);
    cluster.runFor(10);
    startRebuild();
    cluster.runFor(120);
    assertThat(drains).isEmpty();

    lostNodes.forEach(node -> node.isRunning = true);
    cluster.runFor(120);
    assertThat(drains.stream().map(DrainLeaves::groupId).distinct()).hasSize(CELL_COUNT);
  }

  /** An expected failure: the planner learns of the loss only from the failure detector. */
  @Test
  void drainsEndAsSoonAsACellLosesItsMajority() {
    startRebuild();
    cluster.runFor(60);
    cluster
        .getCells()
        .getFirst()
        .getNodes(true)
        .subList(0, 2)
        .forEach(node -> node.isRunning = false);
    drains.clear();
    cluster.runFor(10);
    assertThatThrownBy(() -> assertThat(drains).isEmpty(), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);

    drains.clear();
    cluster.runFor(60);
    assertThat(drains).isEmpty();
  }

  /** An expected failure: load delays only the start of a rebuild. */
  @Test
  void drainsSlowDownOnBusyNodes() {
    startRebuild();
    cluster.runFor(60);
    drains.clear();
    cluster.runFor(120);
    int idleCount = drains.size();
    assertThat(idleCount).isPositive();

    cluster.demandCores = 6;
    cluster.runFor(60);
    drains.clear();
    cluster.runFor(120);
    assertThat(drains)
        .as("the known issue no longer shows")
        .hasSizeGreaterThanOrEqualTo(idleCount * 3 / 4);
    assertThat(drains).hasSizeLessThanOrEqualTo(idleCount * 3 / 2);
  }

  private void startRebuild() {
    cluster.tree.merge(List.of(cluster.tree.getNode(TreeNode.ROOT_ID).withSuccessor(1 << 20)));
  }

  private SimulatedGroup startHotspot() {
    SimulatedGroup hotCell = cluster.getCells().getFirst();
    hotCell.hotspotPopularity = 1;
    cluster.demandCores = 2.4;
    cluster.hotspotShare = 0.875;
    cluster.runFor(10);
    return hotCell;
  }

  private void setWriteRate(double writeRate) {
    cluster.getCells().forEach(cell -> cell.writeRate = writeRate);
  }
}
