package dev.coppice.server.idshard;

import dev.coppice.protocol.message.WriteFence;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.raft.ClockDrift;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.RecentWrites;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What one replica of an ID shard knows of the times at which the admitted writes started. It
 * issues tokens and checks fences. It is not replicated state: a replica that knows less only finds
 * more fences stale.
 */
final class WriteOrder {
  private final NodeContext context;
  private final RecentWrites recentWrites;
  private List<RecentWrites.Entry> lastBatchEntries = List.of();
  private long lastLogIndex;

  /** When the entries from each index on were appended. A follower may apply them much later. */
  private final NavigableMap<Long, Long> appendNanosByIndex = new TreeMap<>();

  /** Whether the shard may have had writes that this replica has not applied from the log. */
  private final boolean hasUnrecordedWrites;

  /** Those writes had started by this time. */
  private final long creationNanos;

  /** Those writes are in no later entry. It is unknown until the first batch. */
  private long unrecordedLogIndex = Long.MAX_VALUE;

  WriteOrder(NodeContext context, RecentWrites recentWrites, boolean isRestored) {
    this.context = context;
    this.recentWrites = recentWrites;
    hasUnrecordedWrites = isRestored;
    creationNanos = context.nanoTime();
  }

  void recordAppend(long firstIndex) {
    appendNanosByIndex.tailMap(firstIndex).clear();
    appendNanosByIndex.put(firstIndex, context.nanoTime());
  }

  /** Records an applied batch. {@code logIndex} 0 stands for a trial on a copy of the shard. */
  void recordBatch(long logIndex, List<ShardBatch.Admission> admissions) {
    if (logIndex == 0) {
      return;
    }
    unrecordedLogIndex = Math.min(unrecordedLogIndex, logIndex - 1);
    lastLogIndex = logIndex;
    Map.Entry<Long, Long> append = appendNanosByIndex.floorEntry(logIndex);
    if (append != null) {
      appendNanosByIndex.headMap(append.getKey()).clear();
    }
    // Any other entry was in the log when the replica started.
    long startNanos = append == null ? creationNanos : append.getValue();
    lastBatchEntries =
        admissions.stream()
            .map(admission -> recentWrites.recordAdmission(logIndex, startNanos, admission.ids()))
            .toList();
  }

  /**
   * Replaces the time at which an admission of the last batch was appended by the earlier bound
   * that its leader knows, so that the writes that queued behind it are not stale.
   */
  void setStartNanos(int admissionIndex, long startNanos) {
    lastBatchEntries.get(admissionIndex).startNanos = startNanos;
  }

  /** Returns a time by which a request that arrived at {@code arrivalNanos} had started. */
  long getRequestStartNanos(WriteFence fence, long arrivalNanos) {
    return fence.isRenewed() && isOwnToken(fence.latestToken())
        ? Math.min(arrivalNanos, fence.latestToken().requestStartNanos())
        : arrivalNanos;
  }

  /** Returns a time by which the recorded writes of {@code id} had started. */
  long getLastStartNanos(long id) {
    RecentWrites.Entry entry = recentWrites.findEntry(id);
    return entry == null ? Long.MIN_VALUE : entry.startNanos;
  }

  WriteToken createToken(long requestStartNanos) {
    return new WriteToken(
        recentWrites.getClockId(),
        context.nanoTime(),
        requestStartNanos,
        getRecoveryVersion(),
        lastLogIndex);
  }

  /** Returns whether {@code id} may have had a write that started after the fence. */
  boolean isStale(WriteFence fence, long id) {
    if (hasLaterEntry(fence, id)) {
      return true;
    }
    long fenceNanos = getFenceNanos(fence);
    long fenceIndex = getFenceIndex(fence);
    long horizonNanos = recentWrites.getHorizonNanos();
    if (horizonNanos != Long.MIN_VALUE && horizonNanos >= fenceNanos && lastLogIndex > fenceIndex) {
      return true;
    }
    // A rebuilt shard starts with an empty log, although its predecessor had writes.
    return (hasUnrecordedWrites || getRecoveryVersion() > 0)
        && creationNanos >= fenceNanos
        && unrecordedLogIndex > fenceIndex;
  }

  /** Returns whether a recorded write of {@code id} may have started after the fence. */
  boolean hasLaterEntry(WriteFence fence, long id) {
    RecentWrites.Entry entry = recentWrites.findEntry(id);
    return entry != null
        && entry.startNanos >= getFenceNanos(fence)
        && entry.logIndex > getFenceIndex(fence);
  }

  /** Returns a time on this node's clock at which the caller had not stopped waiting. */
  private long getFenceNanos(WriteFence fence) {
    WriteToken token = fence.latestToken();
    return isOwnToken(token)
        ? token.nanos() - ClockDrift.computeMaxNanos(fence.lateNanos())
        : Long.MIN_VALUE;
  }

  /** Returns an entry of this log that was committed before the caller stopped waiting, or -1. */
  private long getFenceIndex(WriteFence fence) {
    WriteToken token = fence.timelyToken();
    return token.clockId() != 0 && token.recoveryVersion() == getRecoveryVersion()
        ? token.logIndex()
        : -1;
  }

  private boolean isOwnToken(WriteToken token) {
    return token.clockId() == recentWrites.getClockId();
  }

  private long getRecoveryVersion() {
    return context.map().getRecovery().version();
  }
}
