package dev.coppice.planner;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.geometry.TreeNode;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.status.NodeLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class PlannerRunnerTest {
  private static final long FIRST_LABEL = 50;
  private static final ClusterSettings SETTINGS = new ClusterSettings(1, 1, 1000, true);

  private final ManualScheduler workers = new ManualScheduler();
  private final ClusterMap map = new ClusterMap(1, SETTINGS);
  private final PlannerRunner runner =
      new PlannerRunner(workers, PlannerRunnerTest::createPlanner, () -> {}, map, FIRST_LABEL);

  @Test
  void defersOtherWorkUntilRoundEnds() {
    var steps = new ArrayList<String>();
    runner.runBetweenRounds(_ -> steps.add("before"));
    runner.startRound(0, FIRST_LABEL, _ -> steps.add("decisions"));
    runner.runBetweenRounds(_ -> steps.add("during"));
    runner.startRound(1, FIRST_LABEL, _ -> steps.add("overlapping round"));
    assertThat(steps).containsExactly("before");

    workers.advanceMillis(1);

    assertThat(steps).containsExactly("before", "during", "decisions");
  }

  @Test
  void plansFromLaterFactsWithReservedLabels() {
    runRound(0, FIRST_LABEL);
    map.publishFacts(
        List.of(
            new NodeRecord(1, 1, "node", "", "", NodeState.UP),
            new Placement(Ids.FIRST_LABEL, 1, new long[] {1}, new long[0]),
            new Region(TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.FIRST_LABEL))));
    var oversized =
        new ReplicaReport(
            Ids.FIRST_LABEL,
            2000,
            0,
            0,
            0,
            0,
            0,
            true,
            new LeaderReport(1, false, 1, 1, 0, 0, 0, false),
            null);
    var load = new NodeLoad(1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0);
    runner.runBetweenRounds(planner -> planner.recordReport(1, load, List.of(oversized), true, 0));

    assertThat(runRound(1, FIRST_LABEL)).isEmpty();
    assertThat(runRound(2, FIRST_LABEL + 1))
        .extracting(decision -> ((Split) decision.operation()).newLabel())
        .containsExactly(FIRST_LABEL);
    assertThat(runner.getNextLabel()).isEqualTo(FIRST_LABEL + 1);
  }

  @Test
  void exceptionFailsASimulation() {
    assertThatThrownBy(() -> runner.runBetweenRounds(_ -> throwDefect()))
        .hasRootCauseMessage("defect");
  }

  @Test
  void failedRoundIsReportedAndPlannerIsReplaced() {
    var events = new ArrayList<String>();
    var planners = new ArrayList<Planner>();
    // The first planner is null, so its round throws.
    planners.add(null);
    planners.add(createPlanner());
    var failingRunner =
        new PlannerRunner(
            createReportingWorkers(events),
            planners::removeFirst,
            () -> events.add("restart"),
            map,
            FIRST_LABEL);

    for (long nowNanos : new long[] {0, 1, PlannerRunner.RESTART_DELAY_NANOS}) {
      failingRunner.startRound(nowNanos, FIRST_LABEL, _ -> events.add("decisions"));
      workers.advanceMillis(1);
    }

    assertThat(events)
        .containsExactly("the planner", "decisions", "decisions", "restart", "decisions");
  }

  @Test
  void failedInspectionIsReportedAndRoundsContinue() {
    var events = new ArrayList<String>();
    var failingRunner =
        new PlannerRunner(
            createReportingWorkers(events),
            PlannerRunnerTest::createPlanner,
            () -> events.add("restart"),
            map,
            FIRST_LABEL);

    failingRunner.inspectPlanner("status", (_, _) -> throwDefect(), () -> events.add("failed"));
    workers.advanceMillis(1);
    failingRunner.startRound(
        PlannerRunner.RESTART_DELAY_NANOS, FIRST_LABEL, _ -> events.add("decisions"));
    workers.advanceMillis(1);

    assertThat(events).containsExactly("status", "failed", "decisions");
  }

  private static Runnable throwDefect() {
    throw new IllegalStateException("defect");
  }

  private static Planner createPlanner() {
    return new Planner(SETTINGS, PlannerOptions.createDefault(), new SplittableRandom(1));
  }

  /** Returns workers that add the name of each failed task to {@code events}. */
  private Workers createReportingWorkers(List<String> events) {
    return new Workers() {
      @Override
      public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
        workers.submit(lane, work, onDone);
      }

      @Override
      public void reportAdvisoryFailure(String taskName, Throwable failure) {
        events.add(taskName);
      }

      @Override
      public int getParallelism(Lane lane) {
        return 1;
      }

      @Override
      public int getCoreCount() {
        return 1;
      }

      @Override
      public long getProcessCpuNanos() {
        return 0;
      }

      @Override
      public long readWorkClockNanos(long vectorCount) {
        return 0;
      }
    };
  }

  private List<Decision> runRound(long second, long labelLimit) {
    var decisions = new ArrayList<Decision>();
    runner.startRound(SECONDS.toNanos(second), labelLimit, decisions::addAll);
    workers.advanceMillis(1);
    return decisions;
  }
}
