package dev.coppice.client.write;

import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.WriteToken;
import org.jspecify.annotations.Nullable;

/** What all attempts of one request to one ID shard have in common. */
public final class ShardAttempts {
  final int shardIndex;
  private @Nullable FirstAttempt firstAttempt;
  private boolean mayHaveEffect;

  public ShardAttempts(int shardIndex) {
    this.shardIndex = shardIndex;
  }

  /** Records that an attempt is unanswered, or has not refused all its rows. */
  void recordPossibleEffect() {
    mayHaveEffect = true;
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
