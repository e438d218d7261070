package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repairs during an upgrade. */
final class RepairCoordinatorTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final OldNodeStub oldNode = new OldNodeStub(cluster);
  private final List<Server> servers = oldNode.foundCluster(ADDRESSES);
  private ClientCore client;
  private int oldNodeRunCount;

  @BeforeEach
  void enableOldCoordinator() {
    Message stats = cluster.await(() -> cluster.call(ADDRESSES.getFirst(), new StatsRequest()));
    ClusterMap map = ClusterMap.create(servers.getFirst().node.getContext().map().createDelta(0));
    var _ = new MapSynchronizer(oldNode.rpc, map, ADDRESSES);
    var report = new RecoveryReport(State.SUCCEEDED, List.of(), List.of(), false, List.of(), "");
    oldNode.rpc.setRequestHandler(
        request -> {
          switch (request.getMessage()) {
            case StatsRequest _ -> request.reply(stats);
            case RecoverRequest _ -> {
              oldNodeRunCount++;
              request.reply(new RecoverReply(report));
            }
            default -> request.replyError(ErrorCode.UNAVAILABLE, "the stub has no such handler");
          }
        });
    client = cluster.connect(List.of(OldNodeStub.ADDRESS, ADDRESSES.getFirst()));
  }

  @Test
  void upgradedNodeCoordinates() {
    servers.subList(1, 3).forEach(Server::kill);

    for (int index = 0; index < 10; index++) {
      assertThat(runRecovery(new RecoveryOptions(true, false, false)).state()).isNotNull();
    }

    assertThat(oldNodeRunCount).isZero();
  }

  @Test
  void upgradedNodeThatIsCutOffDoesNotCoordinate() {
    String isolatedAddress = ADDRESSES.getLast();
    cluster.network.addRule(
        (source, destination, _) -> {
          boolean isIsolated =
              source.equals(isolatedAddress) || destination.equals(isolatedAddress);
          if (source.startsWith("client") || destination.startsWith("client")) {
            return isIsolated ? 0 : MILLISECONDS.toNanos(20);
          }
          return isIsolated ? Rule.DROP : 0;
        },
        SECONDS.toNanos(3600));
    cluster.runSeconds(15);
    enableOldCoordinator();

    RecoveryReport report = runRecovery(new RecoveryOptions(true, false, false));

    assertThat(oldNodeRunCount).isZero();
    assertThat(report.groups()).isEmpty();
  }

  @Test
  void oldNodeCoordinatesIfNoUpgradedNodeIsPresent() {
    servers.forEach(Server::kill);

    assertThat(runRecovery(new RecoveryOptions(false, false, false)).state())
        .isEqualTo(State.SUCCEEDED);
  }

  @Test
  void upgradedNodeRefusesTheSurveyOfAnOldCoordinator() {
    // A restarted voter sends the same call, without groups, to rule out its eviction.
    var check = new RecoveryRequest(0, 0, new InspectNode(0, new long[0], 3));
    assertThat(cluster.await(() -> cluster.call(ADDRESSES.getFirst(), check)))
        .isInstanceOf(RecoveryReply.class);
    var survey = new RecoveryRequest(0, 0, new InspectNode(0, new long[] {Ids.FIRST_LABEL}, 3));

    assertThat(cluster.await(() -> cluster.call(ADDRESSES.getFirst(), survey)))
        .isInstanceOfSatisfying(
            ErrorReply.class, error -> assertThat(error.message()).contains("earlier release"));
  }

  @Test
  void evictionNeedsTheNewReleaseOnEveryPresentNode() {
    ClusterMap map = servers.getFirst().node.getContext().map();
    var inspection =
        new NodeInspection(OldNodeStub.RECORD, map.createDelta(0), List.of(), true, List.of());
    oldNode.rpc.setRequestHandler(
        request -> {
          if (request.getMessage() instanceof RecoveryRequest) {
            request.reply(new RecoveryReply(inspection));
          }
        });
    client = cluster.connect(ADDRESSES.subList(0, 1));
    servers.subList(1, 3).forEach(Server::kill);

    RecoveryReport report = runRecovery(new RecoveryOptions(false, true, true));

    assertThat(report.error()).contains("restart " + OldNodeStub.ADDRESS, "Nothing was changed");
    assertThat(map.getHistory().getId()).isZero();
    assertThat(map.getRecovery().version()).isZero();
  }

  private RecoveryReport runRecovery(RecoveryOptions options) {
    return cluster.await(() -> client.recoverGroups(options, _ -> {}));
  }
}
