package dev.coppice.protocol.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;

/** Hands the connections of a listening socket to the transports of other event loops, in turn. */
final class ConnectionDistributor extends ChannelInboundHandlerAdapter {
  private final EventLoop loop;
  private final List<NettyTransport> recipients;
  private int nextIndex;

  /** The connections that their loops have not taken yet. Further ones wait in the listen queue. */
  private int pendingCount;

  ConnectionDistributor(EventLoop loop, List<NettyTransport> recipients) {
    this.loop = loop;
    this.recipients = recipients;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var channel = (Channel) message;
    NettyTransport recipient = recipients.get(nextIndex);
    nextIndex = (nextIndex + 1) % recipients.size();
    addPending(context.channel(), 1);
    Runnable register =
        () -> {
          recipient.registerChannel(channel);
          executeUnlessClosed(loop, () -> addPending(context.channel(), -1));
        };
    if (!executeUnlessClosed(recipient.getLoop(), register)) {
      channel.unsafe().closeForcibly();
    }
  }

  private void addPending(Channel serverChannel, int count) {
    pendingCount += count;
    serverChannel.config().setAutoRead(pendingCount < 2 * recipients.size());
  }

  private static boolean executeUnlessClosed(EventLoop target, Runnable task) {
    try {
      target.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }
}
