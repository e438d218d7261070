package dev.coppice.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Appends little-endian values to a buffer. It writes through one view of the buffer's free space,
 * which is cheaper than a checked {@link ByteBuf} call per value.
 */
final class Output {
  /** Room for the scalars after a large array, so that they do not cause another reallocation. */
  private static final int HEADROOM_BYTES = 256;

  private final ByteBuf target;
  private ByteBuffer view;

  /** The writer index of {@code target} covers the values only after {@link #finish}. */
  Output(ByteBuf target) {
    this.target = target;
    view = createView(target);
  }

  private static ByteBuffer createView(ByteBuf buffer) {
    return buffer
        .nioBuffer(buffer.writerIndex(), buffer.writableBytes())
        .slice()
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  void finish() {
    target.writerIndex(target.writerIndex() + view.position());
  }

  /** Returns a view with room for {@code byteCount} bytes at its position. */
  ByteBuffer reserveBytes(int byteCount) {
    if (view.remaining() < byteCount) {
      growBuffer(byteCount);
    }
    return view;
  }

  /** Doubles the capacity: above 4 MiB Netty grows it linearly, which takes quadratic time. */
  private void growBuffer(int byteCount) {
    finish();
    long capacity =
        Math.max((long) target.writerIndex() + byteCount + HEADROOM_BYTES, 2L * target.capacity());
    target.capacity((int) Math.min(capacity, target.maxCapacity()));
    target.ensureWritable(byteCount);
    view = createView(target);
  }

  /** Writes the size of what {@code writeValue} appends, and then that. */
  void writeWithSize(Runnable writeValue) {
    writeInt(0);
    int start = target.writerIndex() + view.position();
    writeValue.run();
    target.setIntLE(start - Integer.BYTES, target.writerIndex() + view.position() - start);
  }

  /** Writes unsigned LEB128: seven bits per byte, lowest first, the top bit set if more follow. */
  void writeLength(int length) {
    int remainder = length;
    while (remainder >= 0x80) {
      writeByte((byte) (remainder | 0x80));
      remainder >>>= 7;
    }
    writeByte((byte) remainder);
  }

  void writeBoolean(boolean value) {
    writeByte((byte) (value ? 1 : 0));
  }

  void writeByte(byte value) {
    reserveBytes(Byte.BYTES).put(value);
  }

  void writeShort(short value) {
    reserveBytes(Short.BYTES).putShort(value);
  }

  void writeChar(char value) {
    reserveBytes(Character.BYTES).putChar(value);
  }

  void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  void writeFloat(float value) {
    reserveBytes(Float.BYTES).putFloat(value);
  }

  void writeDouble(double value) {
    reserveBytes(Double.BYTES).putDouble(value);
  }
}
