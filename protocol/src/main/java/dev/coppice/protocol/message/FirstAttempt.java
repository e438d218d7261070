package dev.coppice.protocol.message;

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

  public FirstAttempt withPossibleEffect() {
    return new FirstAttempt(startMillis, recoveryVersion, /* mayHaveEffect= */ true);
  }
}
