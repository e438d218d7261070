package dev.coppice.gateway.message;

import static java.util.Objects.requireNonNull;

import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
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
public final class Request {
  public static final String COLLECTION_ID_HEADER = "Coppice-Collection-Id";

  private static final String REQUIRE_TOKEN_HEADER = "Coppice-Require-Token";
  private static final int MIN_BLOCK_BYTES = 16 << 10;
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  private final Route route;
  private final RequestTarget target;
  private final boolean isBinary;
  private final boolean isTokenRequired;
  private final String acceptHeader;
  private final long maxBodyBytes;
  private final @Nullable String headerToken;
  private final @Nullable String collectionId;
  private final @Nullable WriteRedirect redirect;
  private final MemoryReservation reservation;
  private final CompositeByteBuf body;
  private final AtomicBoolean isBodyReleased = new AtomicBoolean();
  private volatile boolean isCancelled;
  private volatile boolean isInputClosed;

  /** {@code target} must have a route. */
  public Request(
      RequestTarget target,
      HttpRequest head,
      ByteBufAllocator allocator,
      MemoryReservation reservation) {
    route = requireNonNull(target.route());
    this.target = target;
    this.reservation = reservation;
    isBinary =
        AsciiString.contentEqualsIgnoreCase(HttpUtil.getMimeType(head), BinaryFormat.MEDIA_TYPE);
    isTokenRequired = head.headers().contains(REQUIRE_TOKEN_HEADER, "true", /* ignoreCase= */ true);
    acceptHeader = head.headers().get(HttpHeaderNames.ACCEPT, "");
    maxBodyBytes = HttpUtil.getContentLength(head, Long.MAX_VALUE);
    headerToken = head.headers().get(WriteTokens.HEADER);
    collectionId = head.headers().get(COLLECTION_ID_HEADER);
    redirect = headerToken == null || route.isCatalogChange() ? target.redirect() : null;
    body = allocator.compositeDirectBuffer(Integer.MAX_VALUE);
  }

  public Route getRoute() {
    return route;
  }

  public String getParameter() {
    return target.parameter();
  }

  public String getPath() {
    return target.path();
  }

  public String getCollectionName() {
    return target.collectionName();
  }

  /** Returns the id of the only collection that a write may reach, if the caller has sent one. */
  public @Nullable String getCollectionId() {
    return collectionId;
  }

  /** Returns whether even the first change of a name must be redirected before its effect. */
  public boolean isTokenRequired() {
    return isTokenRequired;
  }

  public boolean isBinary() {
    return isBinary;
  }

  public String getAcceptHeader() {
    return acceptHeader;
  }

  public ByteBuf getBody() {
    return body;
  }

  /** See {@link MemoryReservation#growTo}. */
  public void reserveMemory(long byteCount) {
    reservation.growTo(byteCount);
  }

  /**
   * For memory that only makes the request faster; see {@link MemoryReservation#tryGrowFromSpare}.
   */
  public boolean tryReserveSpareMemory(long byteCount) {
    return reservation.tryGrowFromSpare(byteCount);
  }

  /** See {@link MemoryReservation#tryGrowTo}. */
  public boolean tryReserveMemory(long byteCount, long headroomBytes) {
    return reservation.tryGrowTo(byteCount, headroomBytes);
  }

  public long getReservedBytes() {
    return reservation.getReservedBytes();
  }

  /** Releases the reserved memory beyond {@code byteCount}. */
  public void releaseExcessMemory(long byteCount) {
    reservation.shrinkTo(byteCount);
  }

  /**
   * Returns the response for a failure that precedes any effect. A write that fails with 429 must
   * list its refused ids, which an unread body does not reveal. So a write that lacks memory gets
   * the temporary form of 413, which has {@code Retry-After} (RFC 9110, 15.5.14).
   */
  public Response createRefusal(Throwable failure) {
    if (CoppiceException.unwrapFailure(failure)
        instanceof MemoryReservation.ExhaustedException exhausted) {
      ErrorCode code = route.isWrite() ? ErrorCode.TOO_LARGE : ErrorCode.OVERLOADED;
      return Response.createError(ApiError.create(code, String.valueOf(exhausted.getMessage())))
          .withHeader(HttpHeaderNames.RETRY_AFTER, "1");
    }
    return Response.createError(ApiError.fromFailure(failure));
  }

  /** Returns whether the client has disconnected. */
  public boolean isCancelled() {
    return isCancelled;
  }

  /** Returns whether the client has disconnected, or has closed only its side of the connection. */
  public boolean hasInputEnded() {
    return isInputClosed || isCancelled;
  }

  public void recordInputClosed() {
    isInputClosed = true;
  }

  public void cancel() {
    isCancelled = true;
  }

  /** Returns the token of the header, or else that of the URL. */
  public @Nullable String getWriteToken() {
    return redirect == null ? headerToken : redirect.token();
  }

  /** Returns the redirect that has supplied the write token, if one has. */
  public @Nullable WriteRedirect getRedirect() {
    return redirect;
  }

  /** Copies {@code content} to the body. Throws like {@link #reserveMemory}. */
  public void appendContent(ByteBuf content) {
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
  public void releaseBody() {
    if (!isBodyReleased.getAndSet(true)) {
      body.release();
    }
  }

  public void release() {
    releaseBody();
    reservation.shrinkTo(0);
  }
}
