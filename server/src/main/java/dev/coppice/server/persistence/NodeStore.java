package dev.coppice.server.persistence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.map.MapServer;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.persistence.WalRecord.HistoryChange;
import dev.coppice.server.persistence.WalRecord.MapChange;
import dev.coppice.server.persistence.WalRecord.MapPart;
import dev.coppice.server.persistence.WalRecord.NodeCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaAppend;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaRemoval;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.CommitPositions;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.DiskSegmentStorage;
import dev.coppice.server.storage.StopTicketFile;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a node: its identity, its map and the logs and checkpoints of its replicas.
 */
public final class NodeStore {
  /** Names the files by which 0.3.0 recognized a copied directory. */
  private static final String OBSOLETE_MARKER_PREFIX = "boot-";

  /** The subject id of the node's own checkpoint, which no group has. */
  private static final long NODE_SUBJECT = 0;

  private static final RecordCodec<WalRecord> CODEC = RecordCodec.of(WalRecord.class);

  /** Leaves the owner thread to other work between two pages of the map. */
  private static final long PAGE_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  /** The records of an election, and of the entry that ends a voter's recovery. */
  private static final long RESTART_BYTES_PER_GROUP = 320;

  private final Scheduler scheduler;
  private final WriteAheadLog wal;
  private final DiskSegmentStorage segments;
  private final CheckpointTracker checkpoints;
  private final long reserveBytes;
  private final SpaceReserve reserve;
  private final CommitPositions commitPositions;
  private final StopTicketFile stopTicketFile;
  private final ReplayedState state;
  private final boolean isFirstRun;

  private List<ReplicaCheckpoint> storedReplicas;
  private @Nullable Iterator<MapDelta> unwrittenPages;
  private int savedFeatureLevel;
  private int savedEnabledFeatureLevel;
  private int syncingFeatureLevel;
  private int durableFeatureLevel;

  /** New commands wait until the WAL starts at this sequence; 0 if they do not. */
  private long urgentEndSequence;

  /** The estimated gain that remained after all files had been replaced, and so is none. */
  private long residualBytes;

  /**
   * Replays the WAL. An empty disk gets a new node id.
   *
   * @throws dev.coppice.server.storage.CorruptLogException if synced data is damaged
   */
  public NodeStore(Disk disk, Scheduler scheduler, Workers workers, NodeTuning tuning) {
    this.scheduler = scheduler;
    state = new ReplayedState(tuning.writeMemoryBytes());
    wal =
        WriteAheadLog.open(
            disk,
            scheduler,
            workers,
            tuning.walFileBytes(),
            walRecord ->
                state.replayRecord(
                    walRecord.sequence(),
                    walRecord.payload().length,
                    CODEC.decode(walRecord.payload())));
    disk.list().stream()
        .filter(name -> name.startsWith(OBSOLETE_MARKER_PREFIX))
        .forEach(disk::delete);
    commitPositions = disk.getCommitPositions();
    stopTicketFile = new StopTicketFile(disk);
    segments = new DiskSegmentStorage(disk);
    reserveBytes = 2 * tuning.walFileBytes();
    reserve = new SpaceReserve(disk, reserveBytes);
    wal.setReserve(reserve);
    segments.setSpaceGuard(reserve::isInUse);
    checkpoints = new CheckpointTracker(wal, segments, workers);
    List<ReplayedState.StoredReplica> replicas = state.takeReplicas();
    replicas.sort(Comparator.comparingLong(ReplayedState.StoredReplica::sequence));
    // The old node checkpoint is somewhere in the log, so all of it stays until the new one is
    // durable.
    checkpoints.add(NODE_SUBJECT, 0, 0, new long[0]);
    for (var replica : replicas) {
      checkpoints.addReplica(replica.checkpoint(), replica.sequence(), replica.byteCount());
    }
    checkpoints.deleteOrphanFiles();
    storedReplicas = replicas.stream().map(ReplayedState.StoredReplica::checkpoint).toList();
    isFirstRun = state.nodeId == 0;
    if (isFirstRun) {
      state.nodeId = Ids.generateNodeId(scheduler.getRandom());
    }
    checkpointNode();
  }

  /** Returns whether the node id was generated at this start, so that no earlier run had it. */
  public boolean isFirstRun() {
    return isFirstRun;
  }

  public long getNodeId() {
    return state.nodeId;
  }

  public @Nullable ClusterMap getMap() {
    return state.map;
  }

