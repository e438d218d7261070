package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.runtime.NodeContext;

/** Confirms that the directory has a quorum, because a deposed leader still answers reports. */
final class DirectoryProbe {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final NodeContext context;
  private long confirmedMachineNanos = Long.MIN_VALUE;
  private boolean isInFlight;

  DirectoryProbe(NodeContext context) {
    this.context = context;
  }

  /** Returns when the last successful probe was sent, on the machine's clock. */
  long getConfirmedMachineNanos() {
    return confirmedMachineNanos;
  }

  /** Sends a probe, unless one from {@code minMachineNanos} or later has succeeded. */
  void confirmQuorum(long minMachineNanos) {
    if (isInFlight || confirmedMachineNanos >= minMachineNanos) {
      return;
    }
    isInFlight = true;
    long sendMachineNanos = context.scheduler().getMachineNanos();
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> new QuorumProbe(Ids.DIRECTORY),
            context.nanoTime() + TIMEOUT_NANOS,
            outcome -> {
              isInFlight = false;
              if (outcome.reply() instanceof OkReply) {
                confirmedMachineNanos = sendMachineNanos;
              }
            });
  }
}
