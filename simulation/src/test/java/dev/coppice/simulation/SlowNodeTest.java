package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that stall, lose packets or have just started, beside one that serves the same cell. */
final class SlowNodeTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1", "d:1", "e:1");
  private static final long RETRANSMISSION_NANOS = MILLISECONDS.toNanos(200);
  private static final int REQUESTS_PER_SECOND = 20;

  /** Below a stall and a retransmission, and above any undisturbed request. */
  private static final long MAX_UNDISTURBED_MILLIS = 100;

  private final ManualCluster cluster = new ManualCluster(Long.getLong("coppice.firstSeed", 1));
  private final List<Server> servers;
  private final ClientCore client;
  private int requestCount;

  SlowNodeTest() {
    cluster.settings = ManualCluster.createSettings(8);
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void slowLeaderIsNamedAndDelaysNoRequest(boolean isPaused, boolean leadsCell) {
    Server slow = findLeader(leadsCell ? Ids.FIRST_LABEL : Ids.DIRECTORY);
    if (isPaused) {
      injectPauses(slow, 40);
    } else {
      injectLoss(
          (source, destination) -> source.equals(slow.address) || destination.equals(slow.address),
          40);
    }
    sendRequests(10);
    long electionCount = getCount(slow, Counter.ELECTIONS_WON);

    List<Long> millis = sendRequests(29);

    assertThat(millis.get(millis.size() * 99 / 100)).as("p99").isLessThan(MAX_UNDISTURBED_MILLIS);
    assertThat(getCount(slow, Counter.ELECTIONS_WON)).isEqualTo(electionCount);
    assertThat(slow.node.getReplicas()).noneMatch(replica -> replica.getRaft().isLeader());
    assertThat(findSlowProblems())
        .singleElement()
        .matches(problem -> problem.message().endsWith(": " + slow.address));

    sendRequests(40);

    assertThat(findSlowProblems()).isEmpty();
    assertThat(slow.node.getReplicas()).anyMatch(replica -> replica.getRaft().isLeader());
  }

  @Test
  void slowNodeServesWhenAnotherVoterIsLost() {
    Server slow = findLeader(Ids.FIRST_LABEL);
    injectPauses(slow, 60);
    sendRequests(10);
    findLeader(Ids.FIRST_LABEL).kill();

    assertThat(sendRequests(10).getLast()).isLessThan(SECONDS.toMillis(5));
  }

  @Test
  void noNodeIsSlowIfAllStall() {
    servers.forEach(
        server ->
            cluster.events.schedule(
                cluster.events.getRandom().nextLong(MILLISECONDS.toNanos(500)),
                () -> injectPauses(server, 20)));

    cluster.runSeconds(40);

    assertThat(servers).allMatch(server -> getCount(server, Counter.SLOW_PERIODS) == 0);
  }

  @Test
  void noNodeIsSlowAfterOnePauseOrBehindOneLossyLink() {
    Set<String> link = Set.of("a:1", "b:1");
    injectLoss((source, destination) -> link.contains(source) && link.contains(destination), 30);
    servers.getLast().process.pauseAllThreads(SECONDS.toNanos(7));

    cluster.runSeconds(30);

    assertThat(servers).allMatch(server -> getCount(server, Counter.SLOW_PERIODS) == 0);
  }

  @Test
  void restartedNodeTakesQueriesGradually() {
    sendRequests(2);
    Server stopped =
        servers.stream()
            .max(Comparator.comparingLong(server -> getCount(server, Counter.QUERIES)))
            .orElseThrow();
    stopped.kill();
    sendRequests(2);
    Server started = cluster.start(stopped.address, ADDRESSES, stopped.disk);
    cluster.waitUntil(started.node::isReady);

    sendRequests(2);
    long earlyCount = getCount(started, Counter.QUERIES);
    sendRequests(20);

    assertThat(earlyCount).isLessThanOrEqualTo(2);
    assertThat(getCount(started, Counter.QUERIES)).isGreaterThan(REQUESTS_PER_SECOND);
  }

  private void injectPauses(Server server, int seconds) {
    for (int index = 0; index < 2 * seconds; index++) {
      cluster.events.schedule(
          MILLISECONDS.toNanos(500L * index),
          () -> server.process.pauseAllThreads(MILLISECONDS.toNanos(450)));
    }
  }

  /** Delays messages as TCP does when a fifth of its packets is lost. */
  private void injectLoss(BiPredicate<String, String> isLossy, int seconds) {
    cluster.network.addRule(
        (source, destination, _) -> {
          long delayNanos = 0;
          while (isLossy.test(source, destination) && cluster.events.getRandom().nextInt(5) == 0) {
            delayNanos = 2 * delayNanos + RETRANSMISSION_NANOS;
          }
          return delayNanos;
        },
        SECONDS.toNanos(seconds));
  }

  /** Returns the sorted latencies in milliseconds of as many searches as writes. */
  private List<Long> sendRequests(int seconds) {
    var millis = new ArrayList<Long>();
    for (int index = 0; index < REQUESTS_PER_SECOND * seconds; index++) {
      long[] ids = {requestCount++ % 500};
      float[] vector = {requestCount};
      timeRequest(() -> client.upsert(ids, vector, null), millis);
      timeRequest(() -> client.search(Query.create(vector, 1)), millis);
      cluster.events.runFor(SECONDS.toNanos(1) / REQUESTS_PER_SECOND);
    }
    cluster.waitUntil(() -> millis.size() == 2 * REQUESTS_PER_SECOND * seconds);
    return millis.stream().sorted().toList();
  }

  /** A request that fails counts as infinitely slow. */
  private void timeRequest(Supplier<CompletableFuture<?>> request, List<Long> millis) {
    long startNanos = cluster.events.getNowNanos();
    cluster.clientProcess.execute(
        () -> {
          var _ =
              request
                  .get()
                  .whenComplete(
                      (_, failure) ->
                          millis.add(
                              failure != null
                                  ? Long.MAX_VALUE
                                  : NANOSECONDS.toMillis(
                                      cluster.events.getNowNanos() - startNanos)));
        });
  }

  private Server findLeader(long groupId) {
    return servers.stream()
        .filter(
            server ->
                server.node.getReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getGroupId() == groupId && replica.getLeaderRole() != null))
        .findAny()
        .orElseThrow();
  }

  private List<Problem> findSlowProblems() {
    return findLeader(Ids.DIRECTORY).node.getClusterHealth().problems().stream()
        .filter(problem -> problem.kind() == Kind.NODES_SLOW)
        .toList();
  }

  private static long getCount(Server server, Counter counter) {
    return server.node.getContext().counters().get(counter);
  }
}
