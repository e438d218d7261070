package dev.coppice.server.persistence;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.persistence.WalRecord.HistoryChange;
import dev.coppice.server.persistence.WalRecord.MapChange;
import dev.coppice.server.persistence.WalRecord.MapPart;
import dev.coppice.server.persistence.WalRecord.NodeCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaAppend;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.persistence.WalRecord.ReplicaRemoval;
import dev.coppice.server.persistence.WalRecord.WitnessChange;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of replaying the WAL. */
public final class ReplayedState {
  private record ReplayedReplica(
      long sequence,
      int byteCount,
      ReplicaCheckpoint checkpoint,
      PersistentState.Replayer replayer,
      ByteCounter heapBytes) {}

  private static final class ByteCounter {
    long count;
  }

  /** A replica's last checkpoint, brought up to date, and its WAL sequence and stored size. */
  public record StoredReplica(long sequence, int byteCount, ReplicaCheckpoint checkpoint) {}

  private final Long2ObjectMap<ReplayedReplica> replicas = new Long2ObjectLinkedOpenHashMap<>();
  final Long2LongMap removedMemberIds = new Long2LongLinkedOpenHashMap();

  final SpilledCommands spilledCommands = new SpilledCommands();
  private final long maxCommandBytes;
  private long commandBytes;
  long nodeId;
  @Nullable ClusterMap map;
  List<ClusterHistory> pendingHistories = List.of();

  /** Appended commands take up to {@code maxCommandBytes} of heap. Further ones are spilled. */
  ReplayedState(long maxCommandBytes) {
    this.maxCommandBytes = maxCommandBytes;
  }

  /**
   * Applies one record. One whose checkpoint was deleted is skipped: a later checkpoint covers it.
   */
  void replayRecord(long sequence, int byteCount, WalRecord walRecord) {
    switch (walRecord) {
      case NodeCheckpoint checkpoint -> {
        nodeId = checkpoint.nodeId();
        pendingHistories = checkpoint.pendingHistories();

        // A crash can prevent the later pages, whose facts the earlier records then supply.
        if (checkpoint.map() != null && map != null) {
          map.merge(checkpoint.map());
        } else if (checkpoint.map() != null) {
          map = ClusterMap.create(checkpoint.map());
        }
        checkpoint
            .removals()
            .forEach(removal -> removedMemberIds.put(removal.groupId(), removal.memberId()));
      }
      case MapPart part -> {
        if (map != null) {
          map.merge(part.delta());
        }
      }
      case MapChange change -> {
        if (map != null) {
          map.learnFacts(change.facts());
        }
      }
      case HistoryChange change -> {
        pendingHistories = change.pendingHistories();
        if (map != null) {
          map.setHistory(change.history());
        }
      }
      case WitnessChange _ -> {}
      case ReplicaCheckpoint checkpoint ->
          releaseCommands(
              replicas.put(
                  checkpoint.groupId(),
                  new ReplayedReplica(
                      sequence,
                      byteCount,
                      checkpoint,
                      new PersistentState.Replayer(checkpoint.raft()),
                      new ByteCounter())));
      case ReplicaAppend append -> {
        ReplayedReplica replica = replicas.get(append.groupId());
        if (replica != null) {
          replica
              .replayer()
              .replayRecord(
                  append.hardState(),
                  append.entries().stream().map(entry -> chargeCommand(replica, entry)).toList());
        }
      }
      case ReplicaRemoval removal -> {
        releaseCommands(replicas.remove(removal.groupId()));
        removedMemberIds.put(removal.groupId(), removal.memberId());
      }
    }
  }

  private Entry chargeCommand(ReplayedReplica replica, Entry entry) {
    if (commandBytes + entry.command().length > maxCommandBytes) {
      return spilledCommands.spillCommand(entry);
    }
    commandBytes += entry.command().length;
    replica.heapBytes().count += entry.command().length;
    return entry;
  }

  private void releaseCommands(@Nullable ReplayedReplica superseded) {
    commandBytes -= superseded == null ? 0 : superseded.heapBytes().count;
  }

  /** Returns the replicas and forgets them, so that their logs can be collected later. */
  List<StoredReplica> takeReplicas() {
    var replayed = new ArrayList<StoredReplica>();
    for (ReplayedReplica replica : replicas.values()) {
      ReplicaCheckpoint old = replica.checkpoint();
      replayed.add(
          new StoredReplica(
              replica.sequence(),
              replica.byteCount(),
              new ReplicaCheckpoint(
                  old.groupId(),
                  old.memberId(),
                  replica.replayer().getState(),
                  old.image(),
                  old.attachmentIds())));
    }
    replicas.clear();
    return replayed;
  }
}
