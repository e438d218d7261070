package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP callers write through eight nodes, so that each ID shard has no replica on three. */
final class HttpTokenTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 8).mapToObj(index -> "server" + index + ":1").toList();
  private static final int SHARD_COUNT = 16;
  private static final long[] IDS = {7};
  private static final long SHARD_ID = Ids.getShardGroupId(Ids.findShardIndex(7, SHARD_COUNT));

  private final ManualCluster cluster = new ManualCluster(1);
  private final Random random = new Random(1);
  private final List<Server> servers;
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final ClientCore client;

  HttpTokenTest() {
    cluster.settings = ManualCluster.createSettings(SHARD_COUNT);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
    cluster.runSeconds(60);
    servers.forEach(server -> gateways.add(new SimulatedGateway(cluster, server)));
    client = cluster.connect(ADDRESSES);
  }

  /** Between the token and its use, every clock stands still or jumps ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateWriteIsRefusedThroughEveryNodeWhateverTheClocksDo(boolean areClocksStopped) {
    for (SimulatedGateway issuer : gateways) {
      cluster.await(() -> issuer.writeWithRedirects(IDS, new float[] {0}));
      HttpToken token = cluster.await(() -> issuer.issueFreshToken(IDS));
      long startNanos = cluster.events.getNowNanos();
      cluster.await(() -> client.delete(IDS, null));
      long offsetNanos =
          areClocksStopped ? startNanos - cluster.events.getNowNanos() : HOURS.toNanos(1);
      servers.forEach(server -> server.process.getClock().advanceMonotonicClock(offsetNanos));
      cluster.clientProcess.getClock().advanceMonotonicClock(offsetNanos);

      for (SimulatedGateway gateway : gateways) {
        assertStale(() -> cluster.await(() -> gateway.write(IDS, new float[] {1}, token)));
      }
      assertThat(cluster.await(() -> client.get(IDS[0]))).isEmpty();
    }
  }

  /** The nodes have too little memory to remember all writes and tokens. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void lateWriteNeverWinsUnderRandomFaults(long seed) {
    random.setSeed(seed);
    cluster.limitWriteMemory(128 << 10);
    List.copyOf(servers)
        .forEach(
            server -> {
              restartServer(server);
              cluster.waitUntilRecovered(servers);
            });
    for (int step = 0; step < 25; step++) {
      long[] ids = {random.nextInt(5)};
      SimulatedGateway issuer = chooseGateway();
      HttpToken token =
          random.nextBoolean()
              ? issuer.getToken()
              : cluster.await(() -> issuer.issueFreshToken(ids));
      injectRandomEvent();
      // The later write deletes the point, changes it, or repeats its vector.
      float[] vector = random.nextInt(3) == 0 ? new float[0] : new float[] {random.nextInt(2)};
      cluster.await(() -> chooseGateway().writeWithRedirects(ids, vector));
      injectRandomEvent();
      injectRandomEvent();

      cluster.await(
          () -> chooseGateway().write(ids, new float[] {-1}, token).handle((_, _) -> true));

      assertThat(cluster.await(() -> client.get(ids[0])).orElse(new float[0]))
          .as("step=%d", step)
          .isEqualTo(vector);
    }
  }

  @Test
  void earlierSequenceIsStaleAfterItsSessionHasExpired() {
    SimulatedGateway gateway = gateways.getFirst();
    HttpToken token = cluster.await(() -> gateway.issueFreshToken(IDS));
    cluster.await(() -> client.upsert(IDS, new float[] {2}, new WriteIdentity("caller", 2)));
    long[] otherIds = {findOtherIdOfShard()};
    // The shard also keeps the sequences of 2,048 expired clients.
    for (int index = 0; index < 2100; index++) {
      var identity = new WriteIdentity("other" + index, 1);
      cluster.await(() -> client.delete(otherIds, identity));
    }
    cluster.runSeconds(31 * 60);
    // Only a batch advances the clock of the sessions.
    cluster.await(() -> client.delete(otherIds, null));

    var late = new WriteIdentity("caller", 1);
    assertStale(() -> cluster.await(() -> gateway.write(IDS, new float[] {1}, token, late, 0)));

    assertThat(cluster.await(() -> client.get(IDS[0])).orElseThrow()).containsExactly(2);
  }

  @Test
  void tokenOfTheLastResponseIsNeverStaleOnAnyNode() {
    HttpToken token = gateways.getFirst().getToken();
    for (int step = 0; step < 600; step++) {
      SimulatedGateway gateway = chooseGateway();
      long[] ids = {random.nextInt(40)};
      float[] vector = {step};
      HttpToken sentToken = token;
      cluster.await(() -> gateway.write(ids, vector, sentToken));
      token = gateway.getToken();
      if (step % 100 == 99) {
        cluster.runSeconds(120);
      }
    }

    assertThat(countStaleWrites()).isZero();
  }

  @Test
  void replicaOfTheShardIssuesTokensThatCoverOtherWriters() {
    cluster.await(() -> client.upsert(IDS, new float[] {0}, null));
    for (int index = 0; index < servers.size(); index++) {
      if (ReplicaFinder.findReplica(servers.get(index), SHARD_ID).isPresent()) {
        cluster.runSeconds(1);
        HttpToken token = gateways.get(index).getToken();
        float[] vector = {index + 1};
        cluster.await(() -> gateways.getFirst().write(IDS, vector, token));
      }
    }

    assertThat(countStaleWrites()).isZero();
  }

  @Test
  void oneRedirectSufficesThroughLeaderChangesAndRestarts() {
    for (int step = 0; step < 40; step++) {
      if (step % 8 == 4) {
        restartServer(ReplicaFinder.findLeader(servers, SHARD_ID));
      }
      SimulatedGateway gateway = chooseGateway();
      float[] vector = {step};

      assertThat(cluster.await(() -> gateway.writeWithRedirects(IDS, vector))).isEqualTo(1);
    }
  }

  @Test
  void tokenSurvivesTheLossOfTheShardLeader() {
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);
    SimulatedGateway gateway = gateways.get(leader == servers.getFirst() ? 1 : 0);
    cluster.await(() -> gateway.writeWithRedirects(IDS, new float[] {0}));
    HttpToken token = gateway.getToken();
    leader.kill();

    cluster.await(() -> gateway.write(IDS, new float[] {1}, token));

    assertThat(cluster.await(() -> client.get(IDS[0])).orElseThrow()).containsExactly(1);
  }

  @Test
  void tokenOfARestartedNodeIsStale() {
    HttpToken token = cluster.await(() -> gateways.getLast().issueFreshToken(IDS));
    restartServer(servers.getLast());

    for (SimulatedGateway gateway : List.of(gateways.getFirst(), gateways.getLast())) {
      assertStale(() -> cluster.await(() -> gateway.write(IDS, new float[] {1}, token)));
    }
  }

  @Test
  void redirectAsksOnlyTheShardsOfItsWrite() {
    SimulatedGateway gateway = gateways.getLast();
    cluster.await(() -> gateway.writeWithRedirects(IDS, new float[] {0}));
    cluster.runSeconds(5);
    var tokenMessages = new ArrayList<String>();
    cluster.network.addRule(
        (_, _, type) -> {
          if (type.equals("TokenRefresh") || type.equals("TokenLookup")) {
            tokenMessages.add(type);
          }
          return 0;
        },
        HOURS.toNanos(1));

    for (int step = 1; step <= 10; step++) {
      float[] vector = {step};
      cluster.await(() -> gateway.writeWithRedirects(IDS, vector));
    }

    assertThat(tokenMessages).hasSizeLessThanOrEqualTo(10);
  }

  /** Each caller would fail at its third stale token. All write the same few vectors. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 32})
  void concurrentCallersOfOneIdNeedAtMostThreeRedirects(int callerCount) {
    cluster.network.addRule(
        (source, _, _) -> source.equals("client0") ? MILLISECONDS.toNanos(20) : 0,
        HOURS.toNanos(1));

    cluster.await(
        () ->
            CompletableFuture.allOf(
                IntStream.range(0, callerCount)
                    .mapToObj(index -> writeRepeatedly(gateways.get(index % gateways.size()), 30))
                    .toArray(CompletableFuture<?>[]::new)));

    assertThat(countStaleWrites()).isPositive();
  }

  @Test
  void callerThatStallsBeforeItsThirdAttemptSucceedsInTheFourth() {
    gateways.forEach(other -> writeRepeatedly(other, 2000).exceptionally(_ -> 0));
    SimulatedGateway gateway = gateways.getFirst();
    HttpToken token = cluster.await(() -> gateway.issueFreshToken(IDS));
    var outcomes = new ArrayList<Boolean>();

    for (int delayMillis : new int[] {100, 0, 500, 0}) {
      cluster.events.runFor(MILLISECONDS.toNanos(delayMillis));
      HttpToken sent = token;
      outcomes.add(
          cluster.await(
              () ->
                  gateway
                      .write(IDS, new float[] {7}, sent, null, /* turnKey= */ 1)
                      .handle((_, failure) -> failure == null)));
      token = gateway.getToken();
    }

    assertThat(outcomes).containsExactly(false, false, false, true);
  }

  private CompletableFuture<Integer> writeRepeatedly(SimulatedGateway gateway, int writeCount) {
    CompletableFuture<Integer> write =
        gateway.writeWithRedirects(IDS, new float[] {writeCount % 2});
    return writeCount == 1
        ? write
        : write.thenCompose(_ -> writeRepeatedly(gateway, writeCount - 1));
  }

  private SimulatedGateway chooseGateway() {
    return gateways.get(random.nextInt(gateways.size()));
  }

  private void injectRandomEvent() {
    Server server = servers.get(random.nextInt(servers.size()));
    long[] otherIds = random.longs(1500, 100, 5000).toArray();
    switch (random.nextInt(7)) {
      case 0 -> {
        restartServer(server);
        cluster.waitUntilRecovered(servers);
      }
      case 1 -> server.process.getClock().advanceMonotonicClock(HOURS.toNanos(1));
      case 2 -> cluster.await(() -> client.upsert(otherIds, new float[otherIds.length], null));
      case 3 -> cluster.await(() -> client.delete(otherIds, null));
      case 4 -> {
        // Two nodes exchange their shard tokens.
        HttpToken token = chooseGateway().getToken();
        long[] ids = {otherIds[0]};
        cluster.await(() -> chooseGateway().write(ids, new float[1], token).handle((_, _) -> true));
      }
      case 5 ->
          server.process.getClock().setRate(random.nextBoolean() ? 0 : 10, SECONDS.toNanos(1));
      default -> cluster.runSeconds(1);
    }
  }

  private void restartServer(Server server) {
    int index = servers.indexOf(server);
    server.kill();
    servers.set(index, cluster.start(server.address, ADDRESSES.subList(0, 3), server.disk));
    cluster.waitUntil(servers.get(index).node::isReady);
    gateways.set(index, new SimulatedGateway(cluster, servers.get(index)));
  }

  private long countStaleWrites() {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(Counter.WRITES_STALE))
        .sum();
  }

  private static long findOtherIdOfShard() {
    return IntStream.iterate(100, id -> id + 1)
        .filter(id -> Ids.getShardGroupId(Ids.findShardIndex(id, SHARD_COUNT)) == SHARD_ID)
        .findFirst()
        .orElseThrow();
  }

  private static void assertStale(Runnable write) {
    assertThatThrownBy(write::run)
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> {
              assertThat(failure.isStale()).isTrue();
              assertThat(failure.getRefusedIds()).containsExactly(IDS);
            });
  }
}
