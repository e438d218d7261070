package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.WriteFence;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A caller with a {@code client_id} but no token writes to an ID shard that was rebuilt. */
final class RebuiltShardClientTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD = Ids.getShardGroupId(0);

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers = List.of();
  private long sequence;

  @Test
  void reportAndHealthStateTheDurationOfTheRefusal() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    RecoveryReport report = rebuildShard();

    assertThat(report.steps()).anyMatch(step -> step.contains("30 minutes"));
    assertThat(requireNonNull(servers.getFirst().node.getClusterHealth()).problems())
        .anyMatch(problem -> problem.message().contains("30 minutes"));
  }

  @Test
  void refusalSurvivesARestartFromCheckpoints() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    assertThat(upsertPoint().refusedIds()).isEmpty();
    rebuildShard();
    cluster.runSeconds(130);
    // A purge replaces the log, with its refill entries, by checkpoints.
    servers.forEach(
        server -> cluster.await(() -> cluster.call(server.address, new PurgeRequest(1))));
    cluster.runSeconds(90);

    servers.forEach(Server::kill);
    servers =
        servers.stream()
            .map(server -> cluster.start(server.address, ADDRESSES, server.disk))
            .toList();
    cluster.runSeconds(15);

    assertThat(upsertPoint().reason()).contains("lost its sequences");
  }

  @Test
  void callerWritesOnceTheReadOnlyPeriodHasEnded() {
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    assertThat(upsertPoint().refusedIds()).isEmpty();
    rebuildShard();
    cluster.runSeconds(130);

    WriteReply reply = upsertPoint();

    assertThat(reply.refusedIds().length == 0 || reply.reason().contains("lost its sequences"))
        .isTrue();
    KnownIssue.expectFailure(() -> assertThat(reply.refusedIds()).isEmpty());
  }

  private RecoveryReport rebuildShard() {
    var halt = new RecoveryRequest(0, 0, new UpdateNode(new long[] {SHARD}, List.of()));
    servers.forEach(server -> cluster.await(() -> cluster.call(server.address, halt)));
    var request = new RecoverRequest(1, false, false, false);
    cluster.startRecovery(ADDRESSES.getFirst(), request);
    cluster.runSeconds(20);
    return ((RecoverReply) cluster.await(() -> cluster.call(ADDRESSES.getFirst(), request)))
        .report();
  }

  /** Sends the write as a gateway does, which repeats it with the token of the first reply. */
  private WriteReply upsertPoint() {
    sequence++;
    WriteReply reply = sendWrite(WriteToken.NONE);
    return reply.isStale() ? sendWrite(requireNonNull(reply.token())) : reply;
  }

  private WriteReply sendWrite(WriteToken token) {
    var fence =
        new WriteFence(
            token,
            token,
            0,
            /* isRenewed= */ false,
            /* hasCallerIdentity= */ true,
            /* reliesOnSequence= */ true,
            /* forbidsOverwrite= */ false);
    var write =
        new WriteRequest(
            0, "caller", sequence, sequence, new long[] {7}, new float[] {sequence}, 1000, fence);
    Server leader =
        servers.stream()
            .filter(
                server ->
                    server.node.getReplicas().stream()
                        .anyMatch(
                            replica ->
                                replica.getGroupId() == SHARD && replica.getLeaderRole() != null))
            .findFirst()
            .orElseThrow();
    return (WriteReply) cluster.await(() -> cluster.call(leader.address, write));
  }
}
