package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of three nodes fail, so that the ID shard has no majority when a write starts. */
final class LostShardWriteTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int WRITE_COUNT = 10;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
  private final List<Server> majority = servers.subList(0, 2);

  @Test
  void writesAreRefusedAfterTheMajorityWasKilled() {
    ClientCore client = connectAndWrite();
    majority.forEach(Server::kill);
    cluster.runSeconds(8);

    for (long id = 1; id <= WRITE_COUNT; id++) {
      assertWriteIsRefused(client, id);
    }
  }

  @Test
  void writesOfNewClientsAreRefusedWhileTheMajorityIsPaused() {
    connectAndWrite();
    majority.forEach(server -> server.process.pause(SECONDS.toNanos(3600)));
    cluster.runSeconds(8);

    for (long id = 1; id <= WRITE_COUNT; id++) {
      assertWriteIsRefused(cluster.connect(ADDRESSES), id);
    }
  }

  @Test
  void firstWriteOfAnIdleClientIsRefusedWhileTheMajorityIsPaused() {
    ClientCore client = connectAndWrite();
    majority.forEach(server -> server.process.pause(SECONDS.toNanos(3600)));
    cluster.runSeconds(8);

    KnownIssue.expectFailure(
        "0 ids were refused and 1 have an unknown outcome", () -> assertWriteIsRefused(client, 1));
  }

  private ClientCore connectAndWrite() {
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {0}, new float[] {0}, null));
    return client;
  }

  private void assertWriteIsRefused(ClientCore client, long id) {
    assertThatThrownBy(
            () -> cluster.await(() -> client.upsert(new long[] {id}, new float[] {1}, null)))
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure ->
                assertThat(failure.getRefusedIds()).as(failure.getMessage()).containsExactly(id));
  }
}
