package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.net.DescriptorBudget.Purpose;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.InputPacer;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler.Timer;
import dev.coppice.protocol.runtime.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslHandler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A connection that a peer has opened. The listener learns of it only after authentication. */
final class InboundSession extends Session implements Connection, InputPacer.Source {
  /** A request that a node leaves unanswered, or that is malformed, is charged for this long. */
  private static final long CHARGE_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(2L * Limits.MAX_TIMEOUT_MILLIS);

  /** What is reserved for the first page of an export. */
  private static final int EXPORT_PAGE_BYTES = 2 << 20;

  private record Charge(Runnable release, Timer timer) {}

  /** The charges of unanswered requests by id. They outlast the session, as the requests do. */
  private final Long2ObjectMap<Charge> charges = new Long2ObjectOpenHashMap<>(2);

  private final String peerAddress;

  private Role role = Role.READ_ONLY;
  private boolean isPaused;

  InboundSession(NettyTransport transport, Channel channel) {
    super(transport);
    peerAddress = String.valueOf(channel.remoteAddress());

    // A peer without TLS gets as far as the handshake, only to be told why it is refused.
    transport
        .getSecurity()
        .getBinaryServerContext()
        .ifPresent(context -> channel.pipeline().addLast(new OptionalSslHandler(context)));
    attachChannel(channel);
  }

  @Override
  public void send(Envelope envelope) {
    releaseCharge(envelope.requestId());
    enqueueEnvelope(envelope);
  }

  @Override
  public Role getRole() {
    return role;
  }

  @Override
  Connection getConnection() {
    return this;
  }

  @Override
  void onHandshakeFrame(ByteBuf frame) {
    Handshake.readPreamble(frame);
    role = authenticate(frame.toString(StandardCharsets.UTF_8));
    if (role != Role.NODE && !transport.getBudgets().descriptors().hasRoom(Purpose.CLIENT)) {
      throw new CoppiceException(
          ErrorCode.OVERLOADED,
          "the node has as many connections as its limit of open files allows");
    }
    writeVerdict(new OkReply());
    limitOutput(transport.getBudgets().getOutputBudget(role));
    open(role);
    transport.endHandshake(this);
  }

  private Role authenticate(String token) {
    TransportSecurity security = transport.getSecurity();
    if (!security.isPlaintext()) {
      SslHandler tls = getChannel().pipeline().get(SslHandler.class);
      if (tls == null) {
        throw new CoppiceException(
            ErrorCode.UNAUTHENTICATED,
            "the node requires TLS: provide the cluster's CA certificate and a token");
      }
      if (hasVerifiedCertificate(tls)) {
        return Role.NODE;
      }
    }
    return security
        .authenticate(token)
        .orElseThrow(
            () ->
                new CoppiceException(
                    ErrorCode.UNAUTHENTICATED, "the token is not valid for this cluster"));
  }

  private static boolean hasVerifiedCertificate(SslHandler tls) {
    try {
      return tls.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  @Override
  boolean acceptFrame(ByteBuf frame) {
    Class<?> type = transport.getCodec().peekMessageType(frame);
    boolean isRelayed = RelayedWrite.class.equals(type);
    if (!isRelayed && !WriteRequest.class.equals(type)) {
      return true;
    }
    long requestId = MessageCodec.peekRequestId(frame);
    int frameBytes = frame.readableBytes();
    WriteBudget writes = transport.getBudgets().writes();
    ErrorReply refusal = writes.chargeRequest(frameBytes, isRelayed);
    if (refusal == null) {
      addCharge(requestId, () -> writes.releaseRequest(frameBytes));
    } else {
      refuseRequest(requestId, refusal);
    }
    return refusal == null;
  }

  @Override
  void onEnvelope(Envelope envelope) {
    // Clients retry a first page, so exports slow down before a connection must be closed.
    if (envelope.message() instanceof ExportRequest export && export.cursorId() == 0) {
      OutputBudget.Account account = getOutputAccount();
      if (!account.hasAmpleRoom()) {
        refuseRequest(
            envelope.requestId(),
            new ErrorReply(
                ErrorCode.OVERLOADED, "the node's replies are read too slowly for another export"));
        return;
      }
      account.addBytes(EXPORT_PAGE_BYTES);
      addCharge(envelope.requestId(), () -> account.addBytes(-EXPORT_PAGE_BYTES));
    }
    transport.deliverEnvelope(this, envelope);
  }

  private void refuseRequest(long requestId, ErrorReply refusal) {
    if (requestId != 0) {
      enqueueEnvelope(new Envelope(requestId, true, 0, 0, refusal));
    }
  }

  private void addCharge(long requestId, Runnable release) {
    releaseCharge(requestId);
    Timer timer = loop.schedule(CHARGE_TIMEOUT_NANOS, () -> releaseCharge(requestId));
    charges.put(requestId, new Charge(release, timer));
  }

  private void releaseCharge(long requestId) {
    Charge charge = charges.remove(requestId);
    if (charge != null) {
      charge.timer().cancel();
      charge.release().run();
    }
  }

  @Override
  void onProgress() {
    var ping = new Envelope(Transport.PROGRESS_REQUEST_ID, false, 0, 0, new PingRequest());
    transport.notifyListener(listener -> listener.onRequestProgress(this, ping));
  }

  @Override
  void onViolation(ErrorReply error) {
    flushOutput();
    writeVerdict(error);
    closeAfterLinger(error.message());
  }

  /** Sends a reply with request id 0, which concerns the connection as a whole. */
  private void writeVerdict(Message verdict) {
    writeControlFrame(
        frame -> {
          if (!isOpen()) {
            Handshake.writePreamble(frame);
          }
          transport.getCodec().write(new Envelope(0, true, 0, 0, verdict), frame);
        });
  }

  @Override
  void onEnd(boolean wasOpen) {
    transport.endHandshake(this);
    if (wasOpen) {
      loop.defer(() -> transport.reportDisconnect(this, null));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (isOpenClient() && !isPaused) {
      transport.getInputPacer().recordRead(this);
    }
  }

  @Override
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    updateAutoRead();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  /** Also stops reading the requests of a client that does not read its replies. */
  private void updateAutoRead() {
    if (isOpenClient()) {
      getChannel().config().setAutoRead(!isPaused && getChannel().isWritable());
    }
  }

  private boolean isOpenClient() {
    return isOpen() && role != Role.NODE;
  }

  @Override
  public String toString() {
    return peerAddress;
  }
}
