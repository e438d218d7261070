package dev.coppice.client.write;

import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.WriteToken;
import org.jspecify.annotations.Nullable;

/** What all attempts of one request to one ID shard have in common. */
public final class ShardAttempts {
  final int shardIndex;
  private @Nullable FirstAttempt firstAttempt;
  private boolean mayHaveEffect;
  private boolean isFenced;

  public ShardAttempts(int shardIndex) {
    this.shardIndex = shardIndex;
  }

  /** Records that an attempt is unanswered, or has not refused all its rows. */
  void recordPossibleEffect() {
    mayHaveEffect = true;
  }

  /** Records that the shard has refused the request at a fence, which no attempt outlasts. */
  void recordFence() {
    isFenced = true;
  }

  /**
   * Returns whether the request may be repeated on another route. If it has succeeded without an
   * effect, then later writes of the same client have replaced all its rows.
   */
  public boolean allowsNewRoute(ShardWrite.Result result) {
    return isFenced || (result.error() == null && !mayHaveEffect);
  }

  /** Returns the date for an attempt that is sent now with {@code token}. */
  FirstAttempt getFirstAttempt(ShardWrite.Context context, WriteToken token) {
    FirstAttempt ofCaller = context.caller().getFirstAttempt();
    if (ofCaller != null) {
      return ofCaller;
    }
    if (firstAttempt == null || !mayHaveEffect) {
      firstAttempt =
          new FirstAttempt(
              Math.max(1, context.scheduler().currentTimeMillis()),
              Math.max(token.recoveryVersion(), context.groupCaller().getRecoveryVersion()),
              /* mayHaveEffect= */ false);
    }
    return mayHaveEffect ? firstAttempt.withPossibleEffect() : firstAttempt;
  }
}
