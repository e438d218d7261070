package dev.coppice.protocol.net;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.DescriptorBudget.Purpose;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to connect to a node, and the connection if it succeeds. Envelopes wait for the
 * handshake.
 */
final class OutboundSession extends Session {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundSession.class);
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());

  private final OutboundConnection connection;
  private final CompletableFuture<@Nullable Void> handshakeEnd = new CompletableFuture<>();
  private @Nullable ErrorReply rejection;
  private @Nullable Timer idleTimer;
  private NameWatcher.@Nullable Entry watchedName;
  private boolean wasUsed;

  OutboundSession(NettyTransport transport, OutboundConnection connection) {
    super(transport);
    this.connection = connection;
  }

  /**
   * Connects once the {@link DialBudget} permits it, to the IP address at {@code addressIndex} if
   * the name has several. A transport with few sessions goes first, so every client soon has one.
   */
  void start(String address, int addressIndex, boolean isRedial) {
    DialBudget.PROCESS.requestPermit(
        isRedial,
        transport.getSessionCount(),
        handshakeEnd,
        () -> submitTask(() -> dial(address, addressIndex)));
  }

  private void submitTask(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      LOGGER.debug("The event loop was closed while connecting to {}", connection);
    }
  }

  private void dial(String address, int addressIndex) {
    if (isEnded()) {
      return;
    }
    HostAndPort endpoint;
    try {
      endpoint = HostAndPort.parse(address);
    } catch (IllegalArgumentException invalid) {
      rejectPeer(ErrorCode.INVALID_ARGUMENT, String.valueOf(invalid.getMessage()));
      return;
    }
    if (NetUtil.isValidIpV4Address(endpoint.host())) {
      resolveEndpoint(endpoint, 0).run();
      return;
    }
    RESOLVER.execute(() -> submitTask(resolveEndpoint(endpoint, addressIndex)));
  }

  /** Looks up the host, and returns what the owner thread must do next. */
  private Runnable resolveEndpoint(HostAndPort endpoint, int addressIndex) {
    try {
      InetSocketAddress address = endpoint.resolve(addressIndex);
      return () -> {
        connect(address);
        watchName(endpoint.host(), address.getAddress());
      };
    } catch (UnknownHostException failure) {
      return () -> close(failure.toString());
    }
  }

  private void watchName(String host, InetAddress peer) {
    if (!isEnded() && !NetUtil.isValidIpV4Address(host)) {
      Runnable closeTask = () -> close("the name no longer resolves to " + peer.getHostAddress());
      watchedName = new NameWatcher.Entry(host, peer, () -> submitTask(closeTask));
      NameWatcher.PROCESS.addEntry(watchedName);
    }
  }

  private void connect(InetSocketAddress address) {
    if (isEnded()) {
      return;
    }
    DescriptorBudget descriptors = transport.getBudgets().descriptors();
    if (!descriptors.hasRoom(Purpose.OUTBOUND)) {
      rejectPeer(ErrorCode.UNAVAILABLE, "this process is near its limit of open files");
      return;
    }
    Channel channel;
    try {
      channel = Sockets.createChannel();
    } catch (ChannelException failure) {
      LOGGER.warn("Cannot create a socket for {}", connection, failure);
      close(failure.toString());
      return;
    }
    attachChannel(channel);
    loop.awaitOperation(loop.getIoLoop().register(channel));
    descriptors.addSocket(channel);
    var _ =
        channel
            .connect(address)
            .addListener(
                attempt -> {
                  if (!attempt.isSuccess()) {
                    close(String.valueOf(attempt.cause()));
                  }
                });
  }

  /** Starts TLS only now, so that the attempts to reach a stopped node create no TLS engines. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    transport
        .getSecurity()
        .getClientContext()
        .ifPresent(tls -> context.pipeline().addFirst(tls.newHandler(context.alloc())));
    writeControlFrame(
        frame -> {
          Handshake.writePreamble(frame);
          frame.writeCharSequence(transport.getSecurity().getOwnToken(), StandardCharsets.UTF_8);
        });
  }

  void send(Envelope envelope) {
    wasUsed = true;
    enqueueEnvelope(envelope);
  }

  @Override
  Connection getConnection() {
    return connection;
  }

  @Override
  void onHandshakeFrame(ByteBuf frame) {
    Handshake.readPreamble(frame);
    if (transport.getCodec().read(frame).message() instanceof ErrorReply error) {
      onViolation(error);
    } else {
      open(Role.NODE);
      connection.onSessionOpen();
      handshakeEnd.complete(null);
      closeIfIdle();
    }
  }

  private void closeIfIdle() {
    if (wasUsed) {
      wasUsed = false;
      idleTimer = loop.schedule(transport.getLimits().idleTimeout().toNanos(), this::closeIfIdle);
    } else {
      connection.detachSession();
      close("it was idle");
    }
  }

  @Override
  void onEnvelope(Envelope envelope) {
    wasUsed = true;
    if (envelope.requestId() == 0
        && envelope.isReply()
        && envelope.message() instanceof ErrorReply error) {
      onViolation(error);
    } else {
      transport.deliverEnvelope(connection, envelope);
    }
  }

  @Override
  void onProgress() {
    transport.notifyListener(listener -> listener.onReplyProgress(connection));
  }

  @Override
  void onViolation(ErrorReply error) {
    if (isOpen()) {
      LOGGER.warn("Closing the connection to {}: {}", connection, error.message());
      close(error.message());
    } else if (error.code() == ErrorCode.TOO_LARGE) {
      rejectPeer(
          ErrorCode.INVALID_ARGUMENT,
          "the peer does not use the Coppice binary protocol; is this its HTTP port?");
    } else {
      rejectPeer(error.code(), error.message());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!isOpen() && cause.getCause() instanceof NotSslRecordException) {
      rejectPeer(ErrorCode.UNAUTHENTICATED, "the node does not use TLS");
    } else if (!isOpen() && cause.getCause() instanceof SSLHandshakeException failure) {
      rejectPeer(
          ErrorCode.UNAUTHENTICATED,
          "the TLS handshake failed; are the credentials from this cluster? "
              + failure.getMessage());
    } else {
      super.exceptionCaught(context, cause);
    }
  }

  private void rejectPeer(ErrorCode code, String message) {
    rejection = new ErrorReply(code, "cannot connect to %s: %s".formatted(connection, message));
    close(message);
  }

  @Override
  void onEnd(boolean wasOpen) {
    handshakeEnd.complete(null);
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    if (watchedName != null) {
      NameWatcher.PROCESS.removeEntry(watchedName);
    }
    connection.onSessionEnd(wasOpen, rejection);
  }
}
