package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The write of the first client is held up, and the second client writes the same id. */
final class LateWriteTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final long[] IDS = {7};
  private static final long[] OTHER_IDS = {8};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
  private final SimulatedGateway gateway = new SimulatedGateway(cluster, findFollower());
  private final ClientCore first = gateway.client;
  private final ClientCore second = cluster.connect(ADDRESSES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptThatArrivesAfterItsTimeoutDoesNotUndoALaterDelete(boolean restartsNodes) {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    delayFirstClient(SECONDS.toNanos(100), SECONDS.toNanos(31));
    assertThatThrownBy(() -> cluster.await(() -> first.upsert(IDS, new float[] {1}, null)))
        .hasMessageContaining("1 have an unknown outcome");
    cluster.await(() -> second.delete(IDS, null));
    if (restartsNodes) {
      long leaderNodeId = ReplicaFinder.findLeader(servers, SHARD_ID).getNodeId();
      servers.forEach(Server::kill);
      servers.replaceAll(server -> cluster.start(server.address, ADDRESSES, server.disk));
      cluster.waitUntilRecovered(servers);
      // The attempts go to the former leader, which checks them only if it leads again.
      transferShardLeadership(leaderNodeId);
    }

    cluster.runSeconds(120);

    assertThat(getPoint()).isEmpty();
    assertThat(countStaleWrites()).isPositive();
  }

  /** The gateway reads the request, and its clocks then miss 5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hiddenPauseOfAGatewayDoesNotUndoALaterDelete(boolean isWallClockCorrected) {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    HttpToken token = issueToken();
    long readNanos = cluster.clientProcess.nanoTime();
    cluster.runSeconds(1);
    cluster.await(() -> second.delete(IDS, null));
    cluster.runSeconds(4);
    long pauseNanos = cluster.clientProcess.nanoTime() - readNanos - MILLISECONDS.toNanos(1);
    cluster.clientProcess.getClock().advanceMonotonicClock(-pauseNanos);
    cluster.clientProcess.getClock().shiftWallClock(isWallClockCorrected ? 0 : -pauseNanos);

    CompletableFuture<Void> late = startRemoteUpsert(1, token);
    cluster.waitUntil(late::isDone);

    assertThat(getPoint()).isEmpty();
    assertRefusedAsStale(late);
  }

  @Test
  void writeThatWaitsForItsCellDoesNotUndoALaterDelete() {
    cluster.await(() -> first.upsert(OTHER_IDS, new float[] {0}, null));
    cluster.runSeconds(2);
    HttpToken token = issueToken();
    ReplicaFinder.findCellMajority(servers, Ids.FIRST_LABEL, SHARD_ID)
        .forEach(server -> server.process.pause(MILLISECONDS.toNanos(2200)));
    cluster.events.runFor(MILLISECONDS.toNanos(600));
    CompletableFuture<Void> late = startRemoteUpsert(1, token);
    cluster.runSeconds(1);
    assertThat(late).isNotDone();

    cluster.await(() -> second.delete(IDS, null));
    cluster.waitUntil(late::isDone);

    assertThat(getPoint()).isEmpty();
    assertRefusedAsStale(late);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayThatWasCutOffDoesNotOverwriteALaterWrite(boolean killsLeader) {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    HttpToken token = issueToken();
    long healNanos = cluster.events.getNowNanos() + SECONDS.toNanos(5);
    cluster.network.addRule(
        (source, _, _) ->
            source.equals("client0") ? Math.max(0, healNanos - cluster.events.getNowNanos()) : 0,
        SECONDS.toNanos(5));
    CompletableFuture<Void> late = startRemoteUpsert(1, token);
    cluster.runSeconds(2);
    cluster.await(() -> second.upsert(IDS, new float[] {2}, null));
    if (killsLeader) {
      ReplicaFinder.findLeader(servers, SHARD_ID).kill();
    }
    cluster.waitUntil(late::isDone);

    assertThat(getPoint().orElseThrow()).containsExactly(2);
    assertThat(late.exceptionNow())
        .isInstanceOfSatisfying(
            WriteException.class, failure -> assertThat(failure.isStale()).isTrue());
  }

  /** The new leader learns of the previous write's commit only after this write has started. */
  @Test
  void gatewayOverwritesItsOwnPreviousWriteDuringAFailover() {
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);
    cluster.await(() -> gateway.writeWithRedirects(IDS, new float[] {0}));
    leader.kill();

    CompletableFuture<Void> write = startRemoteUpsert(1, gateway.getToken());
    cluster.waitUntil(write::isDone);

    assertThat(write).isCompleted();
    assertThat(getPoint().orElseThrow()).containsExactly(1);
  }

  @Test
  void gatewayOverwritesAnotherGatewaysPreviousWriteDuringAFailover() {
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);
    cluster.await(() -> second.upsert(IDS, new float[] {0}, null));
    cluster.runSeconds(2);
    // The followers get the next entry, but do not learn that it is committed.
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(leader.address) && type.equals("RaftBatch") && hasWritten(leader, 2)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(10));
    CompletableFuture<Void> previous = startUpsert(second, 2, WriteCaller.WAITING);
    cluster.waitUntil(() -> hasWritten(leader, 2));
    cluster.events.runFor(MILLISECONDS.toNanos(200));
    leader.kill();

    cluster.await(() -> gateway.writeWithRedirects(IDS, new float[] {1}));
    cluster.waitUntil(previous::isDone);

    assertThat(getPoint().orElseThrow()).containsExactly(1);
  }

  /**
   * A removed node of release 0.5.0 sends no precondition, and nothing need listen at its address.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeWithoutAPreconditionDoesNotUndoALaterDelete(boolean isRelayed) {
    cluster.await(() -> second.delete(IDS, null));
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);
    var write = new WriteRequest(0, "old", 1, 1, IDS, new float[] {1}, 1000, null);

    Message reply =
        cluster.await(
            () ->
                isRelayed
                    ? cluster.call(
                        findFollower().address, new RelayedWrite(leader.getNodeId(), write))
                    : cluster.call(leader.address, write));

    assertThat(getPoint()).isEmpty();
    assertThat(((ErrorReply) reply).code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void callerThatStillWaitsOverwritesAConcurrentWrite() {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    delayFirstClient(MILLISECONDS.toNanos(200), MILLISECONDS.toNanos(10));
    CompletableFuture<Void> slow = startUpsert(first, 1, WriteCaller.WAITING);
    cluster.await(() -> second.upsert(IDS, new float[] {2}, null));
    cluster.waitUntil(slow::isDone);

    assertThat(slow).isCompleted();
    assertThat(getPoint().orElseThrow()).containsExactly(1);
  }

  @Test
  void contendedIdStarvesNoWriter() {
    var writes = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 200; index++) {
      writes.add(startUpsert(index % 2 == 0 ? first : second, index, WriteCaller.WAITING));
    }
    cluster.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    assertThat(countStaleWrites()).isLessThan(3L * writes.size());
  }

  @Test
  void gatewayWritesThatQueueForOneIdAreNotRefused() {
    var gateways = List.of(gateway, new SimulatedGateway(cluster, servers.getLast()));
    var writes = new ArrayList<CompletableFuture<Integer>>();
    for (int index = 0; index < 40; index++) {
      writes.add(gateways.get(index % 2).writeWithRedirects(IDS, new float[] {index}));
      cluster.events.runFor(MILLISECONDS.toNanos(12));
    }
    cluster.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
  }

  @Test
  void nearWriterOfTheSameIdDoesNotStarveAFarOne() {
    delayFirstClient(MILLISECONDS.toNanos(100), SECONDS.toNanos(60));
    long startNanos = cluster.events.getNowNanos();
    CompletableFuture<Void> far = startUpsert(first, -1, WriteCaller.WAITING);
    for (int count = 0; !far.isDone(); count++) {
      float[] vector = {count};
      cluster.await(() -> second.upsert(IDS, vector, null));
    }

    assertThat(far).isCompleted();
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(1));
  }

  @Test
  void reusedSequenceWithOtherContentIsRefused() {
    var identity = new WriteIdentity("loader", 1);
    cluster.await(() -> first.upsert(IDS, new float[] {1}, identity));
    ReplicaFinder.findLeader(servers, SHARD_ID).kill();

    cluster.await(() -> second.upsert(IDS, new float[] {1}, identity));
    assertThatThrownBy(() -> cluster.await(() -> second.upsert(IDS, new float[] {2}, identity)))
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
    assertThatThrownBy(() -> cluster.await(() -> second.delete(IDS, identity)))
        .hasMessageContaining("client_id=loader has used sequence=1 for a different write");
    assertThat(getPoint().orElseThrow()).containsExactly(1);
  }

  private void delayFirstClient(long delayNanos, long durationNanos) {
    cluster.network.addRule(
        (source, _, type) -> source.equals("client0") && type.contains("Write") ? delayNanos : 0,
        durationNanos);
  }

  private void transferShardLeadership(long nodeId) {
    long[] voterNodeIds = servers.stream().mapToLong(Server::getNodeId).toArray();
    var order =
        new OperationOrder(new Operation.Reconfigure(SHARD_ID, voterNodeIds, new long[0], nodeId));
    var _ = cluster.call(ReplicaFinder.findLeader(servers, SHARD_ID).address, order);
  }

  private Server findFollower() {
    return servers.get(ReplicaFinder.findLeader(servers, SHARD_ID) == servers.getFirst() ? 1 : 0);
  }

  private HttpToken issueToken() {
    return cluster.await(() -> gateway.issueFreshToken(IDS));
  }

  private CompletableFuture<Void> startRemoteUpsert(float value, HttpToken token) {
    return gateway.write(IDS, new float[] {value}, token);
  }

  private CompletableFuture<Void> startUpsert(ClientCore client, float value, WriteCaller caller) {
    return cluster
        .await(
            () -> completedFuture(List.of(client.upsert(IDS, new float[] {value}, null, caller))))
        .getFirst();
  }

  private Optional<float[]> getPoint() {
    return cluster.await(() -> second.get(IDS[0]));
  }

  private long countStaleWrites() {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(Counter.WRITES_STALE))
        .sum();
  }

  private static boolean hasWritten(Server server, long writeCount) {
    var shard = (IdShard) ReplicaFinder.findReplica(server, SHARD_ID).orElseThrow().getMachine();
    return shard.getLastVersion() >= writeCount;
  }

  private static void assertRefusedAsStale(CompletableFuture<Void> write) {
    assertThat(write.exceptionNow())
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> {
              assertThat(failure.isStale()).isTrue();
              assertThat(failure.getRefusedIds()).containsExactly(IDS);
            });
  }
}
