package dev.coppice.bench.oracle;

import org.jspecify.annotations.Nullable;

/**
 * One upsert or delete as its sender observed it.
 *
 * @param vector null for a delete
 * @param startNanos a time at or before the write was sent
 * @param endNanos an acknowledged write that starts after this time supersedes this write. It is
 *     the end of the call. A write with an unknown outcome may become visible later.
 */
public record Write(
    long id, float @Nullable [] vector, long startNanos, long endNanos, Outcome outcome) {
  /** What the sender knows about the effect of a write. */
  public enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN
  }

  /** Returns the state of {@code id} before every other write. */
  public static Write createInitialState(long id, float @Nullable [] vector) {
    return new Write(id, vector, Long.MIN_VALUE, Long.MIN_VALUE, Outcome.ACKNOWLEDGED);
  }
}
