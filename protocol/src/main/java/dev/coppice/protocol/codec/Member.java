package dev.coppice.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * A record component or the elements of a list. An {@link Added} one starts with its size as an
 * {@code i32}, and a nullable one with a presence byte.
 */
record Member(String name, ValueCodec codec, boolean isNullable, boolean isAdded) {
  void write(@Nullable Object value, Output output, int depth) {
    if (isAdded) {
      output.writeWithSize(() -> writeValue(value, output, depth));
    } else {
      writeValue(value, output, depth);
    }
  }

  private void writeValue(@Nullable Object value, Output output, int depth) {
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
    if (isAdded) {
      input.readInt();
    }
    return !isNullable || input.readBoolean() ? codec.read(input, depth) : null;
  }

  /** Reads component {@code index} of a record whose writer had {@code componentCount} of them. */
  @Nullable Object readComponent(int index, Input input, int depth, int componentCount) {
    return index < componentCount ? read(input, depth) : getDefault();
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
