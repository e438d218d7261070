package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.message.AdminMessage.StatusRequest;
import dev.coppice.protocol.rpc.StatusReplies;
import dev.coppice.protocol.status.FailureCount;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FailureHistoryTest {
  private static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(SEEDS, 3);
  private final ClientCore client = cluster.connect(SEEDS);

  @Test
  void statusHasTheClientsCountDuringAndAfterAnOutageOfTheDirectory() {
    List<Server> killed = servers.subList(0, 2);
    killed.forEach(Server::kill);
    var requests = new ArrayList<CompletableFuture<?>>();
    for (int second = 0; second < 20; second++) {
      requests.add(cluster.startRequest(() -> client.search(Query.create(new float[] {0}, 1))));
      requests.add(
          cluster.startRequest(() -> client.upsert(new long[] {1}, new float[] {0}, null)));
      cluster.runSeconds(1);
    }
    cluster.waitUntil(
        () -> requests.stream().allMatch(CompletableFuture::isCompletedExceptionally));
    cluster.runSeconds(8);
    assertThat(countFailures()).isEqualTo(requests.size());

    cluster.waitUntilRecovered(
        killed.stream().map(server -> cluster.start(server.address, SEEDS, server.disk)).toList());
    cluster.runSeconds(5);
    assertThat(countFailures()).isEqualTo(requests.size());

    cluster.runSeconds(300);
    assertThat(countFailures()).isZero();
  }

  private long countFailures() {
    var reply =
        (StatusReply) cluster.await(() -> cluster.call(SEEDS.getLast(), new StatusRequest(true)));
    return StatusReplies.decode(reply).failures().stream().mapToLong(FailureCount::count).sum();
  }
}
