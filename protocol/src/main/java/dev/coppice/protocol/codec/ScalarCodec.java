package dev.coppice.protocol.codec;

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
  public void write(Object value, Output output, int depth) {
    switch (this) {
      case BOOLEAN -> output.writeBoolean((Boolean) value);
      case BYTE -> output.writeByte((Byte) value);
      case SHORT -> output.writeShort((Short) value);
      case CHAR -> output.writeChar((Character) value);
      case INT -> output.writeInt((Integer) value);
      case LONG -> output.writeLong((Long) value);
      case FLOAT -> output.writeFloat((Float) value);
      case DOUBLE -> output.writeDouble((Double) value);
      case STRING ->
          ArrayCodec.BYTES.write(((String) value).getBytes(StandardCharsets.UTF_8), output, depth);
    }
  }

  @Override
  public Object read(Input input, int depth) {
    return switch (this) {
      case BOOLEAN -> input.readBoolean();
      case BYTE -> input.readByte();
      case SHORT -> input.readShort();
      case CHAR -> input.readChar();
      case INT -> input.readInt();
      case LONG -> input.readLong();
      case FLOAT -> input.readFloat();
      case DOUBLE -> input.readDouble();
      case STRING ->
          new String((byte[]) ArrayCodec.BYTES.read(input, depth), StandardCharsets.UTF_8);
    };
  }

  @Override
  public Object getDefault() {
    return defaultValue;
  }
}
