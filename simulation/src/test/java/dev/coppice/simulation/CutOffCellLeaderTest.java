package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node loses its links to the other voters of the cell that it leads, but keeps its ID shards.
 */
final class CutOffCellLeaderTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();

  /** The delay of the other messages, as between busy nodes. */
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(30);

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void writesReachTheNextLeader(long seed) {
    var cluster = new ManualCluster(seed);
    cluster.settings = new ClusterSettings(1, 8, 1000, true);
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    ClientCore client = cluster.connect(ADDRESSES);
    String leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL).address;
    List<String> voters =
        servers.stream()
            .filter(server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isPresent())
            .map(server -> server.address)
            .toList();
    cluster.network.addRule(
        (source, destination, _) ->
            voters.containsAll(List.of(source, destination))
                    && source.equals(leader) != destination.equals(leader)
                ? Rule.DROP
                : DELAY_NANOS,
        SECONDS.toNanos(60));

    var results = new ArrayList<CompletableFuture<?>>();
    for (int count = 0; count < 200; count++) {
      cluster.clientProcess.execute(
          () -> results.add(client.upsert(new long[] {results.size()}, new float[1], null)));
      cluster.events.runFor(MILLISECONDS.toNanos(20));
    }
    cluster.runSeconds(5);

    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }
}
