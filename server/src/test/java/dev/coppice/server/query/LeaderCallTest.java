package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read through {@code callLeader}, as an export sends it, to voters that lack a majority. */
class LeaderCallTest {
  private static final long LABEL = 1;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void asksAnotherVoterAfterAnIsolatedOne(int isolatedIndex) {
    cluster.nodes.get(isolatedIndex).scanError = ErrorCode.UNAVAILABLE;

    assertThat(callLeader()).isInstanceOf(OkReply.class);
  }

  @Test
  void failsAsUnavailableIfEveryVoterIsIsolated() {
    cluster.nodes.forEach(node -> node.scanError = ErrorCode.UNAVAILABLE);

    assertThat(((ErrorReply) callLeader()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private Message callLeader() {
    var rpc = new Rpc(cluster.scheduler, cluster, "caller");
    var caller =
        new GroupCaller(rpc, cluster.map, new MapSynchronizer(rpc, cluster.map, List.of("0")));
    var reply = new CompletableFuture<Message>();
    long timeoutNanos = SECONDS.toNanos(1);
    caller.callLeader(
        LABEL,
        () -> new QuorumProbe(LABEL),
        cluster.scheduler.nanoTime() + timeoutNanos,
        outcome -> reply.complete(outcome.reply()));
    cluster.scheduler.advanceMillis(2000);
    return reply.resultNow();
  }
}
