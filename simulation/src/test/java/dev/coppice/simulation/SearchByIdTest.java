package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.simulation.ManualCluster.Server;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SearchByIdTest {
  private static final List<String> SEEDS = List.of("server0:1", "server1:1", "server2:1");

  @Test
  void queryWithAnotherVectorDoesNotIncludeThePoint() {
    var cluster = new ManualCluster(1);
    cluster.foundCluster(SEEDS, SEEDS.size());
    ClientCore client = cluster.connect(SEEDS);
    cluster.await(() -> client.upsert(new long[] {1, 2}, new float[] {0, 10}, null));

    SearchResult result =
        cluster.await(
            () ->
                client.searchById(
                    2,
                    null,
                    vector -> {
                      vector[0] -= 10;
                      return Query.create(vector, 1);
                    }));

    assertThat(result.neighbors()).containsExactly(new Neighbor(1, 0));
  }

  @Test
  void timeoutCoversFetchingTheVector() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(SEEDS, SEEDS.size());
    ClientCore client = cluster.connect(SEEDS);
    servers.subList(1, 3).forEach(server -> server.process.pause(SECONDS.toNanos(60)));
    cluster.runSeconds(3);
    Duration timeout = Duration.ofMillis(200);
    long startNanos = cluster.events.getNowNanos();

    boolean hasFailed =
        cluster.await(
            () ->
                client
                    .searchById(1, timeout, vector -> Query.create(vector, 1).withTimeout(timeout))
                    .handle((_, failure) -> failure != null));

    assertThat(hasFailed).isTrue();
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(400));
  }
}
