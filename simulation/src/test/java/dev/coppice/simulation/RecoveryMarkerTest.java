package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Importers learn from the recovery id that {@code recover} has trusted disks. */
final class RecoveryMarkerTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void trustingDisksChangesTheRecoveryIdAndEvictsNoNode(int seed) {
    var cluster = new ManualCluster(seed);
    List<Server> founders = cluster.foundCluster(ADDRESSES, 3);
    founders.forEach(Server::kill);
    founders.forEach(server -> server.disk.eraseCommitPositions());
    cluster.runSeconds(60);
    Server first = restartServer(cluster, founders.get(0));
    Server second = restartServer(cluster, founders.get(1));
    ClientCore client = cluster.connect(ADDRESSES);

    var options = new RecoveryOptions(false, /* trustsDisks= */ true, /* acceptsDataLoss= */ true);
    RecoveryReport report = cluster.await(() -> client.recoverGroups(options, _ -> {}));

    assertThat(report.groups()).isNotEmpty().noneMatch(group -> group.action() == Action.REBUILD);
    long recoveryId = getRecoveryId(first);
    assertThat(recoveryId).isPositive().isEqualTo(getRecoveryId(second));
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {1}, null));

    Server returned = restartServer(cluster, founders.get(2));
    assertThat(returned.isEvicted).isFalse();
    assertThat(getRecoveryId(returned)).isEqualTo(recoveryId);
    cluster.waitUntilRecovered(List.of(returned));
    cluster.runSeconds(20);
    first.kill();
    cluster.await(() -> client.upsert(new long[] {2}, new float[] {2}, null));
  }

  private static Server restartServer(ManualCluster cluster, Server original) {
    Server server = cluster.start(original.address, ADDRESSES, original.disk.copy());
    cluster.runSeconds(10);
    return server;
  }

  private static long getRecoveryId(Server server) {
    return server.node.getContext().map().getRecovery().version() >>> Recovery.STEP_BITS;
  }
}
