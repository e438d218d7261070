package dev.coppice.gateway.cluster;

import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.WriteToken;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The sender of an HTTP write. An open connection does not show that it still waits, because a
 * proxy can keep one open. So it counts as waiting only until its write token was issued.
 *
 * @param tokensByShard the shard tokens for which the request's token stands
 */
record HttpWriteCaller(
    TokenIssuer issuer,
    WriteTarget target,
    Map<Integer, WriteToken> tokensByShard,
    long turnKey,
    FirstAttempt firstAttempt,
    BooleanSupplier shouldStop)
    implements WriteCaller {
  @Override
  public WriteToken getFinalToken(int shardIndex) {
    return tokensByShard.getOrDefault(shardIndex, WriteToken.NONE);
  }

  @Override
  public FirstAttempt getFirstAttempt() {
    return firstAttempt;
  }

  @Override
  public void recordToken(int shardIndex, WriteToken token) {
    issuer.recordShardToken(shardIndex, token);
  }

  @Override
  public long getTurnKey() {
    return turnKey;
  }

  /** The sender expects a response within one timeout. */
  @Override
  public boolean allowsDivision() {
    return false;
  }

  @Override
  public boolean isAbandoned() {
    return shouldStop.getAsBoolean();
  }

  /** A worker has done that, whereas a write may start on the node's owner thread. */
  @Override
  public boolean hasCheckedPayloads() {
    return true;
  }

  @Override
  public WriteTarget getTarget() {
    return target;
  }
}
