package dev.coppice.client;

import dev.coppice.protocol.message.PipelinePosition;
import java.util.concurrent.CompletableFuture;

/**
 * A caller that stops waiting once {@code result} is done, even if the write's attempts are not.
 */
record BoundedCaller(WriteCaller caller, CompletableFuture<?> result) implements WriteCaller {
  @Override
  public long getNanosSinceWaiting() {
    return caller.getNanosSinceWaiting();
  }

  @Override
  public boolean isAbandoned() {
    return result.isDone() || caller.isAbandoned();
  }

  @Override
  public boolean mayHaveBeenDelayed() {
    return caller.mayHaveBeenDelayed();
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
  public PipelinePosition getPipelinePosition() {
    return caller.getPipelinePosition();
  }

  @Override
  public boolean forbidsOverwrite() {
    return caller.forbidsOverwrite();
  }
}
