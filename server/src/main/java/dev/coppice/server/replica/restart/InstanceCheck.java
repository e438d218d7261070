package dev.coppice.server.replica.restart;

import dev.coppice.server.message.ReplicationMessage.BatchStamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Numbers the Raft batches of a run, and returns to each node the highest number of its run. A
 * number that this process has not reached proves another instance of its run: it is a clone, or
 * was resumed from a memory snapshot.
 */
public final class InstanceCheck {
  private final long runId;
  private final Long2LongOpenHashMap runIdsByNodeId = new Long2LongOpenHashMap();

  /** Includes former runs, which a snapshot can bring back. */
  private final Long2LongOpenHashMap maxSequencesByRunId = new Long2LongOpenHashMap();

  private long sentCount;

  public InstanceCheck(long runId) {
    this.runId = runId;
  }

  public BatchStamp createStamp(long nodeId) {
    sentCount++;
    long recipientRunId = runIdsByNodeId.get(nodeId);
    return new BatchStamp(
        runId, sentCount, recipientRunId, maxSequencesByRunId.get(recipientRunId));
  }

  /** Records {@code stamp}, and returns whether {@code nodeId} has heard from another instance. */
  public boolean detectOtherInstance(long nodeId, BatchStamp stamp) {
    runIdsByNodeId.put(nodeId, stamp.runId());
    maxSequencesByRunId.mergeLong(stamp.runId(), stamp.sequence(), Math::max);
    return stamp.recipientRunId() == runId && stamp.recipientSequence() > sentCount;
  }
}
