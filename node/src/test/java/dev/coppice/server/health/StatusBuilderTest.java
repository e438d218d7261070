package dev.coppice.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.gateway.message.ClusterStatusJson;
import dev.coppice.planner.model.GroupLoad;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Level;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.health.StatusBuilder.DirectoryView;
import dev.coppice.server.health.StatusBuilder.Observation;
import dev.coppice.server.health.StatusBuilder.Observations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes hold the directory. Cell 1 is on nodes 1 to 3, and cell 2 on nodes 3 to 5. */
class StatusBuilderTest {
  private static final long NOW_MILLIS = Duration.ofDays(1000).toMillis();
  private static final long FREE_BYTES = 100L << 30;
  private static final NodeLoad LOAD =
      new NodeLoad(4, 0.25, 1000, 0, 0, 1, 4, 0, 8L << 30, 2, 1 << 20, 3);

  private final ClusterMap map = new ClusterMap(1, new ClusterSettings(3, 1, 1000, true));
  private final Observations observations =
      new Observations(new Long2ObjectOpenHashMap<>(), new LongOpenHashSet(), NOW_MILLIS);
  private GroupLoad groupLoad = new GroupLoad(3, 10, 1, 0, 0, 0);
  private boolean hasElectionTimedOut;
  private boolean isWarm = true;

  @BeforeEach
  void createCluster() {
    for (long nodeId = 1; nodeId <= 5; nodeId++) {
      map.publishFacts(List.of(new NodeRecord(nodeId, 1, "db" + nodeId, "", "", NodeState.UP)));
      createObservation(nodeId, new NodeHealth(FREE_BYTES, 0, 1000, 1000, 0, 0, 0, List.of()));
    }
    placeGroup(Ids.DIRECTORY, 1, 2, 3, 4, 5);
    placeGroup(1, 1, 2, 3);
    placeGroup(2, 3, 4, 5);
  }

  @Test
  void reportsHealthyClusterWithUtilizationOfCapacity() {
    ClusterStatus status = buildStatus(true);
    assertThat(status.health().getLevel()).isEqualTo(Level.HEALTHY);
    assertThat(status.cellCounts()).isEqualTo(new ClusterStatus.CellCounts(2, 2, 0, 20, true));
    assertThat(status.history().getLast().maxUtilization()).isEqualTo(0.5);
  }

  @Test
  void newLeaderHasNoSampleBeforeTheNodesHaveReported() {
    isWarm = false;
    assertThat(buildStatus(true).history()).hasSize(1);
    observations.byNodeId().remove(4);
    assertThat(buildStatus(true).history()).isEmpty();
  }

  @Test
  void distinguishesMinorityAndMajorityOfAbsentVoters() {
    observations.unresponsiveNodeIds().add(1);
    assertThat(getKinds()).containsExactly(Kind.NODES_DOWN, Kind.GROUPS_UNDER_REPLICATED);
    assertThat(buildStatus(false).health().getLevel()).isEqualTo(Level.DEGRADED);

    observations.unresponsiveNodeIds().add(2);
    ClusterStatus status = buildStatus(false);
    assertThat(status.cells())
        .extracting(GroupStatus::state)
        .containsExactly(GroupState.UNAVAILABLE, GroupState.HEALTHY);
    assertThat(status.health().problems().getFirst().message()).contains("cell 1", "db1 and db2");
    assertThat(status.nodes().getFirst().state()).isEqualTo(NodeState.UNKNOWN);
    assertThat(status.nodes().getFirst().load()).isNull();
    assertThat(status.isDirectoryAvailable()).isTrue();

    observations.unresponsiveNodeIds().add(4);
    assertThat(buildStatus(false).isDirectoryAvailable()).isFalse();
  }

  @Test
  void countsDemotedAndMissingVotersAsUnderReplicated() {
    map.publishFacts(
        List.of(new Placement(1, 2, new long[] {1, 2, 3}, new long[0], new long[] {1})));
    map.publishFacts(List.of(new Placement(2, 2, new long[] {3, 4}, new long[] {5})));
    assertThat(buildStatus(false).cells())
        .extracting(GroupStatus::state)
        .containsOnly(GroupState.UNDER_REPLICATED);
  }

