package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.raft.RaftNode;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Known issues in which a request fails or waits although the groups that it uses could serve. */
final class KnownErrorsTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore client = cluster.connect(ADDRESSES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchNeedsNoElectionAfterALeaderFails(boolean isWriting) {
    cluster.await(() -> client.upsert(IDS, new float[] {0}, null));
    cluster.runSeconds(5);
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    if (isWriting) {
      long lastIndex = getCellRaft(leader).getLastIndex();
      var _ = cluster.startRequest(() -> client.upsert(IDS, new float[] {1}, null));
      cluster.waitUntil(
          () ->
              servers.stream().allMatch(server -> getCellRaft(server).getLastIndex() > lastIndex));
    }
    leader.kill();

    cluster.await(() -> client.search(Query.create(new float[] {0}, 1)));

    boolean hasNewLeader =
        servers.stream()
            .anyMatch(server -> !server.equals(leader) && getCellRaft(server).isLeader());
    if (isWriting) {
      expectFailure(() -> assertThat(hasNewLeader).isFalse());
    } else {
      assertThat(hasNewLeader).isFalse();
    }
  }

  @Test
  void tokenlessBatchSucceedsAlthoughAnotherCallerWritesOneOfItsIds() {
    var gateway = new SimulatedGateway(cluster, servers.getFirst());
    cluster.network.addRule(
        (source, _, type) ->
            source.equals("client1") && type.equals("WriteRequest") ? MILLISECONDS.toNanos(100) : 0,
        SECONDS.toNanos(10));
    var batch =
        cluster.startRequest(() -> gateway.writeWithRedirects(new long[] {7, 8}, new float[2]));
    cluster.events.runFor(MILLISECONDS.toNanos(30));
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));

    Throwable failure = getFailure(() -> batch);

    expectFailure(() -> assertThat(failure == null).isTrue());
    assertThat(failure)
        .isInstanceOfSatisfying(
            WriteException.class,
            refusal -> {
              assertThat(refusal.isStale()).isTrue();
              assertThat(refusal.getRefusedIds()).containsExactly(IDS);
            });
  }

  @Test
  void undatedWriteThroughAnAliasNeedsNoShardOfItsFormerTarget() {
    cluster.await(
        () -> client.changeCatalog(new CreateCollection("new", CollectionOptions.create(1))));
    cluster.await(() -> client.changeCatalog(new SetAlias("live", "default")));
    cluster.await(() -> client.changeCatalog(new SetAlias("live", "new")));
    cluster.runSeconds(5);
    cluster.haltGroups(ADDRESSES, Ids.getShardGroupId(0));
    ClientCore alias = cluster.connect(ADDRESSES).getCollection("live");
    cluster.await(() -> alias.upsert(IDS, new float[1], null));

    Throwable failure =
        getFailure(() -> alias.upsert(IDS, new float[1], new WriteIdentity("caller", 1)));

    expectFailure(
        "0 have an unknown outcome: ID shard 0 is unavailable", () -> assertThat(failure).isNull());
  }

  private static RaftNode getCellRaft(Server server) {
    return ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).orElseThrow().getRaft();
  }

  private <T> @Nullable Throwable getFailure(Supplier<CompletableFuture<T>> startRequest) {
    Throwable failure = cluster.await(() -> startRequest.get().handle((_, cause) -> cause));
    return failure == null ? null : CoppiceException.unwrapFailure(failure);
  }
}
