package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All attempts of a dated write reach one collection, although one node has missed a switch. */
final class UnfinishedSwitchTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES.subList(0, 3), 3);
  private final ClientCore admin = cluster.connect(ADDRESSES.subList(0, 3));
  private final Server outdatedServer;
  private final AliasGateway outdatedGateway;
  private final Write.Upsert write;
  private boolean isFenceDropped;

  UnfinishedSwitchTest() {
    for (String name : List.of("blue", "green")) {
      var creation = new CreateCollection(name, CollectionOptions.create(1).withShardCount(6));
      cluster.await(() -> admin.changeCatalog(creation));
    }
    cluster.await(() -> admin.changeCatalog(new SetAlias("live", "blue")));
    // It joins last and gets no log entries, so no replica tells it of a switch.
    dropMessagesToOutdatedNode(Set.of("RaftBatch"));
    outdatedServer =
        cluster.start(ADDRESSES.getLast(), ADDRESSES.subList(0, 3), new InMemoryDisk());
    cluster.waitUntilRecovered(List.of(outdatedServer));
    outdatedGateway = new AliasGateway(cluster, outdatedServer, "live");
    write =
        new Write.Upsert(
            new long[] {findIdOfRemoteShard()},
            new float[1],
            new int[] {1},
            List.of(),
            new WriteIdentity("dated-a", 1));
    dropMessagesToOutdatedNode(Set.of("ReportReply", "SyncReply"));
    cluster.network.addRule(
        (_, _, type) ->
            isFenceDropped && type.equals("RecordUpdate") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(600));
  }

  /** The caller gets no response to its first two attempts. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void retryThroughAnOutdatedNodeAppliesOnce(
      boolean hasFirstAttemptArrived, boolean isIssuerReachable) {
    isFenceDropped = true;
    CompletableFuture<?> aliasSwitch = startSwitch("green");
    var gateway = new AliasGateway(cluster, servers.getFirst(), "live");
    String firstToken = gateway.issueRedirectToken(write);
    if (hasFirstAttemptArrived) {
      assertThat(gateway.sendUpsert(write, firstToken)).isEqualTo("green");
    }
    cluster.network.addRule(
        (source, _, type) ->
            !isIssuerReachable
                    && source.equals(outdatedServer.address)
                    && type.equals("TokenLookup")
                ? SimulatedNetwork.Rule.DROP
                : 0,
        SECONDS.toNanos(600));

    assertNodeIsOutdated();
    Throwable failure = catchThrowable(() -> sendRetry(outdatedGateway, firstToken));
    assertThat(aliasSwitch).isNotDone();
    isFenceDropped = false;
    cluster.await(() -> aliasSwitch);
    sendRetry(gateway, firstToken);

    assertThat(countPoints()).containsExactly(0L, 1L);
    if (isIssuerReachable) {
      assertThat(failure).isNull();
    } else {
      // The first attempt may be for blue, which has not committed its fence.
      assertThat(failure).hasMessageContaining("1 ids were refused and 0 have an unknown outcome");
    }
  }

  @Test
  void retryStaysInATargetThatTheIssuerOfItsFirstTokenHasMissed() {
    String firstToken = applyRetryBetweenTwoSwitches();

    sendRetry(new AliasGateway(cluster, servers.getFirst(), "live"), firstToken);

    assertThat(countPoints()).containsExactly(0L, 1L);
  }

  /** A token from before feature level 5 has no binding version. */
  @Test
  void retryWithoutABindingVersionStaysInItsTarget() {
    String firstToken = applyRetryBetweenTwoSwitches();
    String unversionedToken = removeBindingVersion(firstToken);

    sendRetry(new AliasGateway(cluster, servers.getFirst(), "live"), unversionedToken);

    assertThat(countPoints()).containsExactly(0L, 1L);
  }

  /** The first attempt has applied in {@code green}, and {@code blue} lacks its fence. */
  @Test
  void retryWithoutABindingVersionDoesNotBeginInAnEarlierTarget() {
    isFenceDropped = true;
    CompletableFuture<?> aliasSwitch = startSwitch("green");
    var gateway = new AliasGateway(cluster, servers.getFirst(), "live");
    String firstToken = gateway.issueRedirectToken(write);
    assertThat(gateway.sendUpsert(write, firstToken)).isEqualTo("green");
    assertNodeIsOutdated();

    var _ = catchThrowable(() -> sendRetry(outdatedGateway, removeBindingVersion(firstToken)));

    isFenceDropped = false;
    cluster.await(() -> aliasSwitch);
    sendRetry(gateway, removeBindingVersion(firstToken));
    assertThat(countPoints()).containsExactly(0L, 1L);
  }

  @Test
  void delayedFirstAttemptWithoutABindingVersionIsStale() {
    String firstToken = removeBindingVersion(applyRetryBetweenTwoSwitches());

    boolean isApplied =
        trySendAttempt(new AliasGateway(cluster, servers.getFirst(), "live"), firstToken);

    assertThat(countPoints()).containsExactly(0L, 1L);
    assertThat(isApplied).isFalse();
  }

  /** Neither attempt of a caller with undated retries says whether it is the first. */
  @Test
  void undatedWriteWaitsForTheFenceAndAppliesOnce() {
    var undated =
        new Write.Upsert(
            write.ids(), new float[1], new int[] {1}, List.of(), new WriteIdentity("a", 1));
    isFenceDropped = true;
    CompletableFuture<?> aliasSwitch = startSwitch("green");
    var gateway = new AliasGateway(cluster, servers.getFirst(), "live");
    cluster.clientProcess.execute(
        () -> cluster.clientProcess.schedule(SECONDS.toNanos(1), () -> isFenceDropped = false));

    assertThat(gateway.sendUpsert(undated, gateway.issueRedirectToken(undated))).isEqualTo("green");
    var _ =
        catchThrowable(
            () -> outdatedGateway.sendUpsert(undated, outdatedGateway.issueRedirectToken(undated)));
    cluster.await(() -> aliasSwitch);
    CompletableFuture<?> secondSwitch = startSwitch("blue");
    cluster.await(() -> secondSwitch);

    assertThat(gateway.sendUpsert(undated, gateway.issueRedirectToken(undated))).isEqualTo("green");
    assertThat(countPoints()).containsExactly(0L, 1L);
  }

  private static String removeBindingVersion(String token) {
    String unversionedToken = token.replaceFirst("(-[0-9a-f]{32})-[0-9a-f]{16}", "$1");
    assertThat(unversionedToken).isNotEqualTo(token);
    return unversionedToken;
  }

  @Test
  void delayedFirstAttemptIsStaleAfterTheAliasHasReturned() {
    String firstToken = applyRetryBetweenTwoSwitches();

    boolean isApplied =
        trySendAttempt(new AliasGateway(cluster, servers.getFirst(), "live"), firstToken);

    assertThat(countPoints()).containsExactly(0L, 1L);
    assertThat(isApplied).isFalse();
  }

  /** Returns the first token, which its issuer still finds valid for {@code blue}. */
  private String applyRetryBetweenTwoSwitches() {
    String firstToken = outdatedGateway.issueRedirectToken(write);
    CompletableFuture<?> firstSwitch = startSwitch("green");
    cluster.await(() -> firstSwitch);
    sendRetry(new AliasGateway(cluster, servers.getFirst(), "live"), firstToken);
    CompletableFuture<?> secondSwitch = startSwitch("blue");
    cluster.await(() -> secondSwitch);
    assertNodeIsOutdated();
    return firstToken;
  }

  private CompletableFuture<?> startSwitch(String target) {
    CompletableFuture<?> result =
        cluster.startRequest(() -> admin.changeCatalog(new SetAlias("live", target)));
    cluster.waitUntil(() -> getTarget(servers.getFirst()).name().equals(target));
    cluster.events.runFor(MILLISECONDS.toNanos(100));
    return result;
  }

  /** Repeats the retry once with a new token if the first one is stale. */
  private void sendRetry(AliasGateway gateway, String firstToken) {
    if (!trySendAttempt(gateway, gateway.issueRedirectToken(write) + ", " + firstToken)) {
      gateway.sendUpsert(write, gateway.issueRedirectToken(write) + ", " + firstToken);
    }
  }

  /** Returns false if the token is stale. */
  private boolean trySendAttempt(AliasGateway gateway, String header) {
    try {
      gateway.sendUpsert(write, header);
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof WriteException refusal && refusal.isStale()) {
        return false;
      }
      throw e;
    }
  }

  /** The network cannot drop a fence that the directory's leader sends to its own node. */
  private long findIdOfRemoteShard() {
    CollectionSpec blue = getTarget(servers.getFirst()).spec();
    Server directoryLeader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    return LongStream.range(0, 100)
        .filter(
            id ->
                ReplicaFinder.findLeader(servers, Ids.getShardGroupId(blue.findShardIndex(id)))
                    != directoryLeader)
        .findFirst()
        .orElseThrow();
  }

  private void dropMessagesToOutdatedNode(Set<String> types) {
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(ADDRESSES.getLast()) && types.contains(type)
                ? SimulatedNetwork.Rule.DROP
                : 0,
        SECONDS.toNanos(600));
  }

  private void assertNodeIsOutdated() {
    assertThat(getBindingVersion(outdatedServer)).isLessThan(getBindingVersion(servers.getFirst()));
  }

  private static long getBindingVersion(Server server) {
    return server.node.getContext().map().getCollections().getBinding("live").version();
  }

  private static CollectionRecord getTarget(Server server) {
    return server.node.getContext().map().getCollections().resolveName("live");
  }

  /** Returns the point counts of {@code blue} and {@code green}. */
  private List<Long> countPoints() {
    return List.of(countPoints("blue"), countPoints("green"));
  }

  private long countPoints(String name) {
    return cluster.await(() -> admin.getCollection(name).countPoints(null, LookupCaller.WAITING));
  }
}
