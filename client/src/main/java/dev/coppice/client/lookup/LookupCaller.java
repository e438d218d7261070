package dev.coppice.client.lookup;

/** The party that waits for a lookup. The methods run on the client's I/O thread. */
public interface LookupCaller {
  LookupCaller WAITING = new LookupCaller() {};

  /** Returns whether nobody needs the result, so that no further request may start. */
  default boolean isAbandoned() {
    return false;
  }

  /** Receives the size of the points that the lookup holds. An exception fails the lookup. */
  default void reserveMemory(long byteCount) {}
}
