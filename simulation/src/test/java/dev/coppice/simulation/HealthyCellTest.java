package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The only cell has a majority, but its writes fail, because only the lost ID shard knows where the
 * id's old vector is.
 */
final class HealthyCellTest {
  private static final long SHARD_GROUP_ID = Ids.getShardGroupId(0);

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void writeCrossesAPartitionBetweenItsShardAndItsCell() {
    List<String> addresses = createAddresses(5);
    List<Server> servers = cluster.foundCluster(addresses, 3);
    ClientCore client = cluster.connect(addresses);
    List<String> minority =
        ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, SHARD_GROUP_ID).stream()
            .map(server -> server.address)
            .toList();
    cluster.network.addRule(
        (source, destination, _) ->
            addresses.containsAll(List.of(source, destination))
                    && minority.contains(source) != minority.contains(destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(600));
    cluster.runSeconds(8);
    assertThat(cluster.await(() -> client.get(1))).isEmpty();

    Throwable failure = searchAndWrite(client);

    assertThat(failure)
        .hasMessageContainingAll(minority.getFirst(), minority.getLast(), "only unreachable");
    expectFailure("only unreachable", () -> assertThat(failure).isNull());
  }

  @Test
  void writeNeedsNoMajorityOfItsShard() {
    List<String> addresses = createAddresses(7);
    List<Server> servers = cluster.foundCluster(addresses, 3);
    cluster.runSeconds(60);
    ClientCore client = cluster.connect(addresses);
    servers.stream()
        .filter(server -> ReplicaFinder.findReplica(server, SHARD_GROUP_ID).isPresent())
        .sorted(
            Comparator.comparing(
                server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isPresent()))
        .limit(3)
        .forEach(Server::kill);
    cluster.runSeconds(20);

    Throwable failure = searchAndWrite(client);

    assertThat(failure).hasMessageContainingAll("ID shard 0", "only unreachable");
    expectFailure("only unreachable", () -> assertThat(failure).isNull());
  }

  private static List<String> createAddresses(int count) {
    return IntStream.range(0, count).mapToObj(index -> "server" + index + ":1").toList();
  }

  /** Checks that the cell answers a search, and returns the failure of a write or null. */
  private Throwable searchAndWrite(ClientCore client) {
    assertThat(cluster.await(() -> client.search(Query.create(new float[1], 1))))
        .isInstanceOf(SearchResult.Exact.class);
    return cluster.await(
        () -> client.upsert(new long[] {1}, new float[1], null).handle((_, failure) -> failure));
  }
}
