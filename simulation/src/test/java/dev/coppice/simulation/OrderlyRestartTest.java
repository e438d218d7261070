package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three nodes has stopped in an orderly way, and writes go on. */
final class OrderlyRestartTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final Server stopped = servers.getLast();
  private final ClientCore client = cluster.connect(SEEDS);

  @BeforeEach
  void stopNode() {
    stopped.process.execute(stopped.node::handOverLeadership);
    cluster.runSeconds(1);
    stopped.kill();
    for (int index = 0; index < 60; index++) {
      writePoint(index);
      cluster.events.runFor(SECONDS.toNanos(1) / 4);
    }
  }

  @Test
  void restartedNodeRestoresTheMajorityAfterAnotherHasCrashed() {
    servers.getFirst().kill();

    Server restarted = cluster.start(stopped.address, SEEDS, stopped.disk);

    cluster.waitUntilRecovered(List.of(servers.get(1), restarted));
    writePoint(1000);
  }

  @Test
  void nodeThatStaysDownIsDemoted() {
    cluster.runSeconds(25);

    assertThat(servers.getFirst().node.getReplicas())
        .isNotEmpty()
        .allMatch(replica -> replica.getRaft().getConfiguration().demotedVoters().length == 1);
  }

  @Test
  void restartedNodeThatCrashesIsDemotedWithoutTheDelayOfItsStop() {
    Server restarted = cluster.start(stopped.address, SEEDS, stopped.disk);
    cluster.waitUntilRecovered(List.of(restarted));
    restarted.kill();
    for (int index = 0; index < 10; index++) {
      writePoint(index);
      cluster.runSeconds(1);
    }
    assertThat(servers.getFirst().node.getReplicas())
        .isNotEmpty()
        .allMatch(replica -> replica.getRaft().getConfiguration().demotedVoters().length == 1);
  }

  private void writePoint(long id) {
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {1}, null));
  }
}
