package dev.coppice.server.replica.restart;

import dev.coppice.server.message.ReplicationMessage.BatchStamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Numbers the Raft batches of a run, and returns to each node the highest number of its run. A
 * number that this process has not reached proves another instance of its run: it is a clone, or
 * was resumed from a memory snapshot. Read probes and their replies return that number too, because
 * they confirm scans without a Raft batch. Thread-safe.
 */
public final class InstanceCheck {
  private final long runId;
  private final Long2LongOpenHashMap runIdsByNodeId = new Long2LongOpenHashMap();

  /** Includes former runs, which a snapshot can bring back. */
  private final Long2LongOpenHashMap maxSequencesByRunId = new Long2LongOpenHashMap();

  private long sentCount;
  private volatile boolean hasOtherInstance;

  public InstanceCheck(long runId) {
    this.runId = runId;
  }

  /** Numbers a new Raft batch for {@code nodeId}. */
  public synchronized BatchStamp createStamp(long nodeId) {
    sentCount++;
    return createProbeStamp(nodeId);
  }

  /** Returns the stamp of a read probe for {@code nodeId}, which takes no number. */
  public synchronized BatchStamp createProbeStamp(long nodeId) {
    return createReplyStamp(runIdsByNodeId.get(nodeId));
  }

  /** Returns the stamp of the reply to a read probe from {@code recipientRunId}. */
  public synchronized BatchStamp createReplyStamp(long recipientRunId) {
    return new BatchStamp(
        runId, sentCount, recipientRunId, maxSequencesByRunId.get(recipientRunId));
  }

  /** Records the {@code stamp} of a Raft batch, and returns {@link #hasOtherInstance}. */
  public synchronized boolean detectOtherInstance(long nodeId, BatchStamp stamp) {
    runIdsByNodeId.put(nodeId, stamp.runId());
    maxSequencesByRunId.mergeLong(stamp.runId(), stamp.sequence(), Math::max);
    checkStamp(stamp);
    return hasOtherInstance;
  }

  /** Sets {@link #hasOtherInstance} if the sender of {@code stamp} has heard from one. */
  public synchronized void checkStamp(BatchStamp stamp) {
    if (stamp.recipientRunId() == runId && stamp.recipientSequence() > sentCount) {
      hasOtherInstance = true;
    }
  }

  /** Returns whether any stamp has proved another instance of this run. */
  public boolean hasOtherInstance() {
    return hasOtherInstance;
  }
}
