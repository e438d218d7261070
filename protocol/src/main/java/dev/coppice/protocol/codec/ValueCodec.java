package dev.coppice.protocol.codec;

import org.jspecify.annotations.Nullable;

/** The encoding of one type. Every encoded value takes at least one byte. */
interface ValueCodec {
  /** The limit on nested records, which keeps a recursive type from overflowing the stack. */
  int MAX_DEPTH = 200;

  /** Appends {@code value}, which is enclosed by {@code depth} records. */
  void write(Object value, Output output, int depth);

  Object read(Input input, int depth);

  /** Consumes the next value if it is a record of a later release, and returns whether it was. */
  default boolean skipUnknownValue(Input input) {
    return false;
  }

  /** Returns the value of a component that the writer did not have, or null if there is none. */
  default @Nullable Object getDefault() {
    return null;
  }
}
