package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.message.RecoveryCall.PrepareHistory;
import dev.coppice.server.message.RecoveryCall.SwitchHistory;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Two of four nodes are absent. The two others crash while a repair changes their history, and the
 * absent nodes return before the coordinator.
 */
final class OpenSwitchTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1");
  private static final String COORDINATOR = ADDRESSES.getFirst();

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers =
      new ArrayList<>(cluster.foundCluster(ADDRESSES, ADDRESSES.size()));
  private boolean isCoordinatorCutOff;

  @Test
  void noWriteIsAcknowledgedThatTheSwitchWouldSetAside() {
    crashAt(SwitchHistory.class);

    assertThat(tryUpsert()).isFalse();

    restartServer(0);
    cluster.waitUntil(() -> servers.get(2).isEvicted && servers.get(3).isEvicted);
    assertThat(servers.subList(0, 2)).noneMatch(server -> server.isEvicted);
  }

  @Test
  void coordinatorThatHasNotCommittedAbortsTheSwitch() {
    crashAt(PrepareHistory.class);

    restartServer(0);

    assertThat(tryUpsert()).isTrue();
    assertThat(servers).noneMatch(server -> server.isEvicted);
  }

  @Test
  void nextRepairEvictsTheCoordinatorInstead() {
    crashAt(SwitchHistory.class);

    RecoveryReport report = cluster.runRepair(ADDRESSES.subList(1, 4));

    assertThat(report.error()).isEmpty();
    assertThat(report.evictedNodes()).containsExactly(COORDINATOR);
    assertThat(tryUpsert()).isTrue();
    restartServer(0);
    cluster.waitUntil(() -> servers.getFirst().isEvicted);
    ClientCore reader = cluster.connect(ADDRESSES.subList(1, 4));
    assertThat(cluster.await(() -> reader.get(7))).isPresent();
  }

  /** Only one of the absent nodes returns, so the plan evicts the other one too. */
  @Test
  void nextRepairReportsTheGroupsThatItsEvictionLeavesWithoutAMajority() {
    assertThat(tryUpsert()).isTrue();
    crashAt(SwitchHistory.class);
    servers.get(3).kill();
    List<String> seeds = ADDRESSES.subList(1, 3);
    ClientCore client = cluster.connect(seeds);

    RecoveryReport refusal =
        cluster.await(() -> client.recoverGroups(new RecoveryOptions(false, true, false), _ -> {}));

    assertThat(refusal.evictedNodes()).containsExactly(COORDINATOR, ADDRESSES.get(3));
    assertThat(refusal.dataRisks()).isNotEmpty();
    assertThat(refusal.error()).contains("--accept-data-loss", "Nothing was changed");
    assertThat(cluster.runRepair(seeds).error()).contains("must be rebuilt");
    assertThat(cluster.runRepair(seeds).error()).isEmpty();
  }

  /** The returning nodes are all voters of the ID shard and the cell, so no member fences them. */
  @Test
  void groupsOfReturningNodesAloneAcknowledgeNoWriteThatIsSetAside() {
    placeGroupsOnAbsentNodes();
    crashAt(SwitchHistory.class);
    boolean isAcknowledged = tryUpsert();

    restartServer(0);

    cluster.waitUntil(() -> servers.get(2).isEvicted && servers.get(3).isEvicted);
    assertThat(isAcknowledged).isFalse();
  }

  /** The returning nodes see the same as after a power loss that two other nodes do not survive. */
  @Test
  void groupsOfReturningNodesAcknowledgeNoWriteWhileAllMembersAreDown() {
    placeGroupsOnAbsentNodes();
    crashMembersAt(SwitchHistory.class);

    boolean isAcknowledged = tryUpsert();

    restartServer(0);
    cluster.waitUntil(() -> servers.get(2).isEvicted && servers.get(3).isEvicted);
    KnownIssue.expectFailure(() -> assertThat(isAcknowledged).isFalse());
  }

  @Test
  void groupsOfReturningNodesAloneServeOnceTheSwitchIsAborted() {
    placeGroupsOnAbsentNodes();
    crashAt(PrepareHistory.class);

    restartServer(0);

    assertThat(tryUpsert()).isTrue();
  }

  @Test
  void groupsOfReturningNodesAloneServeAfterAnAbortWhileTheOtherMemberIsDown() {
    placeGroupsOnAbsentNodes();
    crashAt(PrepareHistory.class);
    servers.get(1).kill();

    restartServer(0);

    assertThat(tryUpsert()).isTrue();
  }

  @Test
  void groupsOfReturningNodesAloneStayFencedByACommitWhileTheOtherMemberIsDown() {
    placeGroupsOnAbsentNodes();
    crashAt(SwitchHistory.class);
    servers.get(1).kill();
    assertThat(tryUpsert()).isFalse();

    restartServer(0);

    cluster.waitUntil(() -> servers.get(2).isEvicted && servers.get(3).isEvicted);
  }

  @Test
  void groupsOfReturningNodesAloneServeOnceTheCoordinatorIsEvicted() {
    placeGroupsOnAbsentNodes();
    crashAt(SwitchHistory.class);

    RecoveryReport report = cluster.runRepair(ADDRESSES.subList(1, 4));

    assertThat(report.error()).isEmpty();
    assertThat(report.evictedNodes()).containsExactly(COORDINATOR);
    assertThat(tryUpsert()).isTrue();
  }

  private void placeGroupsOnAbsentNodes() {
    servers.add(cluster.start("a4:1", ADDRESSES, new InMemoryDisk()));
    cluster.runSeconds(20);
    cluster.network.addRule(
        (source, _, type) ->
            ADDRESSES.contains(source) && type.equals("OperationOrder") ? Rule.DROP : 0,
        SECONDS.toNanos(1000));
    GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 2, 3, 4);
    GroupPlacer.placeGroup(cluster, servers, Ids.getShardGroupId(0), 2, 3, 4);
  }

  /** The other present node stores a {@link PrepareHistory}, but gets no {@link SwitchHistory}. */
  private void crashAt(Class<?> callType) {
    crashMembersAt(callType);
    restartServer(1);
  }

  private void crashMembersAt(Class<?> callType) {
    servers.subList(2, servers.size()).forEach(Server::kill);
    cluster.network.setSendListener(
        (_, _, envelope) ->
            isCoordinatorCutOff |=
                envelope.message() instanceof RecoveryRequest request
                    && callType.isInstance(request.call()));
    cluster.network.addRule(
        (source, destination, _) ->
            isCoordinatorCutOff
                    && (callType == SwitchHistory.class ? source : destination).equals(COORDINATOR)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(1000));
    cluster.startRecovery(COORDINATOR, new RecoverRequest(1, false, true, true));
    cluster.waitUntil(() -> isCoordinatorCutOff);
    cluster.runSeconds(2);
    servers.subList(0, 2).forEach(Server::kill);
    cluster.runSeconds(1);
    isCoordinatorCutOff = false;
    cluster.network.setSendListener((_, _, _) -> {});
    IntStream.range(2, servers.size()).forEach(this::restartServer);
  }

  private void restartServer(int index) {
    servers.set(
        index, cluster.start(servers.get(index).address, ADDRESSES, servers.get(index).disk));
    cluster.runSeconds(3);
  }

  private boolean tryUpsert() {
    ClientCore client = cluster.connect(ADDRESSES.subList(1, 4));
    return cluster.await(
        () ->
            client
                .upsert(new long[] {7}, new float[] {1}, null)
                .handle((_, failure) -> failure == null));
  }
}
