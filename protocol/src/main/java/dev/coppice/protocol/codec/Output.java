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

  /** An index of {@link #target} minus the position of that byte in {@link #view}. */
  private int viewOffset;

  /** The writer index of {@code target} covers the values only after {@link #finish}. */
  Output(ByteBuf target) {
    this.target = target;
    view = openView();
  }

  private ByteBuffer openView() {
    ByteBuffer freeSpace = target.nioBuffer(target.writerIndex(), target.writableBytes());
    viewOffset = target.writerIndex() - freeSpace.position();
    return freeSpace.order(ByteOrder.LITTLE_ENDIAN);
  }

  void finish() {
    target.writerIndex(viewOffset + view.position());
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
    view = openView();
  }

  /** Leaves room for the size of the next value, and returns the argument of its end. */
  int startSizedValue() {
    writeInt(0);
    return viewOffset + view.position();
  }

  void endSizedValue(int start) {
    int size = viewOffset + view.position() - start;
    if (start - Integer.BYTES >= target.writerIndex()) {
      view.putInt(start - Integer.BYTES - viewOffset, size);
    } else {
      target.setIntLE(start - Integer.BYTES, size);
    }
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
