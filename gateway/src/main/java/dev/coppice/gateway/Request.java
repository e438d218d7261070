package dev.coppice.gateway;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.PipelinePosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An admitted request and its body, which is buffered off-heap. The body is charged to the memory
 * budget as it arrives, so a client that announces a large body holds only about what it has sent.
 */
final class Request {
  private static final int MIN_BLOCK_BYTES = 16 << 10;
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  private final Route route;
  private final String parameter;
  private final boolean isBinary;
  private final long maxBodyBytes;
  private final @Nullable String writeToken;
  private final MemoryReservation reservation;
  private final CompositeByteBuf body;
  private final AtomicBoolean isBodyReleased = new AtomicBoolean();
  private volatile boolean isCancelled;
  private volatile boolean mayUseLease;
  private volatile boolean isProxiedPut;
  private volatile boolean isDelayed;
  private volatile boolean isInputClosed;
  private volatile boolean isCloseUndetectable;
  private volatile long readNanos;
  private volatile PipelinePosition pipelinePosition = PipelinePosition.NONE;
  private volatile InputStalls.Times stallTimes = InputStalls.Times.NONE;

  Request(
      Route route,
      String parameter,
      HttpRequest head,
      ByteBufAllocator allocator,
      MemoryReservation reservation) {
    this.route = route;
    this.parameter = parameter;
    this.reservation = reservation;
    isBinary =
        AsciiString.contentEqualsIgnoreCase(HttpUtil.getMimeType(head), BinaryFormat.MEDIA_TYPE);
    maxBodyBytes = HttpUtil.getContentLength(head, Long.MAX_VALUE);
    writeToken = head.headers().get(WriteTokens.HEADER);
    body = allocator.compositeDirectBuffer(Integer.MAX_VALUE);
  }

  Route getRoute() {
    return route;
  }

  String getParameter() {
    return parameter;
  }

  /** Returns whether the request has a send time that rules out a hidden pause of the node. */
  boolean mayUseLease() {
    return mayUseLease;
  }

  void setMayUseLease(boolean mayUseLease) {
    this.mayUseLease = mayUseLease;
  }

  /** Returns whether a proxy may have sent an earlier copy, of which the caller knows nothing. */
  boolean isProxiedPut() {
    return isProxiedPut;
  }

  void setProxiedPut(boolean isProxiedPut) {
    this.isProxiedPut = isProxiedPut;
  }

  boolean isBinary() {
    return isBinary;
  }

  ByteBuf getBody() {
    return body;
  }

  /** See {@link MemoryReservation#growTo}. */
  void reserveMemory(long byteCount) {
    reservation.growTo(byteCount);
  }

  /**
   * Returns the response for a failure that precedes any effect. A write that fails with 429 must
   * list its refused ids, which an unread body does not reveal. So a write that lacks memory gets
   * the temporary form of 413, which has {@code Retry-After} (RFC 9110, 15.5.14).
   */
  Response createRefusal(Throwable failure) {
    if (CoppiceException.unwrapFailure(failure)
        instanceof MemoryReservation.ExhaustedException exhausted) {
      ErrorCode code = route.isWrite() ? ErrorCode.TOO_LARGE : ErrorCode.OVERLOADED;
      return Response.createError(ApiError.create(code, String.valueOf(exhausted.getMessage())))
          .withHeader(HttpHeaderNames.RETRY_AFTER, "1");
    }
    return Response.createError(ApiError.fromFailure(failure));
  }

  /** Returns whether the client has disconnected. */
  boolean isCancelled() {
    return isCancelled;
  }

  void cancel() {
    isCancelled = true;
  }

  /** Returns whether the client has closed its side of the connection, or the whole of it. */
  boolean isInputClosed() {
    return isInputClosed;
  }

  void markInputClosed() {
    isInputClosed = true;
  }

  @Nullable String getWriteToken() {
    return writeToken;
  }

  /** Returns the {@link System#nanoTime} at which the end of the request left the socket. */
  long getReadNanos() {
    return readNanos;
  }

  PipelinePosition getPipelinePosition() {
    return pipelinePosition;
  }

  void setPipelinePosition(PipelinePosition pipelinePosition) {
    this.pipelinePosition = pipelinePosition;
  }

  boolean isCloseUndetectable() {
    return isCloseUndetectable;
  }

  /** Records that unread input may hide the end of the input. */
  void markCloseUndetectable() {
    isCloseUndetectable = true;
  }

  InputStalls.Times getStallTimes() {
    return stallTimes;
  }

  void setStallTimes(InputStalls.Times stallTimes) {
    this.stallTimes = stallTimes;
  }

  void setReadNanos(long readNanos) {
    this.readNanos = readNanos;
  }

  /** Returns whether the request may have waited in a socket while the node was paused. */
  boolean isDelayed() {
    return isDelayed;
  }

  void setDelayed(boolean isDelayed) {
    this.isDelayed = isDelayed;
  }

  /** Copies {@code content} to the body. Throws like {@link #reserveMemory}. */
  void appendContent(ByteBuf content) {
    int missingBytes = content.readableBytes() - body.writableBytes();
    if (missingBytes > 0) {
      long blockBytes = Math.clamp(body.capacity(), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
      int addedBytes =
          (int) Math.max(missingBytes, Math.min(blockBytes, maxBodyBytes - body.capacity()));
      reservation.growTo((long) body.capacity() + addedBytes);
      // A composite buffer grows by one component and copies nothing.
      body.capacity(body.capacity() + addedBytes);
    }
    body.writeBytes(content);
  }

  /** Frees the body. The reservation remains, and covers the decoded form. */
  void releaseBody() {
    if (!isBodyReleased.getAndSet(true)) {
      body.release();
    }
  }

  void release() {
    releaseBody();
    reservation.release();
  }
}
