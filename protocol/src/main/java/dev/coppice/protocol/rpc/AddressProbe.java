package dev.coppice.protocol.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds out what runs at the address of a node that a repair would evict. */
public final class AddressProbe {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(30);

  private AddressProbe() {}

  /**
   * Fails if one of {@code addresses} accepts connections, as a paused process does, unless a node
   * of another cluster, or of none, answers there.
   *
   * @param allowsMembers whether a node of this cluster may answer, because the caller compares its
   *     node id
   */
  public static CompletableFuture<Void> checkStopped(
      Rpc rpc, List<String> addresses, boolean allowsMembers) {
    var runningAddresses = new TreeSet<String>();
    return CompletableFuture.allOf(
            addresses.stream()
                .map(
                    address ->
                        isRunning(rpc, address, allowsMembers)
                            .thenAccept(
                                isRunning -> {
                                  if (isRunning) {
                                    runningAddresses.add(address);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (!runningAddresses.isEmpty()) {
                throw new CoppiceException(
                    ErrorCode.UNAVAILABLE,
                    ("the plan evicts nodes that still accept connections, and may be paused or cut"
                            + " off: %s. Stop their processes, or restore their links. If another"
                            + " program listens at such an address, stop it or block the address."
                            + " Nothing was changed")
                        .formatted(String.join(", ", runningAddresses)));
              }
            });
  }

  /** A foreign node's reply to any request ends the other calls to it, so one ping may not do. */
  public static CompletableFuture<Message> pingAddress(Rpc rpc, String address) {
    var reply = new CompletableFuture<Message>();
    sendPing(rpc, address, rpc.getScheduler().nanoTime() + TIMEOUT_NANOS, reply);
    return reply;
  }

  private static CompletableFuture<Boolean> isRunning(
      Rpc rpc, String address, boolean allowsMembers) {
    var isAccepted = new CompletableFuture<Boolean>();
    rpc.probeListener(address, isAccepted::complete);
    return isAccepted.thenCompose(
        hasListener ->
            hasListener
                ? pingAddress(rpc, address)
                    .thenApply(
                        reply ->
                            reply instanceof NoReply
                                || (!allowsMembers
                                    && reply instanceof PingReply ping
                                    && ping.clusterId() != 0))
                : completedFuture(false));
  }

  private static void sendPing(
      Rpc rpc, String address, long deadlineNanos, CompletableFuture<Message> result) {
    rpc.call(
        address,
        new PingRequest(),
        TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof NoReply && rpc.getScheduler().nanoTime() < deadlineNanos) {
            rpc.getScheduler()
                .schedule(RETRY_DELAY_NANOS, () -> sendPing(rpc, address, deadlineNanos, result));
          } else {
            result.complete(reply);
          }
        });
  }
}
