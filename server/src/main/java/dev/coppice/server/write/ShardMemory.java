package dev.coppice.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.replica.WriteAdmission;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.intent.IntentBacklog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides a node's heap among the ID shards that it leads. The size of a request says little about
 * that of its intents, which hold the old vectors, so each round of admissions needs room.
 *
 * <p>The intents of a lost cell can neither end nor be aborted, and may fill the write memory.
 * Beyond it is a reserve, of which a node has little in flight, and only for leaves without an
 * overdue intent.
 */
public final class ShardMemory {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** A proposed byte counts this often, for the other leaders' entries that are not applied yet. */
  private static final int PROPOSAL_WEIGHT = 4;

  /** The fraction of the write memory that may be in flight while the reserve is in use. */
  private static final int RESERVE_WINDOW_DIVISOR = 16;

  private static final int SESSION_LIMIT_FACTOR = 2;
  private static final long MIN_SESSION_LIMIT_BYTES = 16 << 20;

  private final NodeContext context;
  private final WriteAdmission admission;
  private final IntentBacklog backlog;
  private final Set<Runnable> listeners = new LinkedHashSet<>();

  /** An upper bound on the intents of the entries that are proposed and not applied. */
  private long proposedBytes;

  private boolean isPollScheduled;

  public ShardMemory(NodeContext context, WriteAdmission admission, CellWriter cellWriter) {
    this.context = context;
    this.admission = admission;
    backlog = cellWriter.getBacklog();
  }

  /**
   * Returns whether a round may admit rows. If not, {@code onRetry} runs once, when it may help.
   */
  boolean checkRoom(Runnable onRetry) {
    long windowBytes = context.tuning().writeMemoryBytes() / RESERVE_WINDOW_DIVISOR;
    if (!admission.isMemoryFull()
        && (!needsReserve() || proposedBytes + backlog.getRecentBytes() <= windowBytes)) {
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

  /** Returns whether a round that has room may open an intent that needs {@code leaf}. */
  boolean hasRoom(TreeNode leaf) {
    return !needsReserve() || !backlog.hasOverdueTask(leaf);
  }

  boolean hasWaitingShards() {
    return !listeners.isEmpty();
  }

  void chargeProposal(long byteCount) {
    proposedBytes += byteCount;
  }

  void releaseProposal(long byteCount) {
    proposedBytes -= byteCount;
    runListeners();
  }

  /** Returns the share of the sessions' memory of a shard whose sessions take {@code usedBytes}. */
  long getSessionLimitBytes(CollectionSpec collection, long usedBytes) {
    long nodeBytes =
        Math.max(
            MIN_SESSION_LIMIT_BYTES, SESSION_LIMIT_FACTOR * context.tuning().writeMemoryBytes());
    long minShareBytes =
        nodeBytes / Math.max(collection.shardCount(), context.getSettings().shardCount());
    return usedBytes < minShareBytes
        ? minShareBytes
        : nodeBytes / Math.max(1, admission.countShardReplicas());
  }

  private boolean needsReserve() {
    return admission.getIntentBytes() + PROPOSAL_WEIGHT * proposedBytes
        > context.tuning().writeMemoryBytes();
  }

  private void runListeners() {
    List<Runnable> current = List.copyOf(listeners);
    listeners.clear();
    current.forEach(Runnable::run);
  }
}