  @Test
  void reportsLeaderlessGroupWithItsOwnExplanation() {
    groupLoad = new GroupLoad(0, 0, 0, 0, 0, 0);
    isWarm = false;
    assertThat(getKinds()).containsExactly(Kind.GROUPS_UNKNOWN);
    assertThat(buildStatus(true).cellCounts().isPointCountKnown()).isFalse();

    hasElectionTimedOut = true;
    var outage = new NodeHealth.Outage(1, new long[] {2});
    createObservation(1, new NodeHealth(FREE_BYTES, 0, 0, 0, 0, 0, 0, List.of(outage)));
    assertThat(buildStatus(true).health().problems())
        .singleElement()
        .extracting(Problem::message)
        .asString()
        .contains("cell 1", "waits for the replica on db2", "(2 such groups)");
  }

  @Test
  void reportsARestoredNodeAsRunning() {
    groupLoad = new GroupLoad(0, 0, 0, 0, 0, 0);
    hasElectionTimedOut = true;
    var outage = new NodeHealth.Outage(1, new long[] {1});
    createObservation(1, new NodeHealth(FREE_BYTES, 0, 0, 0, 0, 0, 0, List.of(outage)));

    assertThat(buildStatus(true).health().problems().getFirst().message())
        .contains("db1 is running", "lacks committed writes")
        .doesNotContain("is down");
  }

  @Test
  void reportsUnknownFiguresAsNullWithoutDirectory() {
    var problem = new Problem(Kind.DIRECTORY_UNAVAILABLE, 1, "no leader");
    ClusterStatus status =
        new StatusBuilder(map, 1, observations, DirectoryView.NONE, problem).buildStatus(false);
    assertThat(status.health().isComplete()).isFalse();
    assertThat(status.cells()).extracting(GroupStatus::state).containsOnly(GroupState.UNKNOWN);
    assertThat(ClusterStatusJson.format(status))
        .contains("\"health\":\"UNAVAILABLE\"", "\"point_count\":null", "\"split_count\":null")
        .doesNotContain("\"point_count\":0", "\"leader_count\":0", "\"scan_rate\":0");
  }

  @Test
  void reportsQueriesThatWaitAtClientsOrAreDelayedOrFail() {
    createObservation(1, new NodeHealth(FREE_BYTES, 0, 3000, 1000, 0, 0, 0, List.of()));
    assertThat(getKinds()).containsExactly(Kind.OVERLOADED);
    createObservation(1, new NodeHealth(FREE_BYTES, 0, 1000, 1000, 900, 0, 0, List.of()));
    assertThat(getKinds()).containsExactly(Kind.OVERLOADED);
    createObservation(1, new NodeHealth(FREE_BYTES, 0, 1020, 1000, 50, 0, 2, List.of()));
    assertThat(getKinds()).containsExactly(Kind.REQUESTS_FAILING);
  }

  @Test
  void reportsLowDiskAndExpiringCertificate() {
    long dayMillis = Duration.ofDays(1).toMillis();
    createObservation(
        1, new NodeHealth(3L << 30, NOW_MILLIS + 31 * dayMillis, 0, 0, 0, 0, 0, List.of()));
    assertThat(getKinds()).isEmpty();
    createObservation(
        1, new NodeHealth(3L << 29, NOW_MILLIS + 29 * dayMillis, 0, 0, 0, 0, 0, List.of()));
    assertThat(getKinds()).containsExactly(Kind.DISK_LOW, Kind.CERTIFICATE_EXPIRING);
  }

