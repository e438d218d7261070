package dev.coppice.server.membership;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.message.MembershipMessage.JoinReply;
import dev.coppice.server.message.MembershipMessage.JoinRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds out, before a node listens, whether another node advertises its address. */
public final class AddressProbe {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private AddressProbe() {}

  /**
   * Blocks until the probe ends, and takes over the listener of {@code transport}.
   *
   * @throws IllegalArgumentException if a running node advertises {@code address}
   */
  public static void checkAddressIsFree(EventLoop loop, Transport transport, String address) {
    var reply = new CompletableFuture<Message>();
    loop.execute(
        () ->
            new Rpc(loop, transport, null)
                .call(
                    address,
                    new JoinRequest(/* isProbe= */ true),
                    TIMEOUT_NANOS,
                    2,
                    reply::complete));
    // A name that still resolves to an earlier IP address can lead to a node with another name.
    if (reply.join() instanceof JoinReply other && other.node().address().equals(address)) {
      throw new IllegalArgumentException(
          "the running node with nodeId=%d already advertises %s; give each node its own --advertise"
              .formatted(other.node().nodeId(), address));
    }
  }
}
