package dev.coppice.protocol.net;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;

/**
 * The first frame in each direction. Its first eight bytes are the same in every protocol version.
 *
 * <pre>
 * client: u32 magic "CPPC" | u32 version | the token in UTF-8
 * server: u32 magic "CPPC" | u32 version | an envelope with an OkReply or an ErrorReply
 * </pre>
 */
final class Handshake {
  static final int MAGIC = 0x43505043;
  static final int VERSION = 4;

  /** The frame limit until the handshake has succeeded. */
  static final int MAX_FRAME_BYTES = 1024;

  private Handshake() {}

  static void writePreamble(ByteBuf frame) {
    frame.writeIntLE(MAGIC).writeIntLE(VERSION);
  }

  /**
   * Consumes the magic and the version, and throws a {@link CoppiceException} unless they match.
   */
  static void readPreamble(ByteBuf frame) {
    if (frame.readableBytes() < 2 * Integer.BYTES || frame.readIntLE() != MAGIC) {
      throw new CoppiceException(
          ErrorCode.INVALID_ARGUMENT, "the peer does not use the Coppice binary protocol");
    }
    int version = frame.readIntLE();
    if (version != VERSION) {
      throw new CoppiceException(
          ErrorCode.INVALID_ARGUMENT,
          "protocol version %d differs from the expected version %d; use the same release on both sides"
              .formatted(version, VERSION));
    }
  }
}
