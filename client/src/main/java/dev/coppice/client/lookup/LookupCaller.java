package dev.coppice.client.lookup;

import dev.coppice.protocol.cluster.CollectionRecord;

/** The party that waits for a lookup. The methods run on the client's I/O thread. */
public interface LookupCaller {
  LookupCaller WAITING = new LookupCaller() {};

  /** Returns whether nobody needs the result, so that no further request may start. */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Reserves the memory of the replies that will be in flight, before any request is sent. Returns
   * how many of {@code replyBytes} each may be, from 1 to {@code maxCount}. An exception fails the
   * lookup.
   */
  default int reserveReplies(long replyBytes, int maxCount) {
    return maxCount;
  }

  /** Receives the collection of each attempt of a get. The result is from the last one. */
  default void recordCollection(CollectionRecord collection) {}

  /** Receives the size of the points that the lookup holds. An exception fails the lookup. */
  default void reserveMemory(long byteCount) {}
}
