package dev.coppice.server.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The first 12 bytes of a file, the same in every version. Their own checksum tells an unknown
 * version from a damaged version field.
 *
 * <pre>
 * u32 magic | u32 version | u32 CRC32C of both
 * </pre>
 */
record FileHeader(int magic, int version) {
  private static final int FIRST_VERSION = 1;

  static final int BYTES = 12;

  /** Returns a little-endian buffer that holds the header and has room for {@code bodyBytes}. */
  ByteBuffer allocate(int bodyBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES + bodyBytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(magic).putInt(version);
    return putChecksum(buffer);
  }

  /**
   * Returns whether {@code bytes} starts with this header, or that of an earlier version.
   *
   * @throws UnsupportedFormatException if it starts with an intact header of an unknown version
   */
  boolean matches(String name, byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (bytes.length < BYTES || buffer.getInt() != magic || !hasChecksum(bytes, BYTES)) {
      return false;
    }
    int actualVersion = buffer.getInt();
    if (actualVersion < FIRST_VERSION || actualVersion > version) {
      throw new UnsupportedFormatException(name, actualVersion, version);
    }
    return true;
  }

  /** Appends the checksum of everything before the position of {@code buffer}. */
  static ByteBuffer putChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(0, buffer.position()));
    return buffer.putInt((int) checksum.getValue());
  }

  /** Returns whether the first {@code length} bytes end with the checksum of those before it. */
  static boolean hasChecksum(byte[] bytes, int length) {
    int offset = length - Integer.BYTES;
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(offset)
        == computeChecksum(bytes, offset);
  }

  static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
