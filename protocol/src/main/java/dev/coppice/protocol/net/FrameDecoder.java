package dev.coppice.protocol.net;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames: a little-endian u32 length, then that many bytes.
 *
 * <p>A frame that arrives in one read is not copied. Any other is collected in a buffer that grows
 * with the bytes received, not with the length that the peer declares.
 */
final class FrameDecoder {
  static final int LENGTH_BYTES = Integer.BYTES;

  /** Each connection may buffer this much, so that large frames cannot starve small ones. */
  private static final int UNBUDGETED_BYTES = 64 << 10;

  private int maxFrameBytes;
  private MemoryBudget budget = new MemoryBudget(0);

  /** The start of an incomplete frame, with its length prefix. */
  private @Nullable ByteBuf partialFrame;

  FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Changes the limits. Call it between two frames. */
  void setLimits(int maxFrameBytes, MemoryBudget budget) {
    this.maxFrameBytes = maxFrameBytes;
    this.budget = budget;
  }

  boolean hasPartialFrame() {
    return partialFrame != null;
  }

  /**
   * Returns the next frame, valid as long as {@code input}, or consumes all of {@code input} and
   * returns null.
   *
   * @throws CoppiceException if the frame exceeds the size limit or the budget
   */
  @Nullable ByteBuf readFrame(ByteBuf input) {
    if (!input.isReadable()) {
      return null;
    }
    if (partialFrame == null) {
      if (input.readableBytes() >= LENGTH_BYTES
          && input.readableBytes() >= getPrefixedLength(input)) {
        return input.readSlice(input.readIntLE());
      }
      partialFrame = Unpooled.buffer(LENGTH_BYTES);
    }
    ByteBuf frame = partialFrame;
    if (!fillFrame(frame, input, LENGTH_BYTES)
        || !fillFrame(frame, input, getPrefixedLength(frame))) {
      return null;
    }
    discardPartialFrame();
    return frame.skipBytes(LENGTH_BYTES);
  }

  /** Returns the memory of an incomplete frame to the budget. */
  void discardPartialFrame() {
    if (partialFrame != null) {
      budget.release(getBudgetedBytes(partialFrame.capacity()));
      partialFrame = null;
    }
  }

  private int getPrefixedLength(ByteBuf buffer) {
    long length = buffer.getUnsignedIntLE(buffer.readerIndex());
    if (length > maxFrameBytes) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "a frame has %d bytes; the limit is %d".formatted(length, maxFrameBytes));
    }
    return LENGTH_BYTES + (int) length;
  }

  /**
   * Moves bytes from {@code input}, and returns whether {@code frame} has at least {@code size}.
   */
  private boolean fillFrame(ByteBuf frame, ByteBuf input, int size) {
    int byteCount = Math.clamp(size - frame.writerIndex(), 0, input.readableBytes());
    if (byteCount > frame.writableBytes()) {
      int capacity =
          Math.min(size, Math.max(UNBUDGETED_BYTES, 2 * (frame.writerIndex() + byteCount)));
      if (!budget.tryAcquire(getBudgetedBytes(capacity) - getBudgetedBytes(frame.capacity()))) {
        throw new CoppiceException(
            ErrorCode.OVERLOADED,
            "no memory for a frame of %d bytes: too many large frames are in transit"
                .formatted(size));
      }
      frame.capacity(capacity);
    }
    frame.writeBytes(input, byteCount);
    return frame.writerIndex() >= size;
  }

  private static int getBudgetedBytes(int capacity) {
    return Math.max(0, capacity - UNBUDGETED_BYTES);
  }
}
