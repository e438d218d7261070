package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.membership.ReportFilter.Selection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ReportFilterTest {
  private static final int MAX_CELL_SIZE = 1000;
  private static final NodeLoad LOAD = createLoad(0.5, 0);
  private static final ReplicaReport FIRST = createReport(1, 100, 0.1, false);
  private static final ReplicaReport SECOND = createReport(2, 100, 0.1, false);

  private final ReportFilter filter = new ReportFilter(MAX_CELL_SIZE);

  @BeforeEach
  void sendFirstReport() {
    assertThat(select(0, LOAD, FIRST, SECOND))
        .isEqualTo(new Selection(List.of(FIRST, SECOND), true));
  }

  @Test
  void delaysSmallChangesAndOmitsUnchangedReplicas() {
    ReplicaReport changed = createReport(2, 900, 0.2, false);

    assertThat(select(500, createLoad(0.6, 0), FIRST, changed)).isNull();
    assertThat(select(1000, LOAD, FIRST, changed))
        .isEqualTo(new Selection(List.of(changed), false));
    assertThat(select(5000, LOAD, FIRST, changed))
        .isEqualTo(new Selection(List.of(FIRST, changed), true));
  }

  @Test
  void omitsTinyChangesOfDemandUntilTheyAddUp() {
    ReplicaReport drifted = createReport(2, 100, 0.107, false);

    assertThat(select(1000, LOAD, FIRST, createReport(2, 100, 0.104, false)))
        .isEqualTo(new Selection(List.of(), false));
    assertThat(select(2000, LOAD, FIRST, drifted))
        .isEqualTo(new Selection(List.of(drifted), false));
  }

  static Stream<ReplicaReport> listMaterialChanges() {
    return Stream.of(
        createReport(2, MAX_CELL_SIZE + 1, 0.1, false),
        createReport(2, 100, 0.3, false),
        createReport(2, 100, 0.1, true));
  }

  @ParameterizedTest
  @MethodSource("listMaterialChanges")
  void reportsMaterialChangeAtOnce(ReplicaReport changed) {
    assertThat(select(50, LOAD, FIRST, changed)).isEqualTo(new Selection(List.of(changed), false));
  }

  @Test
  void reportsSheddingLoadStepAndUnpublishedFactsAtOnce() {
    assertThat(select(50, createLoad(0.5, 1), FIRST, SECOND)).isNotNull();
    assertThat(filter.selectReport(LOAD, List.of(FIRST, SECOND), true, MILLISECONDS.toNanos(100)))
        .isNotNull();
    assertThat(select(150, createLoad(0.7, 0), FIRST, SECOND)).isNotNull();
  }

  @Test
  void sendsCompleteReportAfterRemovalAndOnRequest() {
    var expected = new Selection(List.of(FIRST), true);
    assertThat(select(50, LOAD, FIRST)).isEqualTo(expected);

    filter.requireCompleteReport();

    assertThat(select(100, LOAD, FIRST)).isEqualTo(expected);
  }

  private @Nullable Selection select(long nowMillis, NodeLoad load, ReplicaReport... replicas) {
    return filter.selectReport(load, List.of(replicas), false, MILLISECONDS.toNanos(nowMillis));
  }

  private static NodeLoad createLoad(double cpuUtilization, double shedRate) {
    return new NodeLoad(1, cpuUtilization, 0, shedRate, 0, 0, 0, 0, 0, 1, 0, 0);
  }

  private static ReplicaReport createReport(
      long groupId, long pointCount, double scanCores, boolean isBusy) {
    return new ReplicaReport(
        groupId,
        pointCount,
        0,
        0,
        scanCores,
        0,
        0,
        true,
        new LeaderReport(1, isBusy, 1, 1, 0, 0, 0, false),
        null);
  }
}
