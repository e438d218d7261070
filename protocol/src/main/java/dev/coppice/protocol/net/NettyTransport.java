package dev.coppice.protocol.net;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.net.DescriptorBudget.Purpose;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.InputPacer;
import dev.coppice.protocol.runtime.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} over TCP. The envelopes of one turn go out in one write per connection.
 * Several transports may share an event loop.
 *
 * <p>The constructor, {@link #setListener}, {@link #listen} and {@link #close} may be called on any
 * thread; all else only on the event loop.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  /**
   * The limit on an encoded envelope. A request or reply beyond it fails with {@code TOO_LARGE},
   * unless it can be sent by a {@link Fragmenter}.
   */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  /** A TLS handshake takes milliseconds, so further connections wait in the listen queue. */
  public static final int MAX_ACCEPT_COUNT_PER_TURN = 4;

  private final EventLoop loop;
  private final MessageCodec codec;
  private final TransportSecurity security;
  private final TransportLimits limits;
  private final InputPacer inputPacer;
  private final TransportBudgets budgets;
  private final Map<String, OutboundConnection> outboundConnections = new HashMap<>();
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final SequencedSet<InboundSession> unauthenticatedSessions = new LinkedHashSet<>();
  private final List<Channel> serverChannels = new ArrayList<>();
  private volatile @Nullable Listener listener;
  private List<NettyTransport> siblings = List.of();
  private boolean isClosed;

  public NettyTransport(EventLoop loop, MessageCodec codec, TransportSecurity security) {
    this(loop, codec, security, TransportLimits.DEFAULT);
  }

  /** Creates the transport of a node, which charges what it receives to {@code memory}. */
  public NettyTransport(
      EventLoop loop, MessageCodec codec, TransportSecurity security, NodeMemory memory) {
    this(
        loop,
        codec,
        security,
        TransportLimits.DEFAULT,
        TransportBudgets.create(TransportLimits.DEFAULT, memory, DescriptorBudget.PROCESS));
  }

  NettyTransport(
      EventLoop loop, MessageCodec codec, TransportSecurity security, TransportLimits limits) {
    this(
        loop,
        codec,
        security,
        limits,
        TransportBudgets.create(
            limits, Runtime.getRuntime().maxMemory(), DescriptorBudget.PROCESS));
  }

  NettyTransport(
      EventLoop loop,
      MessageCodec codec,
      TransportSecurity security,
      TransportLimits limits,
      TransportBudgets budgets) {
    this.loop = loop;
    this.codec = codec;
    this.security = security;
    this.limits = limits;
    this.budgets = budgets;
    inputPacer = new InputPacer(loop, loop::executeInNextTurn);
  }

  /**
   * Returns a transport on each of {@code loops}. They share the limits of this one, and take all
   * connections that it accepts. Call it before {@link #listen}.
   */
  public List<NettyTransport> createSiblings(List<EventLoop> loops) {
    siblings =
        loops.stream()
            .map(
                other ->
                    new NettyTransport(
                        other, codec, security, limits.divideHandshakes(loops.size()), budgets))
            .toList();
    return siblings;
  }

  /** Sets the listener. Events before this call are dropped. */
  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public long getInputDelayNanos() {
    return inputPacer.getDelayNanos();
  }

  @Override
  public void setInputSuspended(boolean isSuspended) {
    inputPacer.setSuspended(isSuspended);
  }

  @Override
  public long getLastTurnNanos() {
    return loop.getLastTurnNanos();
  }

  @Override
  public Connection getConnection(String address) {
    loop.checkOwnerThread();
    OutboundConnection connection = outboundConnections.get(address);
    if (connection == null) {
      connection = new OutboundConnection(this, address);
      outboundConnections.put(address, connection);
    }
    return connection;
  }

  /**
   * Starts accepting connections, and returns {@code address} with the port that was bound; port 0
   * selects a free one.
   *
   * @throws IllegalArgumentException if the address is invalid, or is not loopback and there are no
   *     credentials
   * @throws UncheckedIOException if it cannot be resolved or bound
   */
  public String listen(String address) {
    HostAndPort endpoint = HostAndPort.parse(address);
    InetSocketAddress socketAddress;
    try {
      socketAddress = endpoint.resolve();
    } catch (UnknownHostException cause) {
      throw createListenFailure(address, cause);
    }
    security.checkListenAddress(socketAddress);
    ChannelFuture binding = loop.call(() -> bind(socketAddress));
    if (!binding.isSuccess()) {
      throw createListenFailure(address, binding.cause());
    }
    return new HostAndPort(
            endpoint.host(), ((InetSocketAddress) binding.channel().localAddress()).getPort())
        .toString();
  }

  private ChannelFuture bind(InetSocketAddress address) {
    ChannelFactory<ServerChannel> channelFactory = Sockets::createServerChannel;
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(loop.getIoLoop())
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .maxMessagesPerRead(MAX_ACCEPT_COUNT_PER_TURN))
            .handler(createListenerInitializer())
            .childHandler(createInitializer());
    ChannelFuture binding = bootstrap.bind(address);
    loop.awaitOperation(binding);
    if (binding.isSuccess()) {
      serverChannels.add(binding.channel());
    }
    return binding;
  }

  private ChannelInitializer<Channel> createListenerInitializer() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.pipeline().addLast(budgets.descriptors().createAcceptFilter(Purpose.INBOUND));
        if (!siblings.isEmpty()) {
          channel.pipeline().addLast(new ConnectionDistributor(loop, siblings));
        }
      }
    };
  }

  private static UncheckedIOException createListenFailure(String address, Throwable cause) {
    return new UncheckedIOException(
        "cannot listen on %s: %s".formatted(address, cause.getMessage()), new IOException(cause));
  }

  /** Takes over a connection that another event loop has accepted. */
  void registerChannel(Channel channel) {
    channel.pipeline().addLast(createInitializer());
    var _ = loop.getIoLoop().register(channel);
  }

  private ChannelInitializer<Channel> createInitializer() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        acceptChannel(channel);
      }
    };
  }

  private void acceptChannel(Channel channel) {
    if (unauthenticatedSessions.size() >= limits.maxHandshakeCount()) {
      unauthenticatedSessions.getFirst().close("too many connections are unauthenticated");
    }
    unauthenticatedSessions.add(new InboundSession(this, channel));
  }

  /**
   * Writes what is queued, as far as the sockets take it, and closes them. The listener hears
   * nothing more.
   */
  @Override
  public void close() {
    listener = null;
    try {
      loop.call(this::closeSockets);
    } catch (RejectedExecutionException _) {
      // The event loop closed the sockets when it stopped.
    }
  }

  private boolean closeSockets() {
    isClosed = true;
    serverChannels.forEach(channel -> loop.awaitOperation(channel.close()));
    for (Session session : List.copyOf(sessions)) {
      loop.runGuarded(session::flushOutput);
      session.close("the transport was closed");
    }
    return isClosed;
  }

  void deliverEnvelope(Connection connection, Envelope envelope) {
    Listener current = listener;
    if (current != null) {
      loop.runGuarded(() -> current.onEnvelope(connection, envelope));
    }
  }

  void notifyListener(Consumer<Listener> event) {
    Listener current = listener;
    if (current != null) {
      loop.runGuarded(() -> event.accept(current));
    }
  }

  void reportDisconnect(Connection connection, @Nullable ErrorReply rejection) {
    Listener current = listener;
    if (current != null) {
      current.onDisconnect(connection, rejection);
    }
  }

  int getSessionCount() {
    return sessions.size();
  }

  void addSession(Session session) {
    sessions.add(session);
  }

  void removeSession(Session session) {
    sessions.remove(session);
  }

  void endHandshake(InboundSession session) {
    unauthenticatedSessions.remove(session);
  }

  TransportBudgets getBudgets() {
    return budgets;
  }

  InputPacer getInputPacer() {
    return inputPacer;
  }

  EventLoop getLoop() {
    return loop;
  }

  MessageCodec getCodec() {
    return codec;
  }

  TransportSecurity getSecurity() {
    return security;
  }

  TransportLimits getLimits() {
    return limits;
  }

  boolean isClosed() {
    return isClosed;
  }
}
