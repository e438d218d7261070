package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.client.ClientCore;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The error of a write blames a lost majority only if the client has seen one. */
final class OutageMessageTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
  private final ClientCore client = cluster.connect(ADDRESSES);

  @Test
  void lostMajorityIsNamed() {
    servers.subList(0, 2).forEach(Server::kill);

    assertThat(getWriteError()).contains("no majority", "a0:1", "a1:1", "coppice recover");
  }

  @Test
  void clientThatIsCutOffSuspectsItsOwnConnection() {
    dropMessages((source, _, _) -> source.equals("client0") ? Rule.DROP : 0);

    assertThat(getWriteError())
        .contains("no node answers this client")
        .doesNotContain("no majority", "recover");
  }

  @Test
  void nodesThatAnswerPingsAreNotReportedAsLost() {
    dropMessages((_, _, type) -> type.equals("WriteRequest") ? Rule.DROP : 0);

    assertThat(getWriteError()).contains("may lack CPU").doesNotContain("no majority", "recover");
  }

  @Test
  void oneUnreachableVoterIsNoLostMajority() {
    dropMessages(
        (source, destination, type) ->
            source.equals("client0") && (destination.equals("a0:1") || type.contains("Write"))
                ? Rule.DROP
                : 0);

    assertThat(getWriteError()).contains("link to a0:1").doesNotContain("no majority");
  }

  private void dropMessages(Rule rule) {
    cluster.network.addRule(rule, SECONDS.toNanos(600));
  }

  private String getWriteError() {
    return catchThrowable(
            () -> cluster.await(() -> client.upsert(new long[] {1}, new float[] {1}, null)))
        .getMessage();
  }
}