  @Test
  void keepsSummarySizeIndependentOfCellCount() {
    int sizeBytes = StatusReplies.encode(buildStatus(true)).encodedStatus().length;
    LongStream.rangeClosed(3, 33_000).forEach(label -> placeGroup(label, 1, 2, 3));
    StatusReply summary = StatusReplies.encode(buildStatus(true));
    assertThat(summary.encodedStatus().length).isLessThan(sizeBytes + 100);
    assertThat(StatusReplies.decode(summary).cellCounts().cellCount()).isEqualTo(33_000);
    assertThat(StatusReplies.decode(StatusReplies.encode(buildStatus(false))).cells())
        .hasSize(33_000);
  }

  @Test
  void reportsAnOverduePurge() {
    createObservation(
        2,
        new NodeHealth(
            FREE_BYTES,
            0,
            1000,
            1000,
            0,
            0,
            0,
            List.of(),
            false,
            false,
            List.of(),
            List.of(),
            false,
            false,
            /* isPurgeOverdue= */ true,
            new long[0]));

    assertThat(StatusReplies.decode(StatusReplies.encode(buildStatus(true))).health().problems())
        .singleElement()
        .matches(problem -> problem.kind() == Kind.PURGE_OVERDUE)
        .matches(problem -> problem.message().contains("db2"));
    assertThat(StatusReplies.encode(buildStatus(true)).addedProblems())
        .as("the problems whose kinds release 0.7.0 must decode")
        .isEmpty();
  }

  @Test
  void reportsDivergedData() {
    createObservation(
        2,
        new NodeHealth(
            FREE_BYTES,
            0,
            1000,
            1000,
            0,
            0,
            0,
            List.of(),
            false,
            true,
            List.of(),
            List.of(),
            false,
            false,
            false,
            new long[0]));

    assertThat(StatusReplies.decode(StatusReplies.encode(buildStatus(true))).health().problems())
        .singleElement()
        .matches(problem -> problem.kind() == Kind.DIVERGED_DATA)
        .matches(problem -> problem.message().contains("db2"));
  }

  @Test
  void omitsTheCacheFiguresThatAClientOf060CannotDecode() {
    ClusterStatus status = StatusReplies.decode(StatusReplies.encode(buildStatus(true)));

    assertThat(status.nodes())
        .extracting(node -> node.load())
        .isNotEmpty()
        .allMatch(
            load ->
                load.queryRate() == 1000 && load.maxCacheBytes() == 0 && load.cacheCount() == 0);
  }

  /** A client of 0.6.0 could not decode the problem or its cause. */
  @Test
  void reportsSplitHistoryOutsideTheEncodedStatus() {
    byte[] plainStatus = StatusReplies.encode(buildStatus(true)).encodedStatus();
    createObservation(
        2,
        new NodeHealth(
            FREE_BYTES,
            0,
            1000,
            1000,
            0,
            0,
            0,
            List.of(),
            false,
            false,
            List.of("db9"),
            List.of(),
            false,
            false,
            false,
            new long[0]));

    StatusReply reply = StatusReplies.encode(buildStatus(true));

    assertThat(reply.encodedStatus()).isEqualTo(plainStatus);
    assertThat(StatusReplies.decode(reply).health().problems())
        .singleElement()
        .matches(problem -> problem.kind() == Kind.SPLIT_HISTORY)
        .matches(problem -> problem.message().contains("db9"));
  }

  private void createObservation(long nodeId, NodeHealth health) {
    observations.byNodeId().put(nodeId, new Observation(LOAD, health));
  }

  private void placeGroup(long groupId, long... voterNodeIds) {
    map.publishFacts(List.of(new Placement(groupId, 1, voterNodeIds, new long[0])));
  }

  private List<Kind> getKinds() {
    return buildStatus(true).health().problems().stream().map(Problem::kind).toList();
  }

  private ClusterStatus buildStatus(boolean isSummary) {
    var view =
        new DirectoryView(
            _ -> groupLoad,
            _ -> hasElectionTimedOut,
            isWarm,
            0,
            List.of(),
            new ClusterStatus.Totals(0, 0, 0, 0),
            List.of());
    return new StatusBuilder(map, 1, observations, view, null).buildStatus(isSummary);
  }
}
