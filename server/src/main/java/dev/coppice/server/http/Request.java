package dev.coppice.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;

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
  private final MemoryBudget.Reservation reservation;
  private final CompositeByteBuf body;
  private volatile boolean isCancelled;

  Request(
      Route route,
      String parameter,
      HttpRequest head,
      ByteBufAllocator allocator,
      MemoryBudget.Reservation reservation) {
    this.route = route;
    this.parameter = parameter;
    this.reservation = reservation;
    isBinary =
        AsciiString.contentEqualsIgnoreCase(HttpUtil.getMimeType(head), BinaryFormat.MEDIA_TYPE);
    maxBodyBytes = HttpUtil.getContentLength(head, Long.MAX_VALUE);
    body = allocator.compositeDirectBuffer(Integer.MAX_VALUE);
  }

  Route getRoute() {
    return route;
  }

  String getParameter() {
    return parameter;
  }

  boolean isBinary() {
    return isBinary;
  }

  ByteBuf getBody() {
    return body;
  }

  MemoryBudget.Reservation getReservation() {
    return reservation;
  }

  /** Returns whether the client has disconnected. */
  boolean isCancelled() {
    return isCancelled;
  }

  void cancel() {
    isCancelled = true;
  }

  /** Copies {@code content} to the body, or returns false if the memory budget lacks the space. */
  boolean tryAppend(ByteBuf content) {
    int missingBytes = content.readableBytes() - body.writableBytes();
    if (missingBytes > 0) {
      long blockBytes = Math.clamp(body.capacity(), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
      int addedBytes =
          (int) Math.max(missingBytes, Math.min(blockBytes, maxBodyBytes - body.capacity()));
      if (!reservation.tryGrow(addedBytes)) {
        return false;
      }
      // A composite buffer grows by one component and copies nothing.
      body.capacity(body.capacity() + addedBytes);
    }
    body.writeBytes(content);
    return true;
  }

  /** Frees the body. The reservation remains, because the decoded body is about as large. */
  void releaseBody() {
    if (body.refCnt() > 0) {
      body.release();
    }
  }

  void release() {
    releaseBody();
    reservation.release();
  }
}
