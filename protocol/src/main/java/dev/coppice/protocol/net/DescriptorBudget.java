package dev.coppice.protocol.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Keeps the sockets of a process below its limit on file descriptors, so that storage can always
 * open a file. Thread-safe.
 */
public final class DescriptorBudget {
  /** A socket's purpose, which decides how many descriptors it must leave to others. */
  public enum Purpose {
    /** Beyond this share, an HTTP connection replaces an idle one. */
    IDLE_HTTP(8),
    /** A binary connection that has authenticated with a token. */
    CLIENT(6),
    HTTP(4),
    /** A binary connection before its handshake, or that of a node. */
    INBOUND(3),
    OUTBOUND(2);

    private final int reservedPartCount;

    Purpose(int reservedPartCount) {
      this.reservedPartCount = reservedPartCount;
    }
  }

  public static final DescriptorBudget PROCESS = new DescriptorBudget(DescriptorBudget::readLimit);

  private static final int PART_COUNT = 32;

  /** Two parts cover the files and selectors of a node, also under a low limit. */
  private static final int MIN_PART_SIZE = 96;

  /** Up to here the limit is not read, which spares short commands the management classes. */
  private static final int UNCHECKED_SOCKET_COUNT = 32;

  private final LongSupplier limitSupplier;
  private final AtomicInteger socketCount = new AtomicInteger();

  /** {@code limitSupplier} is asked each time, because the limit of a process can change. */
  public DescriptorBudget(LongSupplier limitSupplier) {
    this.limitSupplier = limitSupplier;
  }

  private static long readLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : -1;
    return limit < 0 ? Integer.MAX_VALUE : limit;
  }

  public boolean hasRoom(Purpose purpose) {
    if (socketCount.get() < UNCHECKED_SOCKET_COUNT) {
      return true;
    }
    long limit = limitSupplier.getAsLong();
    long partSize = Math.max(MIN_PART_SIZE, limit / PART_COUNT);
    return socketCount.get() < limit - purpose.reservedPartCount * partSize;
  }

  /** Counts {@code channel} until it closes. */
  void addSocket(Channel channel) {
    socketCount.incrementAndGet();
    var _ = channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
  }

  /** Returns a handler for a listening socket that counts each connection, or closes it. */
  public ChannelHandler createAcceptFilter(Purpose purpose) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        var channel = (Channel) message;
        if (hasRoom(purpose)) {
          addSocket(channel);
          context.fireChannelRead(channel);
        } else {
          channel.unsafe().closeForcibly();
        }
      }
    };
  }
}
