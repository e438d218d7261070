package dev.coppice.protocol.codec;

import dev.coppice.protocol.schema.Added;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Untrusted bytes. Every read is checked against what remains. */
final class Input {
  private final ByteBuffer bytes;
  private final boolean isMessage;
  private int remainingElementCount;

  /**
   * Views the readable bytes of {@code buffer}, without advancing it.
   *
   * @param maxElementCount the limit on the elements of all lists together
   * @param isMessage whether values of a later release may be skipped; stored ones may not, because
   *     a replica that ignored one would diverge from the others
   */
  Input(ByteBuf buffer, int maxElementCount, boolean isMessage) {
    this.isMessage = isMessage;
    ByteBuffer view = buffer.nioBuffer();
    bytes = (view.position() == 0 ? view : view.slice()).order(ByteOrder.LITTLE_ENDIAN);
    remainingElementCount = Math.min(maxElementCount, bytes.remaining());
  }

  boolean isMessage() {
    return isMessage;
  }

  int getPosition() {
    return bytes.position();
  }

  /** Returns the buffer, from which the caller must consume exactly {@code byteCount} bytes. */
  ByteBuffer requireBytes(long byteCount) {
    if (byteCount > bytes.remaining()) {
      throw createShortInputError(byteCount);
    }
    return bytes;
  }

  /** It is a method of its own so that the callers stay small enough to be inlined. */
  private MalformedDataException createShortInputError(long byteCount) {
    return new MalformedDataException(
        "expected %d bytes at offset=%d, but %d remain"
            .formatted(byteCount, bytes.position(), bytes.remaining()));
  }

  byte readByte() {
    return requireBytes(Byte.BYTES).get();
  }

  short readShort() {
    return requireBytes(Short.BYTES).getShort();
  }

  char readChar() {
    return requireBytes(Character.BYTES).getChar();
  }

  int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  int peekInt() {
    return requireBytes(Integer.BYTES).getInt(bytes.position());
  }

  long readLong() {
    return requireBytes(Long.BYTES).getLong();
  }

  float readFloat() {
    return requireBytes(Float.BYTES).getFloat();
  }

  double readDouble() {
    return requireBytes(Double.BYTES).getDouble();
  }

  boolean readBoolean() {
    return toBoolean(readByte());
  }

  static boolean toBoolean(byte value) {
    if (value != 0 && value != 1) {
      throw new MalformedDataException("boolean=%d is neither 0 nor 1".formatted(value));
    }
    return value == 1;
  }

  /** Reads what {@link Output#writeLength} wrote. */
  int readLength() {
    long length = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = readByte();
      length |= (long) (next & 0x7f) << shift;
      if (next >= 0 && length <= Integer.MAX_VALUE) {
        return (int) length;
      }
    }
    throw new MalformedDataException(
        "the length before offset=%d exceeds 31 bits".formatted(bytes.position()));
  }

  /** Reads the size of a list. Nested lists share one limit, which bounds their total memory. */
  int readElementCount() {
    int elementCount = readLength();
    requireBytes(elementCount);
    if (elementCount > remainingElementCount) {
      throw new MalformedDataException(
          "elementCount=%d exceeds the remaining limit of %d list elements"
              .formatted(elementCount, remainingElementCount));
    }
    remainingElementCount -= elementCount;
    return elementCount;
  }

  /**
   * Skips {@link Added} components. Stored ones must have their defaults, which encode as zeros.
   */
  void skipAddedComponents(int componentCount, String typeName) {
    for (int index = 0; index < componentCount; index++) {
      long byteCount = Integer.toUnsignedLong(readInt());
      int end = requireBytes(byteCount).position() + (int) byteCount;
      while (!isMessage && bytes.position() < end) {
        if (bytes.get() != 0) {
          throw new MalformedDataException(
              typeName + " has a value in a component that only a later release knows");
        }
      }
      bytes.position(end);
    }
  }

  void checkConsumed() {
    if (bytes.hasRemaining()) {
      throw new MalformedDataException(
          "%d bytes follow the end of the value".formatted(bytes.remaining()));
    }
  }
}
