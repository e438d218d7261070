package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Monotonic clocks whose rates differ by more than the 5% that leases allow. */
final class ClockRateTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final long SHARD_GROUP_ID = Ids.getShardGroupId(0);
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore client = cluster.connect(ADDRESSES);

  /** The leader takes a lease for expired while its holder still uses it. */
  @Test
  void fastClockOfALeaderCausesNoStaleRead() {
    assertThat(isFollowerReadStale(/* isThirdVoterFast= */ false)).isFalse();
  }

  @Test
  void fastClocksOfTwoVotersCauseNoStaleRead() {
    boolean isStale = isFollowerReadStale(/* isThirdVoterFast= */ true);

    assertThat(isStale).isFalse();
  }

  @Test
  void clocksOfTwoVotersThatWereFastBeforeTheGrantCauseNoStaleRead() {
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));
    Server follower = findFollower();
    servers.stream().filter(server -> server != follower).forEach(this::tripleClockRate);
    cluster.runSeconds(3);
    Rpc reader = searchAndIsolateNode(follower);

    assertThat(isReadStaleAfterWrite(reader, follower)).isFalse();
  }

  private boolean isFollowerReadStale(boolean isThirdVoterFast) {
    cluster.await(() -> client.upsert(IDS, new float[] {1}, null));
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    Server follower = findFollower();
    Rpc reader = searchAndIsolateNode(follower);
    tripleClockRate(leader);
    if (isThirdVoterFast) {
      servers.stream()
          .filter(server -> server != leader && server != follower)
          .filter(server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isPresent())
          .forEach(this::tripleClockRate);
    }
    return isReadStaleAfterWrite(reader, follower);
  }

  private Server findFollower() {
    Server leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    return ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, SHARD_GROUP_ID).stream()
        .filter(server -> server != leader)
        .findFirst()
        .orElseThrow();
  }

  private Rpc searchAndIsolateNode(Server follower) {
    Rpc reader = cluster.createClientRpc();
    // A new client uses no lease for 1.1 s.
    for (int round = 0; round < 70; round++) {
      searchNode(reader, follower);
      cluster.events.runFor(MILLISECONDS.toNanos(20));
    }
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.contains(source) && destination.equals(follower.address) ? Rule.DROP : 0,
        SECONDS.toNanos(10));
    return reader;
  }

  private boolean isReadStaleAfterWrite(Rpc reader, Server follower) {
    cluster.await(() -> client.upsert(IDS, new float[] {2}, null));

    Message reply = searchNode(reader, follower);

    return reply instanceof SearchReply result && result.squaredDistances()[0] == 1;
  }

  private void tripleClockRate(Server server) {
    server.process.advanceMonotonicClock(MILLISECONDS.toNanos(2));
    cluster.events.schedule(MILLISECONDS.toNanos(1), () -> tripleClockRate(server));
  }

  private Message searchNode(Rpc rpc, Server server) {
    var request = new SearchRequest(new float[] {0}, 1, false, 1000);
    return cluster.await(() -> cluster.call(rpc, server.address, request));
  }
}
