package dev.coppice.protocol.message;

import java.util.concurrent.TimeUnit;

/**
 * Dates the first attempt of a write, and is the same in all its retries. An ID shard knows the
 * latest date among the requests that it has forgotten, and so whether a retry can be one of them.
 * It compares dates only with each other, so a wrong clock cannot make a write apply twice.
 *
 * @param startMillis the time on any clock, or 0 if the sender has given none
 * @param recoveryVersion a version that the cluster's recovery record had reached by then
 * @param mayHaveEffect an earlier attempt may have been accepted, under another token
 */
public record FirstAttempt(long startMillis, long recoveryVersion, boolean mayHaveEffect) {
  public static final FirstAttempt UNDATED = new FirstAttempt(0, 0, /* mayHaveEffect= */ false);

  /**
   * How long a retry without a date is recognized. Far longer than the longest request timeout, so
   * that a forgotten request is no longer retried.
   */
  public static final long SESSION_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(30);

  /** Starts the id of a client whose retries all have the date of their first attempt. */
  public static final String DATING_CLIENT_PREFIX = "dated-";

  /** Returns whether a request of the client without {@link #mayHaveEffect} is a new one. */
  public static boolean isDatingClient(String clientId) {
    return clientId.startsWith(DATING_CLIENT_PREFIX);
  }

  public FirstAttempt withPossibleEffect() {
    return new FirstAttempt(startMillis, recoveryVersion, /* mayHaveEffect= */ true);
  }
}
