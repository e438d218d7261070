package dev.coppice.server.persistence;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.NodeMessage.DiskPosition;
import dev.coppice.server.persistence.WalRecord.MapChange;
import dev.coppice.server.persistence.WalRecord.NodeCheckpoint;
import dev.coppice.server.persistence.WalRecord.PendingCheck;
import dev.coppice.server.persistence.WalRecord.ReplicaAppend;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaRemoval;
import dev.coppice.server.persistence.WalRecord.WitnessChange;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.runtime.Workers;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.DiskSegmentStorage;
import dev.coppice.server.storage.WriteAheadLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a node: its identity, its map and the logs and checkpoints of its replicas.
 */
public final class NodeStore {
  /** The file by which an operator declares that a copied data directory is current. */
  public static final String ACCEPT_COPY_FILE = "accept-copy";

  /** The subject id of the node's own checkpoint, which no group has. */
  private static final long NODE_SUBJECT = 0;

  private static final RecordCodec<WalRecord> CODEC = RecordCodec.of(WalRecord.class);

  private final WriteAheadLog wal;
  private final DiskSegmentStorage segments;
  private final CheckpointTracker checkpoints;
  private final RecoveredState state = new RecoveredState();
  private final boolean isRestart;
  private final PendingCheck bootCheck;
  private final long bootId;
  private final Long2ObjectMap<DiskPosition> unsavedPositions =
      new Long2ObjectLinkedOpenHashMap<>();
  private List<ReplicaCheckpoint> recoveredReplicas;

  /**
   * Replays the WAL. An empty disk gets a new node id.
   *
   * @throws dev.coppice.server.storage.CorruptLogException if synced data is damaged
   */
  public NodeStore(Disk disk, Scheduler scheduler, Workers workers, NodeTuning tuning) {
    wal =
        WriteAheadLog.open(
            disk,
            scheduler,
            workers,
            tuning.walFileBytes(),
            walRecord -> state.replay(walRecord.sequence(), CODEC.decode(walRecord.payload())));
    bootId = scheduler.getRandom().nextLong();
    isRestart = wal.getLastSequence() > 0;
    bootCheck = createBootCheck(disk);
    BootMarker marker = BootMarker.create(disk, bootId);
    state.bootMarker = marker;
    state.pendingCheck = bootCheck;
    segments = new DiskSegmentStorage(disk);
    checkpoints = new CheckpointTracker(wal, segments, workers);
    List<RecoveredState.RecoveredReplica> replicas = state.takeReplicas();
    replicas.sort(Comparator.comparingLong(RecoveredState.RecoveredReplica::sequence));
    // The old node checkpoint is somewhere in the log, so all of it stays until the new one is
    // durable.
    checkpoints.add(NODE_SUBJECT, 0, 0, new long[0]);
    for (var replica : replicas) {
      checkpoints.add(
          replica.checkpoint().groupId(),
          replica.sequence(),
          0,
          replica.checkpoint().image().getFileIds());
    }
    checkpoints.deleteOrphanFiles();
    recoveredReplicas = replicas.stream().map(RecoveredState.RecoveredReplica::checkpoint).toList();
    if (state.nodeId == 0) {
      state.nodeId = Ids.generateNodeId(scheduler.getRandom());
    }
    checkpointNode();
    whenAllDurable(
        () -> {
          marker.deleteOtherMarkers(disk);
          disk.delete(ACCEPT_COPY_FILE);
        });
  }

  private PendingCheck createBootCheck(Disk disk) {
    PendingCheck check =
        Objects.requireNonNullElse(
            state.pendingCheck, new PendingCheck(wal.getLastSequence(), false));
    boolean isCopy =
        check.isCopy()
            || state.bootMarker == null
            || !state.bootMarker.isOriginal(disk)
            || wal.isTailReplaced();
    return new PendingCheck(
        check.bootSequence(), isRestart && isCopy && !disk.list().contains(ACCEPT_COPY_FILE));
  }

  public long getNodeId() {
    return state.nodeId;
  }

