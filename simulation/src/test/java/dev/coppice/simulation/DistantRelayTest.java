package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client cannot reach the ID shard's leader, and the other nodes are far from it. */
final class DistantRelayTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  @ParameterizedTest
  @ValueSource(ints = {280, 520})
  void writeIsRelayed(int roundTripMillis) {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    Server leader = ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0));
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.network.addRule(
        (source, destination, type) -> {
          if (!source.equals(leader.address) && !destination.equals(leader.address)) {
            return 0;
          }
          if (!ADDRESSES.containsAll(List.of(source, destination))) {
            return Rule.DROP;
          }
          // Raft stays fast, so that no other leader is elected.
          return type.equals("RaftBatch") ? 0 : MILLISECONDS.toNanos(roundTripMillis / 2);
        },
        SECONDS.toNanos(600));

    for (long id = 0; id < 3; id++) {
      long[] ids = {id};
      cluster.await(() -> client.upsert(ids, new float[] {1}, null));
    }

    assertThat(ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0))).isSameAs(leader);
  }
}
