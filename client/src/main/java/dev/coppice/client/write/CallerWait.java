package dev.coppice.client.write;

import dev.coppice.protocol.message.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Whether the caller of a write still waits, and the tokens from before it stopped. Thread-safe.
 */
final class CallerWait {
  private final LatestTokens latestTokens;
  private final List<Future<?>> stages = new ArrayList<>();

  /** It is empty once the write has ended. */
  private LatestTokens.Snapshot timelyTokens;

  private boolean hasEnded;

  CallerWait(LatestTokens latestTokens) {
    this.latestTokens = latestTokens;
    timelyTokens = latestTokens.getSnapshot();
  }

  /** The wait ends if {@code stage}, which depends on the write, completes before the write. */
  synchronized void addStage(Future<?> stage) {
    stages.add(stage);
  }

  synchronized void recordEnd() {
    updateState();
    hasEnded = true;
  }

  /** The caller may keep the future of a write that has ended, but its tokens are of no use. */
  synchronized void releaseTokens() {
    hasEnded = true;
    timelyTokens = LatestTokens.Snapshot.EMPTY;
  }

  /** See {@link WriteCaller#getFinalToken}. */
  synchronized @Nullable WriteToken getFinalToken(int shardIndex) {
    updateState();
    if (!hasEnded) {
      return null;
    }
    return timelyTokens.get(shardIndex);
  }

  private void updateState() {
    // The tokens are read first, so that they precede the check that the caller still waits.
    LatestTokens.Snapshot tokens = latestTokens.getSnapshot();
    hasEnded = hasEnded || stages.stream().anyMatch(Future::isDone);
    if (!hasEnded) {
      timelyTokens = tokens;
    }
  }
}
