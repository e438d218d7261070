package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.server.runtime.NodeContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Divides a node's heap among the ID shards that it leads. The size of a request says little about
 * that of its intents, which hold the old vectors, so each round of admissions needs room.
 */
public final class ShardMemory {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final int PROPOSAL_LIMIT_DIVISOR = 4;
  private static final int SESSION_LIMIT_FACTOR = 2;
  private static final long MIN_SESSION_LIMIT_BYTES = 16 << 20;

  private final NodeContext context;
  private final BooleanSupplier isWriteMemoryFull;
  private final IntSupplier localShardCount;
  private final Set<Runnable> listeners = new LinkedHashSet<>();

  /** An upper bound on the intents of the entries that are proposed and not applied. */
  private long proposedBytes;

  private boolean isPollScheduled;

  /**
   * @param isWriteMemoryFull whether the applied intents or the buffered rows are at their limit
   * @param localShardCount the number of ID shards with a replica on this node
   */
  public ShardMemory(
      NodeContext context, BooleanSupplier isWriteMemoryFull, IntSupplier localShardCount) {
    this.context = context;
    this.isWriteMemoryFull = isWriteMemoryFull;
    this.localShardCount = localShardCount;
  }

  /**
   * Returns whether a round may admit rows. If not, {@code onRetry} runs once, when it may help.
   */
  boolean checkRoom(Runnable onRetry) {
    if (proposedBytes <= context.tuning().writeMemoryBytes() / PROPOSAL_LIMIT_DIVISOR
        && !isWriteMemoryFull.getAsBoolean()) {
      return true;
    }
    listeners.add(onRetry);
    if (!isPollScheduled) {
      isPollScheduled = true;
      context
          .scheduler()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> {
                isPollScheduled = false;
                runListeners();
              });
    }
    return false;
  }

  boolean hasWaitingShards() {
    return !listeners.isEmpty();
  }

  void chargeProposal(int rowCount) {
    proposedBytes += rowCount * Intent.getMaxHeapBytes(context.getSettings().dimension());
  }

  void releaseProposal(int rowCount) {
    chargeProposal(-rowCount);
    runListeners();
  }

  /** Returns the share of the sessions' memory of a shard whose sessions take {@code usedBytes}. */
  long getSessionLimitBytes(long usedBytes) {
    long nodeBytes =
        Math.max(
            MIN_SESSION_LIMIT_BYTES, SESSION_LIMIT_FACTOR * context.tuning().writeMemoryBytes());
    long minShareBytes = nodeBytes / context.getSettings().shardCount();
    return usedBytes < minShareBytes
        ? minShareBytes
        : nodeBytes / Math.max(1, localShardCount.getAsInt());
  }

  private void runListeners() {
    List<Runnable> current = List.copyOf(listeners);
    listeners.clear();
    current.forEach(Runnable::run);
  }
}
