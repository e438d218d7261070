package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The heap that a node's state machines hold for recent writes, and its limits, which are fractions
 * of {@code NodeTuning.writeMemoryBytes}.
 */
public final class MemoryUsage {
  private static final int REPLICA_LIMIT_DIVISOR = 16;

  /** The ID shards use the part beyond the limit only for the leaves that keep up. */
  private static final int INTENT_LIMIT_FACTOR = 2;

  private static final class Usage {
    long bufferedBytes;
    long intentBytes;
  }

  private final long limitBytes;
  private final Map<GroupCopy, Usage> usageByCopy = new LinkedHashMap<>();

  /** The copies whose buffers exceed half of the limit of one replica. */
  private final Set<GroupCopy> largeCopies = new LinkedHashSet<>();

  private long totalBufferedBytes;
  private long totalIntentBytes;
  private boolean refusesUpserts;

  public MemoryUsage(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Measures {@code copy} again. Call it whenever its state machine has changed or closed. */
  public void updateCopy(GroupCopy copy) {
    Usage usage = usageByCopy.computeIfAbsent(copy, _ -> new Usage());
    totalBufferedBytes -= usage.bufferedBytes;
    totalIntentBytes -= usage.intentBytes;
    if (copy.isClosed()) {
      usageByCopy.remove(copy);
      largeCopies.remove(copy);
      return;
    }
    usage.bufferedBytes = 0;
    for (PointStore store : copy.getMachine().getStores()) {
      usage.bufferedBytes += store.getBufferedBytes();
    }
    usage.intentBytes = copy.getMachine().getIntentBytes();
    totalBufferedBytes += usage.bufferedBytes;
    totalIntentBytes += usage.intentBytes;
    if (isLarge(usage.bufferedBytes)) {
      largeCopies.add(copy);
    } else {
      largeCopies.remove(copy);
    }
  }

  private boolean isLarge(long bufferedBytes) {
    return 2 * bufferedBytes > limitBytes / REPLICA_LIMIT_DIVISOR;
  }

  /** Returns the copies for whose stores {@link #isFlushUrgent} may hold. */
  public List<GroupCopy> getFlushCandidates() {
    return List.copyOf(isAboveFlushThreshold() ? usageByCopy.keySet() : largeCopies);
  }

  /**
   * Returns whether {@code store} must be flushed without waiting for its maintenance. Flushes
   * start at half of either limit, so that writes stop only if the disk is too slow.
   */
  public boolean isFlushUrgent(PointStore store) {
    long bufferedBytes = store.getBufferedBytes();
    // While the total is above half of the limit, some replica has at least the mean.
    return isLarge(bufferedBytes)
        || (isAboveFlushThreshold()
            && 2 * bufferedBytes * usageByCopy.size() >= totalBufferedBytes);
  }

  /**
   * Returns the size to which the Raft logs must be trimmed, if they keep too many applied entries
   * for lagging members. Those of the longest logs will then need snapshots.
   *
   * @param logBytes the size of each log, which this method sorts
   */
  OptionalLong computeMaxLogBytes(long[] logBytes) {
    Arrays.sort(logBytes);
    long remainingBytes = limitBytes;
    for (int index = 0; index < logBytes.length; index++) {
      long shareBytes = remainingBytes / (logBytes.length - index);
      if (logBytes[index] > shareBytes) {
        return OptionalLong.of(shareBytes);
      }
      remainingBytes -= logBytes[index];
    }
    return OptionalLong.empty();
  }

  private boolean isAboveFlushThreshold() {
    return 2 * totalBufferedBytes > limitBytes;
  }

  public List<Replica> getReplicas() {
    return usageByCopy.keySet().stream()
        .filter(Replica.class::isInstance)
        .map(Replica.class::cast)
        .toList();
  }

  /** Returns whether {@code copy} has grown although the node is far beyond its limit. */
  public boolean isExhaustedBy(GroupCopy copy) {
    return totalBufferedBytes > limitBytes && hasOversizedBuffer(copy);
  }

  /** Returns whether {@code copy} must take no more entries until a flush has ended. */
  boolean isBufferFull(GroupCopy copy) {
    return areAllBuffersFull() || hasOversizedBuffer(copy);
  }

  private boolean areAllBuffersFull() {
    return totalBufferedBytes > limitBytes;
  }

  /** Returns the size of all buffers as a fraction of their limit, which it can exceed. */
  public double getBufferUtilization() {
    return (double) totalBufferedBytes / limitBytes;
  }

  /** Sets whether the node starts only deletes, which need no flush. */
  public void setRefusesUpserts(boolean refusesUpserts) {
    this.refusesUpserts = refusesUpserts;
  }

  public boolean isAnyBufferFull() {
    return areAllBuffersFull() || largeCopies.stream().anyMatch(this::hasOversizedBuffer);
  }

  public long getTotalBufferedBytes() {
    return totalBufferedBytes;
  }

  public long getTotalIntentBytes() {
    return totalIntentBytes;
  }

  /** Returns whether {@code copy} alone has too many buffered rows for a checkpoint. */
  public boolean hasOversizedBuffer(GroupCopy copy) {
    Usage usage = usageByCopy.get(copy);
    return usage != null && usage.bufferedBytes > limitBytes / REPLICA_LIMIT_DIVISOR;
  }

  /** Returns whether the node must start no client write until flushes or open writes end. */
  public boolean isFull() {
    return totalIntentBytes > INTENT_LIMIT_FACTOR * limitBytes
        || (areAllBuffersFull() && !refusesUpserts);
  }
}
