package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.AdminCalls;
import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node is cut off from its peers, but answers the operator. */
final class IsolatedNodeAdminTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");
  private static final String ISOLATED_ADDRESS = "c:1";
  private static final int ATTEMPT_COUNT = 15;

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;

  @BeforeEach
  void isolateNode() {
    servers = cluster.foundCluster(ADDRESSES, 3);
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(ISOLATED_ADDRESS) != destination.equals(ISOLATED_ADDRESS)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(3600));
    cluster.runSeconds(15);
  }

  @Test
  void recoveryThroughSeedsOfTheMajorityEvictsNoNode() {
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      ClientCore client = cluster.connect(ADDRESSES.subList(0, 2));
      var options =
          new RecoveryOptions(
              /* isDryRun= */ false, /* trustsDisks= */ false, /* acceptsDataLoss= */ true);

      RecoveryReport report = cluster.await(() -> client.recoverGroups(options, _ -> {}));

      assertThat(report.groups()).isEmpty();
      assertThat(report.state()).isEqualTo(RecoveryReport.State.SUCCEEDED);
    }
  }

  @Test
  void recoverySkipsASeedThatHasStopped() {
    ClientCore client = cluster.connect(List.of(ISOLATED_ADDRESS, "a:1"));
    servers.getLast().kill();
    var options =
        new RecoveryOptions(
            /* isDryRun= */ true, /* trustsDisks= */ false, /* acceptsDataLoss= */ false);

    RecoveryReport report = cluster.await(() -> client.recoverGroups(options, _ -> {}));

    assertThat(report.absentNodes()).containsExactly(ISOLATED_ADDRESS);
  }

  @Test
  void statusThroughSeedsOfTheMajorityHasTheDirectory() {
    ClientCore client = cluster.connect(ADDRESSES.subList(0, 2));
    var statuses = new ArrayList<CompletableFuture<ClusterStatus>>();

    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      cluster.clientProcess.execute(() -> statuses.add(AdminCalls.getStatusSummary(client)));
      cluster.runSeconds(1);
    }
    cluster.runSeconds(30);

    assertThat(statuses)
        .hasSize(ATTEMPT_COUNT)
        .allMatch(status -> status.join().isDirectoryAvailable());
  }
}
