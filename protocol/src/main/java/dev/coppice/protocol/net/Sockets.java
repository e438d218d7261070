package dev.coppice.protocol.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The choice between epoll and NIO, and the socket options. */
final class Sockets {
  private static final boolean USES_EPOLL = Epoll.isAvailable();
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /**
   * Closes a connection whose data stays unacknowledged. Otherwise the retransmission interval
   * keeps doubling during a partition, and the connection carries no data long after the partition
   * has healed. With this value, retransmissions on a LAN are at most 1.6 s apart.
   */
  private static final int USER_TIMEOUT_MILLIS = 3000;

  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);

  private Sockets() {}

  static IoHandlerFactory createHandlerFactory() {
    return USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createChannel() {
    return USES_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel createServerChannel() {
    return USES_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /** Returns the bytes that were written to an open channel and that its socket has not taken. */
  static long getPendingBytes(Channel channel) {
    return channel.isWritable()
        ? Math.max(0, WATER_MARK.high() - channel.bytesBeforeUnwritable())
        : WATER_MARK.low() + channel.bytesBeforeWritable();
  }

  static void configure(Channel channel) {
    ChannelConfig config = channel.config();
    config.setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS).setWriteBufferWaterMark(WATER_MARK);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (USES_EPOLL) {
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS);
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }
  }
}
