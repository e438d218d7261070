package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of the only cell, whose majority is lost or out of a coordinator's reach. */
final class LostCellSearchTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final Query QUERY = Query.create(new float[1], 1);

  /** The promised 3 s, and the transit of the last attempt. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(3100);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
  private final ClientCore client = cluster.connect(ADDRESSES);
  private final List<Server> voters =
      servers.stream()
          .filter(server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isPresent())
          .toList();

  /** After slow confirmations, a failed one ends before its round counts as stalled. */
  @Test
  void lastVoterDoesNotRepeatASearchUntilItsTimeout() {
    Rpc rpc = cluster.createClientRpc();
    String address = voters.getLast().address;
    var search = new SearchRequest(new float[1], 1, /* allowPartial= */ true, 7000);
    cluster.network.addRule(
        (_, _, type) -> type.equals("ReadProbeReply") ? MILLISECONDS.toNanos(80) : 0,
        SECONDS.toNanos(60));
    for (int count = 0; count < 100; count++) {
      cluster.await(() -> cluster.call(rpc, address, search));
    }
    voters.subList(0, 2).forEach(Server::kill);
    cluster.runSeconds(5);

    for (int count = 0; count < 3; count++) {
      assertThat(cluster.await(() -> cluster.call(rpc, address, search)))
          .isInstanceOf(SearchReply.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,1,false", "2,1,true", "2,200,false", "2,200,true", "3,1,false", "3,200,false"})
  void searchesEndWithinThreeSeconds(int killedCount, int searchCount, boolean allowsPartial) {
    voters.subList(0, killedCount).forEach(Server::kill);
    cluster.runSeconds(2);
    Query query = allowsPartial ? QUERY.withPartialAllowed() : QUERY;

    List<CompletableFuture<SearchResult>> results = startSearches(query, searchCount);
    cluster.events.runFor(MAX_WAIT_NANOS);

    assertThat(results.stream().filter(CompletableFuture::isDone).count()).isEqualTo(searchCount);
    assertThat(results)
        .allMatch(
            result ->
                allowsPartial
                    ? result.resultNow() instanceof SearchResult.Partial
                    : ((CoppiceException) result.exceptionNow()).getCode()
                        == ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void searchesSucceedBesideACutOffCoordinator(int voterIndex) {
    String address = voters.get(voterIndex).address;
    cutLinks((source, destination) -> source.equals(address) != destination.equals(address));

    List<CompletableFuture<SearchResult>> results = startSearches(QUERY, 20);
    cluster.events.runFor(MAX_WAIT_NANOS);

    assertThat(results).allMatch(result -> result.resultNow() instanceof SearchResult.Exact);
    assertThat(sumCounter(Counter.QUERIES_FAILED)).isZero();
  }

  @Test
  void failedSearchCountsOnce() {
    cutLinks((source, destination) -> !source.equals(destination));
    cluster.runSeconds(10);

    boolean isFailed =
        cluster.await(() -> client.search(QUERY).handle((_, failure) -> failure != null));
    cluster.await(() -> client.search(QUERY.withPartialAllowed()));
    cluster.runSeconds(10);

    assertThat(isFailed).isTrue();
    assertThat(sumCounter(Counter.QUERIES_FAILED)).isOne();
    assertThat(sumCounter(Counter.QUERIES_PARTIAL)).isOne();
  }

  private List<CompletableFuture<SearchResult>> startSearches(Query query, int count) {
    return cluster.await(
        () -> {
          var results = new ArrayList<CompletableFuture<SearchResult>>();
          while (results.size() < count) {
            results.add(client.search(query));
          }
          return CompletableFuture.completedFuture(results);
        });
  }

  private void cutLinks(BiPredicate<String, String> isCut) {
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination)) && isCut.test(source, destination)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(60));
  }

  private long sumCounter(Counter counter) {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(counter))
        .sum();
  }
}
