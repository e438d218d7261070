package dev.coppice.protocol.codec;

/** Enums: the tag of the constant's name. */
final class EnumCodec implements ValueCodec {
  private final TagTable<Object> constants;

  EnumCodec(Class<?> type) {
    constants = new TagTable<>(type.getSimpleName());
    for (Object constant : type.getEnumConstants()) {
      constants.add(((Enum<?>) constant).name(), constant);
    }
  }

  @Override
  public void write(Object value, Output output, int depth) {
    output.writeInt(TagTable.computeTag(((Enum<?>) value).name()));
  }

  @Override
  public Object read(Input input, int depth) {
    return constants.read(input);
  }
}