  public @Nullable ClusterMap getMap() {
    return state.map;
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  public DiskSegmentStorage getSegments() {
    return segments;
  }

  public DiskPosition getPosition() {
    return new DiskPosition(
        state.nodeId, bootId, bootCheck.bootSequence(), wal.getDurableSequence());
  }

  /** Returns whether the node got its identity in an earlier run. */
  public boolean isRestart() {
    return isRestart;
  }

  /** Returns whether the files may not be the ones that the node last wrote. */
  public boolean isCopy() {
    return bootCheck.isCopy();
  }

  /**
   * Records that this copy is current, and passes to {@code onDurable} a position that the copy has
   * from now on, and that its original lacks.
   */
  public void supersedeOriginal(Consumer<DiskPosition> onDurable) {
    long sequence = wal.getLastSequence() + 1;
    state.pendingCheck = new PendingCheck(sequence, true);
    checkpointNode();
    whenAllDurable(
        () ->
            onDurable.accept(
                new DiskPosition(state.nodeId, bootId, bootCheck.bootSequence(), sequence)));
  }

  /**
   * Records that this run has passed its rollback check. The node must not announce its position
   * before {@code onDurable} runs: its next run would claim less than its peers have seen.
   */
  public void completeRollbackCheck(Runnable onDurable) {
    state.pendingCheck = null;
    checkpointNode();
    whenAllDurable(onDurable);
  }

  /** Returns the replicas that the WAL held, once. */
  public List<ReplicaCheckpoint> takeRecoveredReplicas() {
    List<ReplicaCheckpoint> replicas = recoveredReplicas;
    recoveredReplicas = List.of();
    return replicas;
  }

  public void setMap(ClusterMap map) {
    state.map = map;
    checkpointNode();
  }

  public void saveMapChange(List<Fact> facts) {
    wal.appendLazily(CODEC.encode(new MapChange(facts)));
  }

  public void whenAllDurable(Runnable task) {
    wal.whenDurable(wal.getLastSequence(), task);
  }

  /** Appends a record. A deferrable one may wait for the sync of another. */
  public long append(ReplicaAppend append, boolean isDeferrable) {
    byte[] payload = CODEC.encode(append);
    return isDeferrable ? wal.appendLazily(payload) : wal.append(payload);
  }

  public long checkpointReplica(ReplicaCheckpoint checkpoint) {
    return appendCheckpoint(checkpoint.groupId(), checkpoint, checkpoint.image().getFileIds());
  }

  public void removeReplica(long groupId, long memberId) {
    state.removedMemberIds.put(groupId, memberId);
    checkpoints.remove(groupId, wal.append(CODEC.encode(new ReplicaRemoval(groupId, memberId))));
  }

  /** Returns whether the node has forgotten {@code memberId} or a later member of the group. */
  public boolean isRemoved(long groupId, long memberId) {
    return memberId <= state.removedMemberIds.get(groupId);
  }

  /** Returns the files of the group's last checkpoint. */
  public long[] getCheckpointFileIds(long groupId) {
    return checkpoints.getFileIds(groupId);
  }

  /** Deletes a file that no store has opened, once no checkpoint names it. */
  public void releaseFile(long fileId) {
    checkpoints.releaseFile(fileId);
  }

  public DiskPosition getWitnessedPosition(long nodeId) {
    return state.witnessedPositions.getOrDefault(nodeId, new DiskPosition(nodeId, 0, 0, 0));
  }

  /** Remembers a position, unless it is below the last one of that node. */
  public void witness(DiskPosition position) {
    if (position.durableSequence() >= getWitnessedPosition(position.nodeId()).durableSequence()
        && !position.equals(state.witnessedPositions.put(position.nodeId(), position))) {
      unsavedPositions.put(position.nodeId(), position);
    }
  }

  /** Saves the witnessed positions that changed. */
  public void saveWitnessedPositions() {
    if (!unsavedPositions.isEmpty()) {
      wal.appendLazily(CODEC.encode(new WitnessChange(List.copyOf(unsavedPositions.values()))));
      unsavedPositions.clear();
    }
  }

  /**
   * Shortens the WAL, and passes each group that needs a newer checkpoint to {@code
   * checkpointGroup}.
   */
  public void truncateLog(long minWalBytes, LongConsumer checkpointGroup) {
    for (long subjectId : checkpoints.truncateLog(minWalBytes)) {
      if (subjectId == NODE_SUBJECT) {
        checkpointNode();
      } else {
        checkpointGroup.accept(subjectId);
      }
    }
  }

  private void checkpointNode() {
    ClusterMap map = state.map;
    List<ReplicaRemoval> removals =
        state.removedMemberIds.long2LongEntrySet().stream()
            .map(entry -> new ReplicaRemoval(entry.getLongKey(), entry.getLongValue()))
            .toList();
    var checkpoint =
        new NodeCheckpoint(
            state.nodeId,
            map == null ? null : map.createDelta(0),
            removals,
            List.copyOf(state.witnessedPositions.values()),
            state.bootMarker,
            state.pendingCheck);
    appendCheckpoint(NODE_SUBJECT, checkpoint, new long[0]);
  }

  private long appendCheckpoint(long subjectId, WalRecord checkpoint, long[] fileIds) {
    byte[] payload = CODEC.encode(checkpoint);
    long sequence = wal.append(payload);
    checkpoints.add(subjectId, sequence, payload.length, fileIds);
    return sequence;
  }
}
