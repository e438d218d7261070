package dev.coppice.protocol.codec;

import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/**
 * A record component or the elements of a list. An {@link Added} one starts with its size as an
 * {@code i32}, and a nullable one with a presence byte.
 */
record Member(String name, ValueCodec codec, boolean isNullable, boolean isAdded) {
  void write(@Nullable Object value, Output output, int depth) {
    int start = isAdded ? output.startSizedValue() : 0;
    writeValue(value, output, depth);
    if (isAdded) {
      output.endSizedValue(start);
    }
  }

  void write(boolean value, Output output, int depth) {
    writeSize(Byte.BYTES, output);
    output.writeBoolean(value);
  }

  void write(int value, Output output, int depth) {
    writeSize(Integer.BYTES, output);
    output.writeInt(value);
  }

  void write(long value, Output output, int depth) {
    writeSize(Long.BYTES, output);
    output.writeLong(value);
  }

  void write(double value, Output output, int depth) {
    writeSize(Double.BYTES, output);
    output.writeDouble(value);
  }

  private void writeSize(int byteCount, Output output) {
    if (isAdded) {
      output.writeInt(byteCount);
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

  boolean readBoolean(int index, Input input, int depth, int componentCount) {
    return startComponent(index, input, componentCount) && input.readBoolean();
  }

  int readInt(int index, Input input, int depth, int componentCount) {
    return startComponent(index, input, componentCount) ? input.readInt() : 0;
  }

  long readLong(int index, Input input, int depth, int componentCount) {
    return startComponent(index, input, componentCount) ? input.readLong() : 0;
  }

  double readDouble(int index, Input input, int depth, int componentCount) {
    return startComponent(index, input, componentCount) ? input.readDouble() : 0;
  }

  /** Skips the size of a component, or returns false if the writer lacked the component. */
  private boolean startComponent(int index, Input input, int componentCount) {
    if (isAdded && index < componentCount) {
      input.readInt();
    }
    return index < componentCount;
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
