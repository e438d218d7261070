package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.IdentityHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that leads neither the cell nor the ID shard is paused while a point is overwritten. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class PauseTest {
  private static final List<String> SEEDS = List.of("server0:1", "server1:1", "server2:1");
  private static final long POINT_ID = 7;
  private static final long PAUSE_NANOS = SECONDS.toNanos(6);

  /** The node's own two clocks drift apart by under 50 ms in it, so only a sender reveals it. */
  private static final long SHORT_PAUSE_NANOS = SECONDS.toNanos(2);

  private final boolean isMultiCore;
  private final ManualCluster cluster;
  private final List<Server> servers;
  private final Server leader;
  private final Server follower;
  private final ClientCore client;
  private Rpc readerRpc;

  PauseTest(boolean isMultiCore) {
    this.isMultiCore = isMultiCore;
    cluster = new ManualCluster(1, isMultiCore);
    servers = cluster.foundCluster(SEEDS, SEEDS.size());
    leader = findLeader(Ids.getShardGroupId(0));
    follower =
        servers.stream()
            .filter(server -> server != leader && server != findLeader(Ids.FIRST_LABEL))
            .findFirst()
            .orElseThrow();
    client = cluster.connect(SEEDS);
    readerRpc = cluster.createClientRpc();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseThatTheMonotonicClockMissesCausesNoStaleRead(boolean isWallClockCorrected) {
    writePoint(1);
    acquireLease();
    checkReadAfterHiddenPause(PAUSE_NANOS, isWallClockCorrected);
  }

  @Test
  void firstRequestOfASenderRevealsAHiddenPause() {
    writePoint(1);
    acquireLease();
    readerRpc = cluster.createClientRpc();
    checkReadAfterHiddenPause(SHORT_PAUSE_NANOS, false);
  }

  /** The client lags by as much as the pause or by more, and has only just started to send. */
  @ParameterizedTest
  @ValueSource(longs = {2, 30})
  void newSenderThatLagsGetsNoStaleRead(long lagSeconds) {
    writePoint(1);
    acquireLease();
    readerRpc = cluster.createClientRpc();
    cluster.clientProcess.shiftWallClock(-SECONDS.toNanos(lagSeconds));
    readFromFollower();
    checkReadAfterHiddenPause(SHORT_PAUSE_NANOS, false);
  }

  /**
   * The node's wall clock leads by the pause or by more, and has answered no call of the client.
   */
  @ParameterizedTest
  @CsvSource({"2, false", "30, false", "2, true", "30, true"})
  void newClientOfANodeThatLeadsGetsNoStaleRead(long leadSeconds, boolean sendsEarlyRequest) {
    writePoint(1);
    follower.process.shiftWallClock(SECONDS.toNanos(leadSeconds));
    readForSeconds(5);
    Rpc newRpc = cluster.createClientRpc();
    if (sendsEarlyRequest) {
      newRpc.send(follower.address, new PingRequest());
      readForSeconds(2);
    }
    acquireLease();
    readerRpc = newRpc;
    checkReadAfterHiddenPause(SHORT_PAUSE_NANOS, false);
  }

  @Test
  void oldClientThatLagsByThePauseGetsNoStaleRead() {
    writePoint(1);
    acquireLease();
    readerRpc = new Rpc(cluster.clientProcess, createOldClientTransport(), null);
    cluster.clientProcess.shiftWallClock(-SHORT_PAUSE_NANOS);
    readFromFollower();
    checkReadAfterHiddenPause(SHORT_PAUSE_NANOS, false);
  }

  /** A Java client of 0.5.0 sends its time, but nothing about a lag or a step. */
  private Transport createOldClientTransport() {
    Transport transport =
        cluster.network.createTransport("old-client", cluster.clientProcess, Role.NODE);
    var wrappers = new IdentityHashMap<Connection, Connection>();
    return new Transport() {
      @Override
      public void setListener(Listener listener) {
        transport.setListener(
            new Listener() {
              @Override
              public void onEnvelope(Connection connection, Envelope envelope) {
                listener.onEnvelope(wrappers.get(connection), envelope);
              }

              @Override
              public void onDisconnect(Connection connection, ErrorReply rejection) {
                listener.onDisconnect(wrappers.get(connection), rejection);
              }
            });
      }

      @Override
      public Connection getConnection(String address) {
        return wrappers.computeIfAbsent(transport.getConnection(address), OldClientConnection::new);
      }
    };
  }

  private record OldClientConnection(Connection connection) implements Connection {
    @Override
    public void send(Envelope request) {
      connection.send(
          new Envelope(
              request.requestId(),
              request.isReply(),
              request.clusterId(),
              /* load= */ 0,
              request.sendMillis(),
              request.message()));
    }

    @Override
    public Role getRole() {
      return connection.getRole();
    }
  }

  /** No reply shows the step to the client before its next request. */
  @ParameterizedTest
  @CsvSource({"0, 2", "0, 30", "10, 2", "10, 30"})
  void senderWhoseClockWasJustSetBackGetsNoStaleRead(long lagSeconds, long setBackSeconds) {
    writePoint(1);
    cluster.clientProcess.shiftWallClock(-SECONDS.toNanos(lagSeconds));
    readForSeconds(5);
    acquireLease();
    cluster.clientProcess.shiftWallClock(-SECONDS.toNanos(setBackSeconds));
    checkReadAfterHiddenPause(SHORT_PAUSE_NANOS, false);
  }

  /** The client's clock leads or lags by more than the pause. */
  @ParameterizedTest
  @CsvSource({"-30, 2", "30, 2", "-30, 6", "30, 6"})
  void senderWithAWrongClockRevealsAHiddenPause(long leadSeconds, long pauseSeconds) {
    writePoint(1);
    follower.process.shiftWallClock(-SECONDS.toNanos(leadSeconds));
    readForSeconds(5);

    acquireLease();

    checkReadAfterHiddenPause(SECONDS.toNanos(pauseSeconds), false);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 6})
  void leadThatHasEndedHidesNoPause(long pauseSeconds) {
    writePoint(1);
    follower.process.shiftWallClock(-SECONDS.toNanos(30));
    readForSeconds(2);
    // 30 ms in each period of the node's check, so that it sees no step.
    for (int step = 0; step < 1000; step++) {
      follower.process.shiftWallClock(MILLISECONDS.toNanos(30));
      cluster.events.runFor(MILLISECONDS.toNanos(110));
    }
    acquireLease();
    checkReadAfterHiddenPause(SECONDS.toNanos(pauseSeconds), false);
  }

  private void readForSeconds(int durationSeconds) {
    for (int round = 0; round < 10 * durationSeconds; round++) {
      readFromFollower();
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }
  }

  private void checkReadAfterHiddenPause(long pauseNanos, boolean isWallClockCorrected) {
    cluster.network.addRule(
        (source, destination, _) ->
            source.startsWith("server") && destination.equals(follower.address) ? Rule.DROP : 0,
        2 * pauseNanos);
    follower.process.pause(pauseNanos);
    follower.process.advanceMonotonicClock(-pauseNanos);
    follower.process.shiftWallClock(isWallClockCorrected ? 0 : -pauseNanos);
    long resumeNanos = cluster.events.getNowNanos() + pauseNanos;
    writePoint(2);
    assertThat(cluster.events.getNowNanos()).isLessThan(resumeNanos);

    assertThat(readFromFollower())
        .satisfiesAnyOf(
            reply -> assertThat(reply).isNotInstanceOf(SearchReply.class),
            reply -> assertThat(((SearchReply) reply).squaredDistances()).containsExactly(4));
  }

  @Test
  void senderWithAFastClockSuspendsLeasesOnlyOnce() {
    writePoint(1);
    follower.process.shiftWallClock(-SECONDS.toNanos(30));
    cluster.runSeconds(5);
    for (int round = 0; round < 300; round++) {
      cluster.await(() -> client.get(POINT_ID));
    }
    assertThat(follower.node.getContext().rpc().getPauseDetector().mayHaveHiddenPause()).isFalse();
  }

  @Test
  void writeThatWaitedInAPausedRelayDoesNotOverwriteALaterOne() {
    follower.process.pause(PAUSE_NANOS);
    var write = new WriteRequest(0, "other", 1, 1, new long[] {POINT_ID}, new float[] {1}, 1000);
    var _ = cluster.call(follower.address, new RelayedWrite(leader.getNodeId(), write));
    cluster.runSeconds(2);
    writePoint(2);
    cluster.runSeconds(10);

    assertThat(cluster.await(() -> client.get(POINT_ID)).orElseThrow()).containsExactly(2);
  }

  /** A new sender uses no lease for 1.1 s. */
  private void acquireLease() {
    for (int round = 0; round < 70; round++) {
      readFromFollower();
      cluster.events.runFor(MILLISECONDS.toNanos(20));
    }
    Counter counter = isMultiCore ? Counter.QUERY_LOOP_SCANS : Counter.SCANS;
    assertThat(follower.node.getContext().counters().get(counter)).isPositive();
  }

  private Message readFromFollower() {
    return cluster.await(
        () ->
            cluster.call(
                readerRpc, follower.address, new SearchRequest(new float[] {0}, 1, false, 1000)));
  }

  private void writePoint(float value) {
    cluster.await(() -> client.upsert(new long[] {POINT_ID}, new float[] {value}, null));
  }

  private Server findLeader(long groupId) {
    return servers.stream()
        .filter(
            server ->
                server.node.getReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getGroupId() == groupId && replica.getLeaderRole() != null))
        .findFirst()
        .orElseThrow();
  }
}
