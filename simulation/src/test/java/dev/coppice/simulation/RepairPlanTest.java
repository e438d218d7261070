package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two voters of a cell have stopped, and a recovery waits for their membership leases. */
final class RepairPlanTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final RecoverRequest REQUEST = new RecoverRequest(1, false, true, true);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
  private final List<Server> stopped = servers.stream().filter(this::isCellVoter).limit(2).toList();
  private final List<Server> running =
      servers.stream().filter(server -> !stopped.contains(server)).toList();
  private final Server coordinator = running.getFirst();

  @BeforeEach
  void stopVoters() {
    stopped.forEach(Server::kill);
  }

  @Test
  void successorWithAnotherAdvertisedAddressDoesNotEndAnAbsence() {
    Server successor = cluster.start("a5:1", ADDRESSES, new InMemoryDisk());
    var transport =
        cluster.network.createTransport(
            stopped.getFirst().address, cluster.clientProcess, Role.NODE);
    var proxy = new Rpc(cluster.clientProcess, transport, stopped.getFirst().address);
    proxy.setRequestHandler(
        request -> {
          if (request.getMessage() instanceof RecoveryRequest) {
            proxy.call(successor.address, request.getMessage(), SECONDS.toNanos(2), request::reply);
          }
        });
    cluster.runSeconds(10);

    cluster.startRecovery(coordinator.address, REQUEST);
    cluster.runSeconds(60);

    assertThat(getReport().error()).isEmpty();
    assertThat(getReport().state()).isEqualTo(State.SUCCEEDED);
  }

  @Test
  void isolatedCoordinatorEvictsNoNodeBeyondItsPlan() {
    cluster.startRecovery(coordinator.address, REQUEST);
    cluster.runSeconds(20);
    RecoveryReport plan = getReport();
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(coordinator.address) != destination.equals(coordinator.address)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(80));

    checkRefusal("the plan has changed");
    assertThat(getReport().absentNodes()).hasSize(2).isEqualTo(plan.absentNodes());
  }

  @Test
  void runChangesNothingAfterItsClientHasStopped() {
    cluster.await(() -> cluster.call(coordinator.address, REQUEST));
    for (int second = 0; second < 20; second++) {
      cluster.runSeconds(1);
      assertThat(getReport().state()).isEqualTo(State.PLANNING);
    }

    checkRefusal("has not polled");
  }

  @Test
  void planThatDiffersFromTheDryRunIsRefused() {
    RecoveryReport plan = runRepair(null);
    assertThat(plan.evictedNodes()).hasSize(2);
    running.getLast().kill();
    var evictedNodes = new ArrayList<>(plan.evictedNodes());
    evictedNodes.add(running.getLast().address);

    RecoveryReport report = runRepair(new PlanApproval(plan.planDigest(), evictedNodes));

    assertThat(report.error()).contains("the plan has changed", "Nothing was changed");
    assertThat(coordinator.node.getContext().map().getNodes()).noneMatch(NodeRecord::isEvicted);
  }

  @Test
  void approvalMustNameEachEvictedNode() {
    RecoveryReport plan = runRepair(null);

    assertThat(
            runRepair(new PlanApproval(plan.planDigest(), plan.evictedNodes().subList(0, 1)))
                .error())
        .contains("but --evict names", "Nothing was changed");
    assertThat(runRepair(new PlanApproval(plan.planDigest(), plan.evictedNodes())).state())
        .isEqualTo(State.SUCCEEDED);
  }

  /** Without {@code approval}, it is a dry run. */
  private RecoveryReport runRepair(@Nullable PlanApproval approval) {
    ClientCore client = cluster.connect(List.of(coordinator.address));
    var options = new RecoveryOptions(approval == null, true, true, approval);
    return cluster.await(() -> client.recoverGroups(options, _ -> {}));
  }

  private void checkRefusal(String expectedError) {
    cluster.runSeconds(80);
    assertThat(getReport().error()).contains(expectedError, "Nothing was changed");
    assertThat(coordinator.node.getContext().map().getNodes()).noneMatch(NodeRecord::isEvicted);
  }

  private RecoveryReport getReport() {
    var poll = new RecoverPoll(REQUEST.runId());
    return ((RecoverReply) cluster.await(() -> cluster.call(coordinator.address, poll))).report();
  }

  private boolean isCellVoter(Server server) {
    return server.node.getContext().map().getPlacement(Ids.FIRST_LABEL).hasNode(server.getNodeId());
  }
}
