package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster with a node of 0.6.0, which may hold a read lease and does not know probes. */
final class LegacyLeaseTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = new OldNodeStub(cluster).foundCluster(ADDRESSES);
  private final ClientCore client = cluster.connect(ADDRESSES);

  @Test
  void nodesSendNoProbeBeforeTheLevelIsReached() {
    cluster.await(() -> client.search(Query.create(new float[] {0}, 1)));
    assertThat(countProbes()).isZero();

    removeOldNode();
    cluster.runSeconds(2);
    cluster.await(() -> client.search(Query.create(new float[] {0}, 1)));

    assertThat(countProbes()).isPositive();
  }

  @Test
  void newLeaderWaitsForLeases() {
    assertThat(measureFailoverMillis()).isBetween(1100L, 1700L);
  }

  @Test
  void newLeaderStillWaitsWhenTheLevelHasJustBeenReached() {
    removeOldNode();

    assertThat(measureFailoverMillis()).isBetween(1000L, 1700L);
  }

  @Test
  void newLeaderDoesNotWaitLongAfterThat() {
    removeOldNode();
    cluster.runSeconds(4);

    assertThat(measureFailoverMillis()).isLessThan(600);
  }

  private void removeOldNode() {
    cluster.await(
        () ->
            cluster.call(
                ADDRESSES.getFirst(),
                new DrainRequest(OldNodeStub.ADDRESS, /* isDraining= */ true)));
    cluster.waitUntil(
        () ->
            servers.stream()
                .anyMatch(
                    server ->
                        server.node.getContext().map().getFeatureLevel()
                            >= FeatureLevel.CLOCK_FREE));
  }

  private long measureFailoverMillis() {
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    leader.kill();
    long startNanos = cluster.events.getNowNanos();
    // The write makes the other voters elect a leader.
    cluster.clientProcess.execute(
        () -> {
          var _ = client.upsert(new long[] {7}, new float[] {1}, null);
        });
    cluster.waitUntil(
        () -> servers.stream().anyMatch(server -> server != leader && takesWrites(server)));
    return NANOSECONDS.toMillis(cluster.events.getNowNanos() - startNanos);
  }

  private static boolean takesWrites(Server server) {
    return ReplicaFinder.findReplica(server, Ids.FIRST_LABEL)
        .map(Replica::getLeaderRole)
        .isPresent();
  }

  private long countProbes() {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(Counter.READ_PROBES))
        .sum();
  }
}
