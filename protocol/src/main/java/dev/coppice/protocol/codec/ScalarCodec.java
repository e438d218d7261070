package dev.coppice.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** Primitives at their full width, little-endian, and strings as UTF-8 byte arrays. */
enum ScalarCodec implements ValueCodec {
  BOOLEAN(false),
  BYTE((byte) 0),
  SHORT((short) 0),
  CHAR((char) 0),
  INT(0),
  LONG(0L),
  FLOAT(0f),
  DOUBLE(0d),
  STRING("");

  @SuppressWarnings("ImmutableEnumChecker") // Boxed primitives and strings are immutable.
  private final Object defaultValue;

  ScalarCodec(Object defaultValue) {
    this.defaultValue = defaultValue;
  }

  @Override
  public void write(Object value, ByteBuf output, int depth) {
    switch (this) {
      case BOOLEAN -> output.writeBoolean((Boolean) value);
      case BYTE -> output.writeByte((Byte) value);
      case SHORT -> output.writeShortLE((Short) value);
      case CHAR -> output.writeShortLE((Character) value);
      case INT -> output.writeIntLE((Integer) value);
      case LONG -> output.writeLongLE((Long) value);
      case FLOAT -> output.writeFloatLE((Float) value);
      case DOUBLE -> output.writeDoubleLE((Double) value);
      case STRING ->
          ArrayCodec.BYTES.write(((String) value).getBytes(StandardCharsets.UTF_8), output, depth);
    }
  }

  @Override
  public Object read(Input input, int depth) {
    return switch (this) {
      case BOOLEAN -> input.readBoolean();
      case BYTE -> input.require(Byte.BYTES).get();
      case SHORT -> input.require(Short.BYTES).getShort();
      case CHAR -> input.require(Character.BYTES).getChar();
      case INT -> input.require(Integer.BYTES).getInt();
      case LONG -> input.require(Long.BYTES).getLong();
      case FLOAT -> input.require(Float.BYTES).getFloat();
      case DOUBLE -> input.require(Double.BYTES).getDouble();
      case STRING ->
          new String((byte[]) ArrayCodec.BYTES.read(input, depth), StandardCharsets.UTF_8);
    };
  }

  @Override
  public Object getDefault() {
    return defaultValue;
  }
}
