package dev.coppice.protocol.runtime;

import java.util.Arrays;

/** Safety checks that stay on in production: a node stops rather than continue in a bad state. */
public final class Invariants {
  private Invariants() {}

  public static void checkState(boolean condition, String description, Object... values) {
    if (!condition) {
      throw new IllegalStateException(description + ": " + Arrays.deepToString(values));
    }
  }
}
