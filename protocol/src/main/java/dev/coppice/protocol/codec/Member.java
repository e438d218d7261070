package dev.coppice.protocol.codec;

import org.jspecify.annotations.Nullable;

/** A record component or the elements of a list. A nullable one starts with a presence byte. */
record Member(String name, ValueCodec codec, boolean isNullable) {
  void write(@Nullable Object value, Output output, int depth) {
    if (isNullable) {
      output.writeBoolean(value != null);
    }
    if (value != null) {
      codec.write(value, output, depth);
    } else if (!isNullable) {
      throw new IllegalArgumentException(name + " is null, but is not declared @Nullable");
    }
  }

  @Nullable Object read(Input input, int depth) {
    return !isNullable || input.readBoolean() ? codec.read(input, depth) : null;
  }

  /** Returns the value to use when the writer's version of the record ended before this member. */
  @Nullable Object getDefault() {
    if (isNullable) {
      return null;
    }
    Object value = codec.getDefault();
    if (value == null) {
      throw new MalformedDataException(name + " is missing and has no default");
    }
    return value;
  }
}