  public CommitPositions getCommitPositions() {
    return commitPositions;
  }

  public StopTicketFile getStopTicketFile() {
    return stopTicketFile;
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  public DiskSegmentStorage getSegments() {
    return segments;
  }

  public SpilledCommands getSpilledCommands() {
    return state.spilledCommands;
  }

  /** Returns the replicas that the WAL held, once. Their logs may have {@link SpilledCommands}. */
  public List<ReplicaCheckpoint> takeStoredReplicas() {
    List<ReplicaCheckpoint> replicas = storedReplicas;
    storedReplicas = List.of();
    return replicas;
  }

  public void setMap(ClusterMap map) {
    state.map = map;
    checkpointNode();
  }

  /** See {@link HistoryChange#pendingHistories}. */
  public List<ClusterHistory> getPendingHistories() {
    return state.pendingHistories;
  }

  /** Sets the history of the map, and logs it before all later records. */
  public void saveHistory(ClusterHistory history, List<ClusterHistory> pendingHistories) {
    wal.append(CODEC.encode(new HistoryChange(history, pendingHistories)));
    state.pendingHistories = pendingHistories;
    requireNonNull(state.map).setHistory(history);
  }

  public void saveMapChange(List<Fact> facts) {
    wal.appendLazily(CODEC.encode(new MapChange(facts)));
    if (facts.stream()
        .anyMatch(fact -> fact instanceof CollectionRecord record && record.isDeleted())) {
      state.removedMemberIds.keySet().removeIf(this::isOfDeletedCollection);
      commitPositions.releaseSlots(this::isOfDeletedCollection);
    }
  }

  /**
   * Stores the map's committed and enabled feature levels if one has risen, which changes no fact.
   */
  public void saveFeatureLevel() {
    ClusterMap map = state.map;
    if (map != null
        && (map.getCommittedFeatureLevel() > savedFeatureLevel
            || map.getEnabledFeatureLevel() > savedEnabledFeatureLevel)) {
      savedFeatureLevel = map.getCommittedFeatureLevel();
      savedEnabledFeatureLevel = map.getEnabledFeatureLevel();
      var delta =
          new MapDelta(
              map.getClusterId(),
              map.getSettings(),
              0,
              List.of(),
              new long[0],
              savedFeatureLevel,
              savedEnabledFeatureLevel,
              map.getHistory().evictions());
      wal.append(CODEC.encode(new MapPart(delta)));
    }
    if (map != null
        && savedFeatureLevel > syncingFeatureLevel
        && savedFeatureLevel <= FeatureLevel.CURRENT
        // A node of 0.6.0 decides by the stored records alone whether it may start.
        && savedFeatureLevel <= FeatureLevel.getClusterLevel(map.getNodes())) {
      int level = savedFeatureLevel;
      syncingFeatureLevel = level;
      whenAllDurable(() -> durableFeatureLevel = level);
    }
  }

  /** Returns the committed level on the disk, below which no release starts on it. */
  public int getDurableFeatureLevel() {
    return durableFeatureLevel;
  }

  public void whenAllDurable(Runnable task) {
    wal.whenDurable(wal.getLastSequence(), task);
  }

  /** Appends a record. A deferrable one may wait for the sync of another. */
  public long appendRecord(ReplicaAppend append, boolean isDeferrable) {
    byte[] payload = CODEC.encode(append);
    return isDeferrable ? wal.appendLazily(payload) : wal.append(payload);
  }

  public long checkpointReplica(ReplicaCheckpoint checkpoint) {
    limitLogFileSize();
    byte[] payload = CODEC.encode(checkpoint);
    long sequence = wal.append(payload);
    checkpoints.addReplica(checkpoint, sequence, payload.length);
    return sequence;
  }

  public void removeReplica(long groupId, long memberId) {
    if (!isOfDeletedCollection(groupId)) {
      state.removedMemberIds.put(groupId, memberId);
    }
    checkpoints.remove(groupId, wal.append(CODEC.encode(new ReplicaRemoval(groupId, memberId))));
  }

  /** Returns whether the node has forgotten {@code memberId} or a later member of the group. */
  public boolean isRemoved(long groupId, long memberId) {
    return memberId <= state.removedMemberIds.get(groupId) || isOfDeletedCollection(groupId);
  }

  private boolean isOfDeletedCollection(long groupId) {
    return state.map != null && state.map.getCollections().isDeleted(Ids.getCollectionId(groupId));
  }

  /** Returns the files of the group's last checkpoint. */
  public long[] getCheckpointFileIds(long groupId) {
    return checkpoints.getFileIds(groupId);
  }

  /** Deletes a file that no store has opened, once no checkpoint names it. */
  public void releaseFile(long fileId) {
    checkpoints.releaseFile(fileId);
  }

  /** Undoes the releases of a file that a checkpoint still names, and that a store has opened. */
  public void retainFile(long fileId) {
    checkpoints.retainFile(fileId);
  }

  /** Returns whether the disk is so full that only the WAL may grow, and only for deletes. */
  public boolean isDiskFull() {
    return reserve.isInUse();
  }

  /** Returns the space that the WAL can still fill, as a fraction of the reserve's size. */
  public double getUsableReserveFraction() {
    return (double) (reserve.getUsableBytes(0) - wal.getPendingBytes()) / reserveBytes;
  }

  /** Returns the space that a restart of a node needs in this WAL, as such a fraction. */
  public double getRestartReserveFraction() {
    long restartBytes =
        checkpoints.getMetadataBytes(NODE_SUBJECT)
            + RESTART_BYTES_PER_GROUP * checkpoints.getSubjectCount();
    return (double) restartBytes / reserveBytes;
  }

  /**
   * Releases the reserve if less than its size is free. Call it when flushes stall: a full write
   * buffer stops the WAL's writes, so none of them would fail and release it.
   */
  public void releaseReserveIfSpaceIsLow() {
    if (!isDiskFull() && reserve.getUsableBytes(Long.MAX_VALUE) < reserveBytes) {
      reserve.release();
    }
  }

  /**
   * Has {@link #truncateLog} replace all present log files, and returns the sequence after them.
   */
  public long expireLog() {
    return checkpoints.expireLog();
  }

  /**
   * Shortens the WAL, and passes each group that needs a newer checkpoint to {@code
   * checkpointGroup}. Call it periodically. On a full disk it keeps the WAL as short as possible,
   * if the checkpoints fit.
   *
   * @param bufferedBytes the size of the rows that are in no segment, which checkpoints include
   */
  public void truncateLog(long minWalBytes, long bufferedBytes, LongConsumer checkpointGroup) {
    long[] dueSubjectIds = checkpoints.truncateLog(isDiskFull() ? 0 : minWalBytes);
    if (!wal.isStalled()) {
      reserve.tryAllocate();
    }
    if (!isDiskFull()) {
      urgentEndSequence = 0;
      residualBytes = 0;
    }
    if (wal.isStalled() || (isDiskFull() && !hasSpaceForCheckpoints(bufferedBytes))) {
      return;
    }
    writeCheckpoints(dueSubjectIds, checkpointGroup);
  }

  /**
   * Frees the oldest WAL file on a full disk that has no room for all checkpoints at once. It
   * passes the groups that need this file to {@code checkpointGroup}, if their checkpoints fit.
   *
   * @param getUnflushedBytes returns the size of a group's buffered rows, open intents and
   *     uncommitted entries
   * @return whether new commands must wait, because they would take the space that this needs
   */
  public boolean freeOldestLogFile(
      LongUnaryOperator getUnflushedBytes, LongConsumer checkpointGroup) {
    // Spare files do not count: where they are needed, deleting a WAL file frees no usable space.
    long freeBytes =
        reserve.getUsableBytes(Long.MAX_VALUE)
            - wal.getPendingBytes()
            - reserve.getSpareFileBytes() / 2;
    if (!isDiskFull() || wal.isStalled() || freeBytes <= 0) {
      return false;
    }
    limitLogFileSize();
    LongUnaryOperator estimateBytes =
        subjectId ->
            checkpoints.getMetadataBytes(subjectId) + getUnflushedBytes.applyAsLong(subjectId);
    long obsoleteBytes =
        wal.getTotalBytes()
            - Arrays.stream(checkpoints.findSubjectsBefore(Long.MAX_VALUE))
                .map(estimateBytes)
                .sum();
    long[] subjectIds =
        checkpoints.findSubjectsBefore(wal.getRetentionBoundary(wal.getTotalBytes() - 1));
    if (subjectIds.length == 0 || Arrays.stream(subjectIds).map(estimateBytes).sum() >= freeBytes) {
      return false;
    }
    long peakBytes = checkpoints.estimatePeakGrowthBytes(estimateBytes);
    boolean isUrgent = isTruncationUrgent(obsoleteBytes + peakBytes, freeBytes - peakBytes);
    if (isUrgent
        || obsoleteBytes > 2 * reserve.getSpareFileBytes()
        || checkpoints.hasExpiredFiles()) {
      writeCheckpoints(subjectIds, checkpointGroup);
    }
    return isUrgent;
  }

  /** Returns whether a file remains for whose replacement new commands should wait. */
  public boolean hasUrgentLogFiles() {
    return wal.getFirstSequence() < urgentEndSequence;
  }

  /**
   * Obsolete records are in the newest files, so all files must be replaced while that still fits.
   *
   * @param gainBytes an upper bound on what that adds to {@code surplusBytes}
   * @param surplusBytes the free space that it does not need
   */
  private boolean isTruncationUrgent(long gainBytes, long surplusBytes) {
    if (urgentEndSequence != 0 && !hasUrgentLogFiles()) {
      urgentEndSequence = 0;
      residualBytes = gainBytes;
    }
    residualBytes = Math.max(0, Math.min(residualBytes, gainBytes));
    long fileBytes = reserve.getSpareFileBytes();
    if (urgentEndSequence == 0
        && surplusBytes > 0
        && surplusBytes < fileBytes
        && gainBytes - residualBytes > Math.max(surplusBytes / 2, fileBytes / 8)) {
      urgentEndSequence = wal.endFile();
    }
    return urgentEndSequence != 0;
  }

  /** The checkpoints of a small file need little free space to be written again. */
  private void limitLogFileSize() {
    if (isDiskFull()
        && wal.getCurrentFileBytes() > reserve.getSpareFileBytes()
        && reserve.getUsableBytes(Long.MAX_VALUE) > 0) {
      wal.endFile();
    }
  }

  /**
   * Returns the size in a checkpoint of {@code rowCount} rows with {@code componentCount} floats.
   */
  public static long computeRowBytes(long rowCount, long componentCount) {
    return 2 * Long.BYTES * rowCount + Float.BYTES * componentCount;
  }

  private void writeCheckpoints(long[] subjectIds, LongConsumer checkpointGroup) {
    for (long subjectId : subjectIds) {
      if (subjectId != NODE_SUBJECT) {
        checkpointGroup.accept(subjectId);
      } else if (unwrittenPages == null) {
        checkpointNode();
      }
    }
  }

  /** A checkpoint that does not fit would stall the WAL, and the estimate is not exact. */
  private boolean hasSpaceForCheckpoints(long bufferedBytes) {
    long byteCount = checkpoints.getCheckpointBytes() + bufferedBytes;
    return 2 * byteCount + wal.getPendingBytes() < reserve.getUsableBytes(byteCount);
  }

  private void checkpointNode() {
    ClusterMap map = state.map;
    savedFeatureLevel = map == null ? 0 : map.getCommittedFeatureLevel();
    savedEnabledFeatureLevel = map == null ? 0 : map.getEnabledFeatureLevel();
    List<ReplicaRemoval> removals =
        state.removedMemberIds.long2LongEntrySet().stream()
            .map(entry -> new ReplicaRemoval(entry.getLongKey(), entry.getLongValue()))
            .toList();
    Iterator<MapDelta> pages =
        map == null ? Collections.emptyIterator() : MapServer.splitMap(map).iterator();
    byte[] payload =
        CODEC.encode(
            new NodeCheckpoint(
                state.nodeId,
                map == null ? null : pages.next(),
                removals,
                List.of(),
                null,
                null,
                state.pendingHistories));
    unwrittenPages = pages;
    writeNextPage(pages, wal.append(payload), payload.length);
  }

  /** Continues the checkpoint at {@code sequence}, unless a later one has begun. */
  private void writeNextPage(Iterator<MapDelta> pages, long sequence, int byteCount) {
    if (!pages.equals(unwrittenPages)) {
      return;
    }
    if (pages.hasNext()) {
      byte[] payload = CODEC.encode(new MapPart(pages.next()));
      wal.appendLazily(payload);
      scheduler.schedule(
          PAGE_INTERVAL_NANOS, () -> writeNextPage(pages, sequence, byteCount + payload.length));
    } else {
      unwrittenPages = null;
      checkpoints.add(NODE_SUBJECT, sequence, byteCount, new long[0]);
    }
  }
}
