package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Absent nodes are starting when a recovery asks them again, at the end of its first survey. */
final class ReturnDuringSurveyTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);

  @Test
  void recoveryWaitsForNodesThatAreStarting() {
    RecoveryReport report = recoverWhileNodesStart(3);

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).isEmpty();
  }

  @Test
  void recoveryFailsIfNodesStartTooSlowly() {
    RecoveryReport report = recoverWhileNodesStart(40);

    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.error()).contains("does not serve requests now");
  }

  private RecoveryReport recoverWhileNodesStart(int verificationSeconds) {
    List<Server> absent = servers.subList(0, 2);
    String address = servers.getLast().address;
    absent.forEach(Server::kill);
    cluster.startRecovery(address, new RecoverRequest(1, false, false, true));
    cluster.runSeconds(7);
    cluster.verificationNanos = SECONDS.toNanos(verificationSeconds);
    List<Server> returned =
        absent.stream().map(server -> cluster.start(server.address, SEEDS, server.disk)).toList();
    cluster.runSeconds(60);

    assertThat(returned).allMatch(server -> !server.isEvicted && server.node.isReady());
    return ((RecoverReply) cluster.await(() -> cluster.call(address, new RecoverPoll(1)))).report();
  }
}
