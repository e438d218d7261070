package dev.coppice.client.write;

import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.WriteToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A caller that stops waiting once {@code result} is done, even if the write's attempts are not.
 */
public record BoundedCaller(WriteCaller caller, CompletableFuture<?> result)
    implements WriteCaller {
  @Override
  public @Nullable WriteToken getFinalToken(int shardIndex) {
    return caller.getFinalToken(shardIndex);
  }

  @Override
  public @Nullable FirstAttempt getFirstAttempt() {
    return caller.getFirstAttempt();
  }

  @Override
  public boolean allowsDatingPrefix() {
    return caller.allowsDatingPrefix();
  }

  @Override
  public void recordToken(int shardIndex, WriteToken token) {
    caller.recordToken(shardIndex, token);
  }

  @Override
  public boolean isAbandoned() {
    return result.isDone() || caller.isAbandoned();
  }

  @Override
  public boolean mayStopWaitingUndetected() {
    return caller.mayStopWaitingUndetected();
  }

  @Override
  public boolean allowsDivision() {
    return caller.allowsDivision();
  }

  @Override
  public long getTurnKey() {
    return caller.getTurnKey();
  }

  @Override
  public boolean forbidsOverwrite() {
    return caller.forbidsOverwrite();
  }

  @Override
  public boolean hasCheckedPayloads() {
    return caller.hasCheckedPayloads();
  }

  @Override
  public @Nullable WriteTarget getTarget() {
    return caller.getTarget();
  }

  @Override
  public boolean addWaitListener(Runnable listener) {
    return caller.addWaitListener(listener);
  }

  @Override
  public boolean isExpectedToWait() {
    return caller.isExpectedToWait();
  }
}
