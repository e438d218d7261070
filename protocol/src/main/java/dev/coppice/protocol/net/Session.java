package dev.coppice.protocol.net;

import dev.coppice.protocol.codec.MalformedDataException;
import dev.coppice.protocol.codec.UnsupportedMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.Fragment;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.GetPointsReply;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection, from its handshake to its end: what both ends have in common. */
abstract class Session extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
  private static final int MIN_OUTPUT_BYTES = 2048;
  private static final int MAX_INITIAL_OUTPUT_BYTES = 16 << 10;

  /** An incomplete frame has stalled if less than this arrives within the stall timeout. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  /** Closing at once, with unread input, would reset the connection and could discard the error. */
  private static final long LINGER_NANOS = Duration.ofMillis(500).toNanos();

  /** Far below the time after which a silent peer counts as unresponsive. */
  private static final long PROGRESS_REPORT_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Replies may exceed the limit of the send queue by this fraction of it. */
  private static final int OVERFLOW_DIVISOR = 8;

  private enum State {
    HANDSHAKING,
    OPEN,
    ENDED
  }

  final NettyTransport transport;
  final EventLoop loop;

  private final FrameDecoder decoder = new FrameDecoder(Handshake.MAX_FRAME_BYTES);
  private final Fragmenter fragmenter = new Fragmenter(this);
  private final Runnable flushTask = this::flushOutput;
  private final Timer handshakeTimer;
  private State state = State.HANDSHAKING;
  private @Nullable Channel channel;

  /** The frames of this turn or, during the handshake, all frames so far. */
  private @Nullable ByteBuf output;

  /** Holds the capacity of {@code output} and of the buffers that the socket has not taken. */
  private OutputBudget.@Nullable Account outputAccount;

  /** The part of {@code outputAccount} that belongs to {@code output}. */
  private int chargedOutputBytes;

  /** The capacity of the next {@code output}, which follows the previous one to avoid copies. */
  private int nextOutputBytes = MIN_OUTPUT_BYTES;

  /** The size of the replies that were encoded since the send queue was last below its limit. */
  private long overflowBytes;

  private @Nullable Timer stallTimer;
  private long progressBytes;

  /** When progress is reported next, or 0 if the last read ended with a complete frame. */
  private long nextProgressReportNanos;

  Session(NettyTransport transport) {
    this.transport = transport;
    loop = transport.getLoop();
    handshakeTimer =
        loop.schedule(
            transport.getLimits().handshakeTimeout().toNanos(),
            () -> close("the handshake timed out"));
    transport.addSession(this);
  }

  /** Returns the object that the listener sees. */
  abstract Connection getConnection();

  /**
   * Handles the peer's first frame: calls {@link #open} or {@link #close}, or throws a {@link
   * CoppiceException}.
   */
  abstract void onHandshakeFrame(ByteBuf frame);

  /** Ends the session because the peer has violated the protocol or a limit. */
  abstract void onViolation(ErrorReply error);

  /** Returns false if {@code frame} has been refused, and must not be decoded. */
  boolean acceptFrame(ByteBuf frame) {
    return true;
  }

  abstract void onEnvelope(Envelope envelope);

  /** Called periodically while further frames wait behind incomplete ones that are arriving. */
  abstract void onProgress();

  /** Called once, when the session ends. */
  abstract void onEnd(boolean wasOpen);

  /** Makes this the last handler of {@code newChannel}. */
  final void attachChannel(Channel newChannel) {
    channel = newChannel;
    Sockets.configure(newChannel);
    newChannel.pipeline().addLast(this);
  }

  final Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  final boolean isOpen() {
    return state == State.OPEN;
  }

  final boolean isEnded() {
    return state == State.ENDED;
  }

  final void open(Role peerRole) {
    state = State.OPEN;
    handshakeTimer.cancel();
    decoder.setLimits(
        transport.getLimits().maxFrameBytes(), transport.getBudgets().getFrameBudget(peerRole));
    loop.flushLater(flushTask);
  }

  /** Charges all further output to {@code budget}. */
  final void limitOutput(OutputBudget budget) {
    outputAccount = budget.openAccount(this::scheduleEviction);
  }

  final OutputBudget.Account getOutputAccount() {
    return Objects.requireNonNull(outputAccount);
  }

  private void scheduleEviction() {
    try {
      loop.execute(this::evictSession);
    } catch (RejectedExecutionException _) {
      LOGGER.debug("The event loop has closed the connection with {}", getConnection());
    }
  }

  private void evictSession() {
    LOGGER.warn(
        "Closing the connection with {}, which reads its replies too slowly", getConnection());
    endSession("it has the most unsent replies");
    // This bypasses TLS, which would keep the buffers while it tries to send them.
    ChannelHandlerContext first = getChannel().pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  /** Encodes {@code envelope} into the output of this turn. */
  final void enqueueEnvelope(Envelope envelope) {
    loop.checkOwnerThread();
    if (isEnded() || (outputAccount != null && outputAccount.isClosed())) {
      return;
    }
    int maxQueuedBytes = transport.getLimits().maxQueuedBytes();
    if (getQueuedBytes() < maxQueuedBytes) {
      overflowBytes = 0;
      encodeEnvelope(envelope);
    } else if (envelope.isReply() && overflowBytes < maxQueuedBytes / OVERFLOW_DIVISOR) {
      // The peer would wait for a dropped reply until its deadline.
      overflowBytes += encodeEnvelope(replaceReadResult(envelope));
    }
  }

  /** Replaces a result, which can be large, by the refusal after which its caller retries. */
  private static Envelope replaceReadResult(Envelope reply) {
    Message message =
        switch (reply.message()) {
          case SearchReply _, GetReply _, GetPointsReply _ -> new BusyReply(/* pauseMicros= */ 0);
          case ScrollReply _ ->
              new ErrorReply(ErrorCode.OVERLOADED, "the connection has too many unsent replies");
          default -> reply.message();
        };
    return new Envelope(
        reply.requestId(),
        /* isReply= */ true,
        reply.clusterId(),
        reply.load(),
        reply.historyIdOrMillis(),
        message);
  }

  /** Returns the length of the frame. */
  private int encodeEnvelope(Envelope envelope) {
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.directBuffer(nextOutputBytes);
      loop.flushLater(flushTask);
    }
    int start = output.writerIndex();
    output.writeIntLE(0);
    try {
      transport.getCodec().write(envelope, output);
    } catch (RuntimeException failure) {
      output.writerIndex(start);
      throw failure;
    }
    if (outputAccount != null && output.capacity() > chargedOutputBytes) {
      outputAccount.addBytes(output.capacity() - chargedOutputBytes);
      chargedOutputBytes = output.capacity();
    }
    int length = output.writerIndex() - start - FrameDecoder.LENGTH_BYTES;
    output.setIntLE(start, length);
    if (length > transport.getLimits().maxFrameBytes()) {
      boolean isQueued =
          envelope.message().allowsFragments()
              && fragmenter.trySend(output.slice(start + FrameDecoder.LENGTH_BYTES, length));
      output.writerIndex(start);
      if (!isQueued) {
        failOversized(envelope, length);
      }
    }
    return length;
  }

  private long getQueuedBytes() {
    return (output == null ? 0 : output.readableBytes())
        + (isOpen() ? getChannel().bytesBeforeWritable() : 0);
  }

  /** See {@link Connection#getUnsentBytes}. */
  public final long getUnsentBytes() {
    return getBacklogBytes() + fragmenter.getUnsentBytes();
  }

  /** Returns the size of the frames that the socket has not taken. */
  final long getBacklogBytes() {
    return (output == null ? 0 : output.readableBytes())
        + (isOpen() ? Sockets.getPendingBytes(getChannel()) : 0);
  }

  /** Fails only the request concerned; the peer would close the connection on such a frame. */
  private void failOversized(Envelope envelope, int length) {
    String message =
        "a %s has %d bytes; the limit is %d"
            .formatted(
                envelope.message().getClass().getSimpleName(),
                length,
                transport.getLimits().maxFrameBytes());
    LOGGER.error("Cannot send to {}: {}", getConnection(), message);
    Envelope reply = createReply(envelope, new ErrorReply(ErrorCode.TOO_LARGE, message));
    if (envelope.isReply()) {
      enqueueEnvelope(reply);
    } else if (envelope.requestId() != 0) {
      loop.schedule(0, () -> transport.deliverEnvelope(getConnection(), reply));
    }
  }

  final void flushOutput() {
    if (output != null && isOpen()) {
      ByteBuf frames = output;
      nextOutputBytes =
          Math.clamp(2L * frames.readableBytes(), MIN_OUTPUT_BYTES, MAX_INITIAL_OUTPUT_BYTES);
      output = null;
      if (outputAccount == null) {
        write(frames);
      } else {
        int chargedBytes = chargedOutputBytes;
        chargedOutputBytes = 0;
        writeCharged(frames, outputAccount, chargedBytes);
      }
    }
  }

  private void writeCharged(ByteBuf frames, OutputBudget.Account account, int chargedBytes) {
    var _ =
        getChannel()
            .writeAndFlush(frames)
            .addListener(
                write -> {
                  account.addBytes(-chargedBytes);
                  if (!write.isSuccess()) {
                    close(String.valueOf(write.cause()));
                  }
                });
  }

  /** Sends one frame at once, ahead of any queued envelopes. */
  final void writeControlFrame(Consumer<ByteBuf> writeBody) {
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer().writeIntLE(0);
    writeBody.accept(frame);
    write(frame.setIntLE(0, frame.readableBytes() - FrameDecoder.LENGTH_BYTES));
  }

  /** A failed write reaches {@link #exceptionCaught}. */
  private void write(ByteBuf frames) {
    var _ = getChannel().writeAndFlush(frames, getChannel().voidPromise());
  }

  /** Ends the session and closes the socket. */
  final void close(String reason) {
    endSession(reason);
    if (channel != null && channel.isRegistered()) {
      var _ = channel.close();
    }
  }

  /** Ends the session, and closes the socket once the peer has had time to read the last frame. */
  final void closeAfterLinger(String reason) {
    getChannel().config().setAutoRead(false);
    loop.schedule(LINGER_NANOS, () -> close(reason));
    endSession(reason);
  }

  private void endSession(String reason) {
    if (isEnded()) {
      return;
    }
    LOGGER.debug("The connection with {} has ended: {}", getConnection(), reason);
    boolean wasOpen = isOpen();
    state = State.ENDED;
    handshakeTimer.cancel();
    decoder.discardPartialFrame();
    fragmenter.close();
    if (output != null) {
      output.release();
      output = null;
    }
    if (outputAccount != null) {
      outputAccount.close();
    }
    transport.removeSession(this);
    onEnd(wasOpen);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    progressBytes += input.readableBytes();
    try {
      for (ByteBuf frame; !isEnded() && (frame = decoder.readFrame(input)) != null; ) {
        progressBytes = MIN_PROGRESS_BYTES;
        if (!isOpen()) {
          onHandshakeFrame(frame);
        } else if (acceptFrame(frame)) {
          dispatchEnvelope(transport.getCodec().read(frame));
        }
      }
    } catch (MalformedDataException violation) {
      onViolation(
          new ErrorReply(ErrorCode.INVALID_ARGUMENT, "malformed frame: " + violation.getMessage()));
    } catch (CoppiceException violation) {
      onViolation(violation.toReply());
    } finally {
      input.release();
    }
    if (stallTimer == null) {
      watchPartialFrame();
    }
    reportProgressIfDue();
  }

  private void reportProgressIfDue() {
    if (!isOpen() || !decoder.hasPartialFrame()) {
      nextProgressReportNanos = 0;
      return;
    }
    long nowNanos = loop.nanoTime();
    if (nowNanos >= nextProgressReportNanos) {
      if (nextProgressReportNanos != 0) {
        onProgress();
      }
      nextProgressReportNanos = nowNanos + PROGRESS_REPORT_INTERVAL_NANOS;
    }
  }

  /** A message of a later release fails its own request, and leaves the connection open. */
  private void dispatchEnvelope(Envelope envelope) {
    if (envelope.message() instanceof Fragment fragment && getConnection().getRole() == Role.NODE) {
      byte[] encodedEnvelope = fragmenter.addFragment(fragment);
      if (encodedEnvelope != null) {
        dispatchEnvelope(transport.getCodec().decode(encodedEnvelope));
      }
    } else if (!(envelope.message() instanceof UnsupportedMessage(String reason))) {
      onEnvelope(envelope);
    } else if (envelope.isReply()) {
      // An ErrorReply would claim that the request had no effect, so the call times out instead.
      LOGGER.warn("Ignoring a reply from {}: {}", getConnection(), reason);
    } else if (envelope.requestId() != 0) {
      enqueueEnvelope(createReply(envelope, new ErrorReply(ErrorCode.INVALID_ARGUMENT, reason)));
    }
  }

  private static Envelope createReply(Envelope envelope, Message reply) {
    return new Envelope(envelope.requestId(), true, 0, 0, reply);
  }

  private void watchPartialFrame() {
    progressBytes = 0;
    stallTimer =
        decoder.hasPartialFrame()
            ? loop.schedule(transport.getLimits().stallTimeout().toNanos(), this::checkProgress)
            : null;
  }

  private void checkProgress() {
    if (decoder.hasPartialFrame() && progressBytes < MIN_PROGRESS_BYTES) {
      onViolation(
          new ErrorReply(
              ErrorCode.DEADLINE_EXCEEDED,
              "only %d bytes of a frame arrived in %d ms"
                  .formatted(progressBytes, transport.getLimits().stallTimeout().toMillis())));
    }
    watchPartialFrame();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    close("the socket was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      loop.runGuarded(
          () -> {
            throw new IllegalStateException(
                "unexpected failure on the connection with " + getConnection(), cause);
          });
    }
  }
}
