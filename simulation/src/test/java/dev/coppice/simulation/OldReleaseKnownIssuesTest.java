package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WritePrecondition.HttpConnection;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sends the requests of a gateway and of a Java client of release 0.6.0. */
final class OldReleaseKnownIssuesTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final long[] IDS = {7};

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void hiddenPauseOfAnOldGatewayDoesNotUndoALaterDeleteDuringTheUpgrade() {
    boolean isStored = sendLateWrite(new OldNodeStub(cluster).foundCluster(ADDRESSES));

    expectFailure(() -> assertThat(isStored).isFalse());
  }

  @Test
  void hiddenPauseOfAnOldGatewayDoesNotUndoALaterDeleteAfterTheUpgrade() {
    assertThat(sendLateWrite(cluster.foundCluster(ADDRESSES, 3))).isFalse();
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

    boolean hasPointVanished =
        current instanceof GetReply first
            && first.vector() != null
            && stale instanceof GetReply second
            && second.vector() == null;
    expectFailure(() -> assertThat(hasPointVanished).isFalse());
  }

  /**
   * The gateway's caller gives up before the delete, and the gateway's clock measures only 1 ms
   * from then until its next token. Returns whether the write is stored.
   */
  private boolean sendLateWrite(List<Server> servers) {
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(IDS, new float[] {0}, null));
    cluster.await(() -> client.delete(IDS, null));
    cluster.runSeconds(5);
    Server leader = ReplicaFinder.findLeader(servers, SHARD_ID);
    WriteReply refusal = sendWrite(leader, 1, WriteToken.NONE);
    assertThat(refusal.isStale()).isTrue();

    WriteReply reply = sendWrite(leader, 2, requireNonNull(refusal.token()));

    boolean isStored = cluster.await(() -> client.get(IDS[0])).isPresent();
    assertThat(reply.isStale()).isEqualTo(!isStored);
    return isStored;
  }

  private WriteReply sendWrite(Server leader, long sequence, WriteToken latestToken) {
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
            /* followsOwnWrites= */ false);
    var request =
        new WriteRequest(
            0, "gateway", sequence, sequence, IDS, new float[] {1}, 5000, precondition);
    return (WriteReply) sendAsOldRelease(leader, request);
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
