package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.message.RecoveryCall.InspectNode;
import dev.coppice.server.message.RecoveryResult.NodeInspection;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repairs during an upgrade. */
final class RepairCoordinatorTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final OldNodeStub oldNode = new OldNodeStub(cluster);
  private final List<Server> servers = oldNode.foundCluster(ADDRESSES);
  private final ClientCore client = cluster.connect(ADDRESSES.subList(0, 1));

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
