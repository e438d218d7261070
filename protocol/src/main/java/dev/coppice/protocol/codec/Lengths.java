package dev.coppice.protocol.codec;

import io.netty.buffer.ByteBuf;

/**
 * Lengths are unsigned LEB128: seven bits per byte, lowest first, the top bit set if more follow.
 */
final class Lengths {
  private Lengths() {}

  static void write(int length, ByteBuf output) {
    int remainder = length;
    while (remainder >= 0x80) {
      output.writeByte(remainder | 0x80);
      remainder >>>= 7;
    }
    output.writeByte(remainder);
  }
}
