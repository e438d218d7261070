package dev.coppice.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Reports each read of a socket to {@link InputStalls}. It precedes the TLS handler, which passes
 * on no part of an incomplete record.
 */
final class SocketInputObserver extends ChannelInboundHandlerAdapter {
  /** The last two bytes are the length of the payload (RFC 8446, 5.1). */
  private static final int TLS_HEADER_BYTES = 5;

  private final InputStalls stalls;
  private final boolean usesTls;
  private int headerByteCount;
  private int remainingPayloadBytes;

  SocketInputObserver(InputStalls stalls, boolean usesTls) {
    this.stalls = stalls;
    this.usesTls = usesTls;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    stalls.recordRead(System.nanoTime());
    boolean hasRecordEnd = usesTls && scanTlsRecords((ByteBuf) bytes);
    stalls.setHasPartialTlsRecord(headerByteCount > 0);
    context.fireChannelRead(bytes);
    if (hasRecordEnd) {
      stalls.finishTlsRecord();
    }
  }

  /** Returns whether a record ends in {@code bytes}. */
  private boolean scanTlsRecords(ByteBuf bytes) {
    boolean hasRecordEnd = false;
    int index = bytes.readerIndex();
    while (index < bytes.writerIndex()) {
      if (headerByteCount < TLS_HEADER_BYTES) {
        remainingPayloadBytes =
            ((remainingPayloadBytes << 8) | bytes.getUnsignedByte(index)) & 0xffff;
        headerByteCount++;
        index++;
      } else {
        int byteCount = Math.min(remainingPayloadBytes, bytes.writerIndex() - index);
        remainingPayloadBytes -= byteCount;
        index += byteCount;
      }
      if (headerByteCount == TLS_HEADER_BYTES && remainingPayloadBytes == 0) {
        headerByteCount = 0;
        hasRecordEnd = true;
      }
    }
    return hasRecordEnd;
  }
}
