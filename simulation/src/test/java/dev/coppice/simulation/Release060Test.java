package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WritePrecondition.HttpConnection;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sends the requests of a gateway and of a Java client of release 0.6.0. */
final class Release060Test {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);

  /** The gateway's caller gives up before the delete, and the gateway's clock hides that. */
  @Test
  void hiddenPauseOfAnOldGatewayDoesNotUndoALaterDelete() {
    List<Server> servers = new OldNodeStub(cluster).foundCluster(ADDRESSES);
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(IDS, new float[] {0}, null));
    cluster.await(() -> client.delete(IDS, null));
    cluster.runSeconds(5);
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);

    Message first = sendWrite(leader, 1, WriteToken.NONE);
    Message second =
        sendWrite(
            leader,
            2,
            first instanceof WriteReply reply ? requireNonNull(reply.token()) : WriteToken.NONE);

    assertThat(cluster.await(() -> client.get(IDS[0]))).isEmpty();
    assertRefused(first);
    assertRefused(second);
  }

  @Test
  void answerOfAnOldNodeCountsAsLost() {
    Transport transport =
        cluster.network.createTransport(OldNodeStub.ADDRESS, cluster.clientProcess, Role.NODE);
    transport.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope request) {
            long nowMillis = cluster.clientProcess.currentTimeMillis();
            connection.send(
                new Envelope(request.requestId(), true, 0, 0, nowMillis, new OkReply()));
          }

          @Override
          public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {}
        });

    assertThat(cluster.await(() -> cluster.call(OldNodeStub.ADDRESS, new GetRequest(IDS[0]))))
        .isInstanceOf(NoReply.class);
  }

  @Test
  void oldClientReadsNoEvictedHistoryAfterTheCurrentOne() {
    List<Server> servers = cluster.foundCluster(ADDRESSES, 3);
    String survivor = ADDRESSES.getLast();
    cluster.network.addRule(
        (source, destination, _) ->
            ADDRESSES.containsAll(List.of(source, destination))
                    && source.equals(survivor) != destination.equals(survivor)
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
    assertThat(cluster.runRepair(List.of(survivor)).state())
        .isEqualTo(RecoveryReport.State.SUCCEEDED);
    cluster.waitForReadOnlyPeriod();
    ClientCore writer = cluster.connect(List.of(survivor));
    cluster.await(() -> writer.upsert(IDS, new float[] {1}, null));
    Server evicted = ReplicaFinder.findLeader(servers.subList(0, 2), SHARD_ID);

    Message current = sendAsOldRelease(servers.getLast(), new GetRequest(IDS[0]));
    Message stale = sendAsOldRelease(evicted, new GetRequest(IDS[0]));

    assertRefused(current);
    assertRefused(stale);
  }

  private static void assertRefused(Message reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            ErrorReply.class,
            error ->
                assertThat(error.message())
                    .contains("before release 0.7.0", FeatureLevel.UPGRADE_ADVICE));
  }

  private Message sendWrite(Server leader, long sequence, WriteToken latestToken) {
    var precondition =
        new WritePrecondition(
            WriteToken.NONE,
            latestToken,
            /* lateNanos= */ MILLISECONDS.toNanos(1),
            /* isRenewed= */ false,
            /* hasCallerIdentity= */ false,
            /* isSequenceWithoutToken= */ false,
            /* forbidsOverwrite= */ false,
            new long[0],
            new HttpConnection(1, sequence),
            /* turnKey= */ 0,
            /* routeVersion= */ 0,
            /* firstAttempt= */ null,
            /* checkedRecordVersion= */ 0,
            /* followsOwnWrites= */ false,
            /* aliasHash= */ 0);
    var request =
        new WriteRequest(
            0, "gateway", sequence, sequence, IDS, new float[] {1}, 5000, precondition);
    return sendAsOldRelease(leader, request);
  }

  /** That release sends its wall-clock time instead of a history id. */
  private Message sendAsOldRelease(Server server, Message request) {
    var replies = new ArrayList<Message>();
    Transport transport = cluster.createClientTransport();
    transport.setListener(
        new Transport.Listener() {
          @Override
          public void onEnvelope(Connection connection, Envelope envelope) {
            if (envelope.isReply()) {
              replies.add(envelope.message());
            }
          }

          @Override
          public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {}
        });
    var envelope =
        new Envelope(
            1,
            /* isReply= */ false,
            server.node.getClusterId(),
            Envelope.REQUEST_LOAD,
            cluster.clientProcess.currentTimeMillis(),
            request);
    cluster.clientProcess.execute(() -> transport.getConnection(server.address).send(envelope));
    cluster.waitUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }
}
