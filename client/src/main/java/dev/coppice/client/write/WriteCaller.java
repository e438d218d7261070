package dev.coppice.client.write;

import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.WriteToken;
import org.jspecify.annotations.Nullable;

/**
 * The party that waits for a write. The write never replaces another that started after the last
 * instant at which its caller is known to have waited. The methods run on the client's I/O thread,
 * and their defaults describe a caller that waits until the write's future completes.
 */
public interface WriteCaller {
  WriteCaller WAITING = new WriteCaller() {};

  /**
   * Returns null if the caller is waiting now. Otherwise it returns a token of the ID shard that
   * was issued while the caller still waited, or {@link WriteToken#NONE}.
   */
  default @Nullable WriteToken getFinalToken(int shardIndex) {
    return null;
  }

  /** Returns null unless the caller repeats the write itself, and so has to date it. */
  default @Nullable FirstAttempt getFirstAttempt() {
    return null;
  }

  /**
   * Returns whether the caller's client id may start with {@link
   * FirstAttempt#DATING_CLIENT_PREFIX}. A retry without the date of its first attempt can then
   * apply twice.
   */
  default boolean allowsDatingPrefix() {
    return getFirstAttempt() != null;
  }

  /** Returns null unless the caller's tokens are valid for only one collection. Thread-safe. */
  default @Nullable WriteTarget getTarget() {
    return null;
  }

  /** Receives the token of each reply to the write. */
  default void recordToken(int shardIndex, WriteToken token) {}

  /** Returns whether nobody needs the result, so that no further attempt may start. */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Runs {@code listener} in a later task, once the caller is known to wait. Returns false if that
   * cannot happen.
   */
  default boolean addWaitListener(Runnable listener) {
    return false;
  }

  /** Returns whether the caller has no other way to get the result than a wait that is known. */
  default boolean isExpectedToWait() {
    return false;
  }

  /**
   * Returns whether the caller's wait is not always known. The client then orders the write among
   * its own by their starts, and not by its token.
   */
  default boolean mayStopWaitingUndetected() {
    return false;
  }

  /**
   * Returns whether a large write may be sent as consecutive requests, each with its own timeout.
   * This method runs on the thread that starts the write.
   */
  default boolean allowsDivision() {
    return true;
  }

  /**
   * Returns whether the payloads are normalized, and have been checked against the declared fields.
   * This method runs on the thread that starts the write.
   */
  default boolean hasCheckedPayloads() {
    return false;
  }

  /** Returns a number that a caller without an identity repeats with a stale write, or 0. */
  default long getTurnKey() {
    return 0;
  }

  /** Returns whether an id that has another vector is refused, with {@code INVALID_ARGUMENT}. */
  default boolean forbidsOverwrite() {
    return false;
  }
}
