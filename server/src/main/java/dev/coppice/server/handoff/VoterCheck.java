package dev.coppice.server.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.StatsReply;
import dev.coppice.protocol.message.ClientMessage.StatsRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.Consumer;

/**
 * Checks that the voters of a new cell are running. Its first election needs them all, so a cell
 * that was placed on a dead node could neither take leaves nor retire.
 */
final class VoterCheck {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Consumer<Boolean> onDone;
  private int pendingCount;
  private boolean isPassing = true;

  private VoterCheck(int pendingCount, Consumer<Boolean> onDone) {
    this.pendingCount = pendingCount;
    this.onDone = onDone;
  }

  static void start(NodeContext context, long[] nodeIds, Consumer<Boolean> onDone) {
    var check = new VoterCheck(nodeIds.length, onDone);
    for (long nodeId : nodeIds) {
      String address = context.map().getAddress(nodeId);
      if (address == null) {
        check.recordResult(false);
      } else {
        // Unlike the reply to a ping, this one tells the node from a successor at its address.
        context
            .rpc()
            .call(
                address,
                new StatsRequest(),
                TIMEOUT_NANOS,
                reply ->
                    check.recordResult(
                        reply instanceof StatsReply answer && answer.stats().nodeId() == nodeId));
      }
    }
  }

  private void recordResult(boolean isRunning) {
    isPassing &= isRunning;
    if (--pendingCount == 0) {
      onDone.accept(isPassing);
    }
  }
}
