package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read through {@code callLeader}, as an export sends it, to voters that refuse it. */
class LeaderCallTest {
  private static final long LABEL = 1;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void asksAnotherVoterAfterAnIsolatedOne(int isolatedIndex) {
    cluster.nodes.get(isolatedIndex).scanError = ErrorCode.UNAVAILABLE;

    assertThat(callLeader(1).reply()).isInstanceOf(OkReply.class);
  }

  @Test
  void failsAsUnavailableIfEveryVoterIsIsolated() {
    cluster.nodes.forEach(node -> node.scanError = ErrorCode.UNAVAILABLE);

    assertThat(((ErrorReply) callLeader(1).reply()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 60})
  void refusalStaysCertainIfEveryAttemptIsAnOverload(int timeoutSeconds) {
    for (ScriptedCluster.ScriptedNode node : cluster.nodes) {
      node.scanError = ErrorCode.OVERLOADED;
      node.latencyMillis = 120;
    }

    for (int callIndex = 0; callIndex < 20; callIndex++) {
      GroupCaller.Outcome outcome = callLeader(timeoutSeconds);

      assertThat(((ErrorReply) outcome.reply()).code()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(outcome.hasUnansweredAttempt()).isFalse();
    }
  }

  private GroupCaller.Outcome callLeader(int timeoutSeconds) {
    var rpc = new Rpc(cluster.scheduler, cluster, "caller");
    var caller =
        new GroupCaller(rpc, cluster.map, new MapSynchronizer(rpc, cluster.map, List.of("0")));
    var outcome = new CompletableFuture<GroupCaller.Outcome>();
    long timeoutNanos = SECONDS.toNanos(timeoutSeconds);
    caller.callLeader(
        LABEL,
        () -> new QuorumProbe(LABEL),
        cluster.scheduler.nanoTime() + timeoutNanos,
        outcome::complete);
    cluster.scheduler.advanceMillis(1000L * (timeoutSeconds + 1));
    return outcome.resultNow();
  }
}
