package dev.coppice.index;

import java.util.function.Supplier;

/** A pure, thread-safe test of a row. It keeps no argument. */
public interface RowPredicate {
  /** {@code payload} reads the payload, which a test of the vector alone avoids. */
  boolean test(float[] vector, Supplier<byte[]> payload);
}
