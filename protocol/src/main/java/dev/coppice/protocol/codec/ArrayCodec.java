package dev.coppice.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Primitive arrays: the length, then the little-endian elements, copied in bulk. */
enum ArrayCodec implements ValueCodec {
  BOOLEANS(boolean.class, 1),
  BYTES(byte.class, Byte.BYTES),
  SHORTS(short.class, Short.BYTES),
  CHARS(char.class, Character.BYTES),
  INTS(int.class, Integer.BYTES),
  LONGS(long.class, Long.BYTES),
  FLOATS(float.class, Float.BYTES),
  DOUBLES(double.class, Double.BYTES);

  /** Room for the scalars after a large array, so that they do not cause another reallocation. */
  private static final int SPARE_BYTES = 256;

  private final Class<?> elementType;
  private final int elementBytes;

  ArrayCodec(Class<?> elementType, int elementBytes) {
    this.elementType = elementType;
    this.elementBytes = elementBytes;
  }

  @Override
  public void write(Object value, ByteBuf output, int depth) {
    int length = Array.getLength(value);
    Lengths.write(length, output);
    if (length == 0) {
      return;
    }
    int byteCount = Math.multiplyExact(length, elementBytes);
    reserve(output, byteCount);
    ByteBuffer target =
        output.nioBuffer(output.writerIndex(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
    switch (this) {
      case BOOLEANS -> {
        for (boolean element : (boolean[]) value) {
          target.put((byte) (element ? 1 : 0));
        }
      }
      case BYTES -> target.put((byte[]) value);
      case SHORTS -> target.asShortBuffer().put((short[]) value);
      case CHARS -> target.asCharBuffer().put((char[]) value);
      case INTS -> target.asIntBuffer().put((int[]) value);
      case LONGS -> target.asLongBuffer().put((long[]) value);
      case FLOATS -> target.asFloatBuffer().put((float[]) value);
      case DOUBLES -> target.asDoubleBuffer().put((double[]) value);
    }
    output.writerIndex(output.writerIndex() + byteCount);
  }

  /** Doubles the capacity: above 4 MiB Netty grows it linearly, which takes quadratic time. */
  private static void reserve(ByteBuf output, int byteCount) {
    if (output.maxFastWritableBytes() < byteCount) {
      long capacity =
          Math.max((long) output.writerIndex() + byteCount + SPARE_BYTES, 2L * output.capacity());
      output.capacity((int) Math.min(capacity, output.maxCapacity()));
    }
    output.ensureWritable(byteCount);
  }

  @Override
  public Object read(Input input, int depth) {
    int length = input.readLength();
    ByteBuffer source = input.readSlice((long) length * elementBytes);
    Object value = createArray(length);
    switch (this) {
      case BOOLEANS -> {
        for (int index = 0; index < length; index++) {
          ((boolean[]) value)[index] = Input.toBoolean(source.get());
        }
      }
      case BYTES -> source.get((byte[]) value);
      case SHORTS -> source.asShortBuffer().get((short[]) value);
      case CHARS -> source.asCharBuffer().get((char[]) value);
      case INTS -> source.asIntBuffer().get((int[]) value);
      case LONGS -> source.asLongBuffer().get((long[]) value);
      case FLOATS -> source.asFloatBuffer().get((float[]) value);
      case DOUBLES -> source.asDoubleBuffer().get((double[]) value);
    }
    return value;
  }

  private Object createArray(int length) {
    return Array.newInstance(elementType, length);
  }

  @Override
  public Object getDefault() {
    return createArray(0);
  }
}
