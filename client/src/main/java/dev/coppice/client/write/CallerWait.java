package dev.coppice.client.write;

import dev.coppice.protocol.message.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Whether the caller of a write is known to wait, and the tokens from when it last was. It is known
 * to wait during its call, and while a thread blocks on the write. Thread-safe.
 */
final class CallerWait {
  private final LatestTokens latestTokens;
  private final List<Future<?>> stages = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>(0);

  /** It is empty once the write has ended. */
  private LatestTokens.Snapshot timelyTokens;

  private int blockedThreadCount;
  private boolean hasEnded;
  private volatile boolean isAbandoned;

  CallerWait(LatestTokens latestTokens) {
    this.latestTokens = latestTokens;
    timelyTokens = latestTokens.getSnapshot();
  }

  /** The wait ends if {@code stage}, which depends on the write, completes before the write. */
  synchronized void addStage(Future<?> stage) {
    stages.add(stage);
  }

  /** The calling thread blocks on the write until it calls {@link #leaveWait}. */
  synchronized void enterWait() {
    blockedThreadCount++;
    listeners.forEach(Runnable::run);
    listeners.clear();
  }

  synchronized void leaveWait() {
    blockedThreadCount--;
  }

  /** See {@link WriteCaller#addWaitListener}. */
  synchronized boolean addListener(Runnable listener) {
    updateState();
    if (hasEnded) {
      return false;
    }
    if (blockedThreadCount > 0) {
      listener.run();
    } else {
      listeners.add(listener);
    }
    return true;
  }

  /** A thread calls it before it leaves a wait that has timed out or was interrupted. */
  synchronized void recordEnd() {
    updateState();
    hasEnded = true;
  }

  void recordAbandonment() {
    isAbandoned = true;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** The caller may keep the future of a write that has ended, but its tokens are of no use. */
  synchronized void releaseTokens() {
    hasEnded = true;
    timelyTokens = LatestTokens.Snapshot.EMPTY;
    listeners.clear();
  }

  /** See {@link WriteCaller#getFinalToken}. */
  synchronized @Nullable WriteToken getFinalToken(int shardIndex) {
    updateState();
    return isWaiting() ? null : timelyTokens.get(shardIndex);
  }

  synchronized boolean isWaiting() {
    return !hasEnded && blockedThreadCount > 0;
  }

  private void updateState() {
    // The tokens are read first, so that they precede the check that the caller still waits.
    LatestTokens.Snapshot tokens = latestTokens.getSnapshot();
    hasEnded = hasEnded || stages.stream().anyMatch(Future::isDone);
    if (isWaiting()) {
      timelyTokens = tokens;
    }
  }
}
