package dev.coppice.server.idshard;

import dev.coppice.index.Row;
import dev.coppice.protocol.message.WriteFence;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.raft.ClockDrift;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.PipelinedWrites;
import dev.coppice.server.runtime.RecentWrites;
import dev.coppice.server.runtime.WriteTable;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one replica of an ID shard knows of the times at which the admitted writes started. It
 * issues tokens and checks fences. It is not replicated state: a replica that knows less only finds
 * more fences stale.
 */
public final class WriteOrder {
  private final NodeContext context;
  private final RecentWrites recentWrites;
  private final VersionHistory versions;
  private List<WriteTable.Entry> lastBatchEntries = List.of();
  private long lastLogIndex;
  private long lastAppendNanos;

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
    versions = new VersionHistory(context);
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
    lastAppendNanos = append == null ? creationNanos : append.getValue();
    lastBatchEntries =
        admissions.stream()
            .map(
                admission ->
                    recentWrites.recordAdmission(logIndex, lastAppendNanos, admission.ids()))
            .toList();
  }

  /** Records the rows that this replica did not get from a batch, up to {@code lastVersion}. */
  void recordRestoredRows(long lastVersion) {
    // The last rule of isStale covers them.
    versions.addSample(new VersionHistory.Sample(lastVersion, Long.MIN_VALUE, -1));
  }

  /** Follows {@link #recordBatch} with what the batch did. */
  void recordEffects(long logIndex, long lastVersion, long[] deletedIds, long[] unchangedIds) {
    if (logIndex == 0) {
      return;
    }
    versions.addSample(new VersionHistory.Sample(lastVersion, lastAppendNanos, logIndex));
    // Every earlier write of these ids had started by the append, also one that has been dropped.
    recentWrites.getDeletes().recordAdmission(logIndex, lastAppendNanos, deletedIds);
    recentWrites.getUnchangedUpserts().recordAdmission(logIndex, lastAppendNanos, unchangedIds);
  }

  /**
   * Replaces the time at which an admission of the last batch was appended by the earlier bound
   * that its leader knows, so that the writes that queued behind it are not stale.
   */
  public void setStartNanos(int admissionIndex, long startNanos) {
    lastBatchEntries.get(admissionIndex).startNanos = startNanos;
  }

  /** Returns null if the write has no position. Call it before {@code ids} are admitted. */
  public PipelinedWrites.@Nullable Admission createPipelinedAdmission(
      @Nullable WriteFence fence, LongStream ids) {
    if (fence == null || fence.position().connectionId() == 0) {
      return null;
    }
    long priorStartNanos = Long.MIN_VALUE;
    long priorLogIndex = -1;
    for (long id : ids.toArray()) {
      // The horizon covers an entry that has been dropped.
      WriteTable.Entry entry = recentWrites.findEntry(id);
      if (entry != null) {
        PipelinedWrites.Admission predecessor = findPredecessor(fence, entry);
        priorStartNanos =
            Math.max(
                priorStartNanos,
                predecessor == null ? entry.startNanos : predecessor.priorStartNanos());
        priorLogIndex =
            Math.max(
                priorLogIndex, predecessor == null ? entry.logIndex : predecessor.priorLogIndex());
      }
    }
    return new PipelinedWrites.Admission(fence.position(), priorStartNanos, priorLogIndex);
  }

  /** Records the connection of an admission of the last batch. */
  public void recordPipelinedAdmission(int admissionIndex, PipelinedWrites.Admission admission) {
    recentWrites.getPipelinedWrites().addAdmission(lastBatchEntries.get(admissionIndex), admission);
  }

  private PipelinedWrites.@Nullable Admission findPredecessor(
      WriteFence fence, WriteTable.Entry entry) {
    return recentWrites.getPipelinedWrites().findPredecessor(entry, fence.position());
  }

  /** Returns a time by which a request that arrived at {@code arrivalNanos} had started. */
  public long getRequestStartNanos(WriteFence fence, long arrivalNanos) {
    return fence.isRenewed() && isOwnToken(fence.latestToken())
        ? Math.min(arrivalNanos, fence.latestToken().requestStartNanos())
        : arrivalNanos;
  }

  /** Returns a time by which the recorded writes of {@code id} had started. */
  public long getLastStartNanos(long id) {
    WriteTable.Entry entry = recentWrites.findEntry(id);
    return entry == null ? Long.MIN_VALUE : entry.startNanos;
  }

  public WriteToken createToken(long requestStartNanos) {
    return new WriteToken(
        recentWrites.getClockId(),
        context.nanoTime(),
        requestStartNanos,
        getRecoveryVersion(),
        lastLogIndex);
  }

  /**
   * Returns whether {@code id} may have had a write that started after the fence. For a final
   * fence, which no new token can help, {@link #mayHaveDroppedWrite} must be checked too.
   */
  public boolean isStale(WriteFence fence, long id) {
    if (hasLaterEntry(fence, id) || (!fence.isFinal() && precedesHorizon(fence, recentWrites))) {
      return true;
    }
    // A rebuilt shard starts with an empty log, although its predecessor had writes.
    return (hasUnrecordedWrites || getRecoveryVersion() > 0)
        && followsFence(fence, creationNanos, unrecordedLogIndex);
  }

  /**
   * Returns whether {@code id}, whose stored state is {@code row}, may have had a write that
   * started after the fence and that the table of all writes has dropped. The last write of an
   * absent id was a delete. That of a present one left its version or changed nothing.
   */
  public boolean mayHaveDroppedWrite(WriteFence fence, long id, @Nullable Row row) {
    if (!precedesHorizon(fence, recentWrites)) {
      return false;
    }
    WriteTable table = row == null ? recentWrites.getDeletes() : recentWrites.getUnchangedUpserts();
    return hasLaterEntry(fence, id, table)
        || precedesHorizon(fence, table)
        || (row != null && isLaterVersion(fence, row.version()));
  }

  private boolean isLaterVersion(WriteFence fence, long version) {
    VersionHistory.Sample sample = versions.findSample(version);
    return sample == null || followsFence(fence, sample.nanos(), sample.logIndex());
  }

  private boolean followsFence(WriteFence fence, long nanos, long logIndex) {
    return nanos >= getFenceNanos(fence) && logIndex > getFenceIndex(fence);
  }

  /** Returns whether a recorded write of {@code id} may have started after the fence. */
  public boolean hasLaterEntry(WriteFence fence, long id) {
    return hasLaterEntry(fence, id, recentWrites);
  }

  private boolean precedesHorizon(WriteFence fence, WriteTable table) {
    long horizonNanos = table.getHorizonNanos();
    return horizonNanos != Long.MIN_VALUE && followsFence(fence, horizonNanos, lastLogIndex);
  }

  private boolean hasLaterEntry(WriteFence fence, long id, WriteTable table) {
    WriteTable.Entry entry = table.findEntry(id);
    if (entry == null || !followsFence(fence, entry.startNanos, entry.logIndex)) {
      return false;
    }
    // An earlier request of the same connection is no later write, but it may have replaced one.
    PipelinedWrites.Admission predecessor = findPredecessor(fence, entry);
    return predecessor == null
        || followsFence(fence, predecessor.priorStartNanos(), predecessor.priorLogIndex());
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
