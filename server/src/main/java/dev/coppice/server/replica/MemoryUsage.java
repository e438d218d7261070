package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The heap that a node's state machines hold for recent writes, and its limits, which are fractions
 * of {@code NodeTuning.writeMemoryBytes}. They shrink while the node's budget is exhausted.
 */
public final class MemoryUsage {
  private static final int REPLICA_LIMIT_DIVISOR = 16;

  /** The ID shards use the part beyond the limit only for the leaves that keep up. */
  private static final int INTENT_LIMIT_FACTOR = 2;

  /** A buffer also has an index of its ids, codes and columns. */
  private static final int BUFFER_HEAP_FACTOR = 2;

  /** An idle replica without rows, as measured in journal/bounded-catalog.md. */
  public static final int REPLICA_BYTES = 14 << 10;

  /** The checksums, bounds and byte codes of a cell's segments; see docs/scan-kernel.md. */
  private static final int CELL_ROW_BYTES = 24;

  private static final class Usage {
    long bufferedBytes;
    long intentBytes;
  }

  private final long limitBytes;
  private final NodeMemory node;
  private final MemoryBudget writeAccount;
  private final MemoryBudget replicaAccount;
  private final Map<GroupCopy, Usage> usageByCopy = new LinkedHashMap<>();

  /** The copies whose buffers exceed half of the limit of one replica. */
  private final Set<GroupCopy> largeCopies = new LinkedHashSet<>();

  private long totalBufferedBytes;
  private long totalIntentBytes;
  private boolean refusesUpserts;

  public MemoryUsage(long limitBytes, NodeMemory node) {
    this.limitBytes = limitBytes;
    this.node = node;
    writeAccount = node.openAccount(Priority.STATE, node.getHeapBytes());
    replicaAccount = node.openAccount(Priority.STATE, node.getHeapBytes());
  }

  /** Returns the heap of a replica apart from its buffers and intents, which change faster. */
  static long estimateReplicaBytes(Replica replica) {
    long rowCount = 0;
    if (Ids.isCell(replica.getGroupId())) {
      for (PointStore store : replica.getMachine().getStores()) {
        rowCount += store.getRowCount();
      }
    }
    return REPLICA_BYTES
        + CELL_ROW_BYTES * rowCount
        + replica.getRaft().getLogBytes()
        + replica.getMachine().getSessionBytes();
  }

  /** Charges the sum of {@link #estimateReplicaBytes} to the node's budget. */
  void setReplicaBytes(long byteCount) {
    replicaAccount.setUsedBytes(byteCount);
  }

  /** Measures {@code copy} again. Call it whenever its state machine has changed or closed. */
  public void updateCopy(GroupCopy copy) {
    measureCopy(copy);
    writeAccount.setUsedBytes(BUFFER_HEAP_FACTOR * totalBufferedBytes + totalIntentBytes);
  }

  private void measureCopy(GroupCopy copy) {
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
    long remainingBytes = node.adjustLimit(limitBytes);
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
    return 2 * totalBufferedBytes > node.adjustLimit(limitBytes);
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

  /** Only the state itself can pass the ceiling of replication, so clients stop no follower. */
  private boolean areAllBuffersFull() {
    return totalBufferedBytes > getLimitBytes(Priority.REPLICATION);
  }

  /** A part of the limit always remains, so that a node with much other state still writes. */
  private long getLimitBytes(Priority priority) {
    return node.getFreeBytes(priority) < 0 ? limitBytes / NodeMemory.PRESSURE_DIVISOR : limitBytes;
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
    long maxBytes = getLimitBytes(Priority.STATE);
    return totalIntentBytes > INTENT_LIMIT_FACTOR * maxBytes
        || (totalBufferedBytes > maxBytes && !refusesUpserts);
  }
}
