package dev.coppice.client;

import dev.coppice.protocol.message.PipelinePosition;

/**
 * The party that waits for a write. The write never replaces another that started after the last
 * instant at which its caller is known to have waited. The methods run on the client's I/O thread.
 */
public interface WriteCaller {
  /** A caller that waits until the write's future completes. */
  WriteCaller WAITING =
      new WriteCaller() {
        @Override
        public long getNanosSinceWaiting() {
          return 0;
        }

        @Override
        public boolean isAbandoned() {
          return false;
        }
      };

  /** Returns the time since the caller was last known to wait, or 0 if it is waiting now. */
  long getNanosSinceWaiting();

  /** Returns whether nobody needs the result, so that no further attempt may start. */
  boolean isAbandoned();

  /** Returns whether the caller may have stopped waiting before its write reached this process. */
  default boolean mayHaveBeenDelayed() {
    return false;
  }

  /**
   * Returns whether {@link #getNanosSinceWaiting} can miss the end of the wait. A write without a
   * {@link WriteIdentity} then replaces no later one of the same client.
   */
  default boolean mayStopWaitingUndetected() {
    return false;
  }

  /**
   * Returns whether a large write may be sent as consecutive requests, each with its own timeout.
   * This method alone runs on the thread that starts the write.
   */
  default boolean allowsDivision() {
    return true;
  }

  /** Returns the write's position on a connection whose earlier writes it may replace. */
  default PipelinePosition getPipelinePosition() {
    return PipelinePosition.NONE;
  }

  /** Returns whether an id that has another vector is refused, with {@code INVALID_ARGUMENT}. */
  default boolean forbidsOverwrite() {
    return false;
  }
}
