package dev.coppice.protocol.codec;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;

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

  @SuppressWarnings("ImmutableEnumChecker") // It has no element to change.
  private final Object emptyArray;

  private final int elementBytes;

  ArrayCodec(Class<?> elementType, int elementBytes) {
    emptyArray = Array.newInstance(elementType, 0);
    this.elementBytes = elementBytes;
  }

  @Override
  public void write(Object value, Output output, int depth) {
    int length = Array.getLength(value);
    output.writeLength(length);
    if (length == 0) {
      return;
    }
    int byteCount = Math.multiplyExact(length, elementBytes);
    ByteBuffer target = output.reserveBytes(byteCount);
    int end = target.position() + byteCount;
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
    target.position(end);
  }

  @Override
  public Object read(Input input, int depth) {
    int length = input.readLength();
    if (length == 0) {
      return emptyArray;
    }
    ByteBuffer source = input.requireBytes((long) length * elementBytes);
    int end = source.position() + length * elementBytes;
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
    source.position(end);
    return value;
  }

  private Object createArray(int length) {
    return switch (this) {
      case BOOLEANS -> new boolean[length];
      case BYTES -> new byte[length];
      case SHORTS -> new short[length];
      case CHARS -> new char[length];
      case INTS -> new int[length];
      case LONGS -> new long[length];
      case FLOATS -> new float[length];
      case DOUBLES -> new double[length];
    };
  }

  @Override
  public Object getDefault() {
    return emptyArray;
  }
}
