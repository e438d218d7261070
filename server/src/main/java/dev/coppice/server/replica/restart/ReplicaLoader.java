package dev.coppice.server.replica.restart;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.replica.Attachments;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.maintenance.Scrubber;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Starts the replicas that the WAL held. Their files are verified in parallel, and no replica
 * starts before all are known to be intact or have been dropped.
 */
public final class ReplicaLoader {
  private final ReplicaSet replicas;
  private final List<ReplicaCheckpoint> checkpoints;

  /** Those of deleted collections, whose settings the map may have forgotten. */
  private final List<ReplicaCheckpoint> deletedCheckpoints;

  private final Runnable onDone;
  private final Map<Long, List<PointStore>> storesByGroupId = new HashMap<>();
  private int completedCount;

  public ReplicaLoader(ReplicaSet replicas, List<ReplicaCheckpoint> checkpoints, Runnable onDone) {
    this.replicas = replicas;
    CollectionTable collections = replicas.context.map().getCollections();
    Map<Boolean, List<ReplicaCheckpoint>> checkpointsByDeletion =
        checkpoints.stream()
            // All nodes then elect the leaders of their groups in about the same order.
            .sorted(
                Comparator.comparingInt(checkpoint -> Ids.getCollectionId(checkpoint.groupId())))
            .collect(
                Collectors.partitioningBy(
                    checkpoint ->
                        collections.isDeleted(Ids.getCollectionId(checkpoint.groupId()))));
    this.checkpoints = requireNonNull(checkpointsByDeletion.get(false));
    deletedCheckpoints = requireNonNull(checkpointsByDeletion.get(true));
    this.onDone = onDone;
  }

  public void start() {
    for (ReplicaCheckpoint checkpoint : deletedCheckpoints) {
      Arrays.stream(checkpoint.image().getFileIds()).forEach(replicas.store::releaseFile);
      replicas.store.removeReplica(checkpoint.groupId(), checkpoint.memberId());
    }
    for (ReplicaCheckpoint checkpoint : checkpoints) {
      replicas.openStores(
          checkpoint.groupId(),
          checkpoint.image(),
          stores -> {
            storesByGroupId.put(checkpoint.groupId(), stores);
            completeOne();
          },
          () -> {
            dropReplica(checkpoint);
            completeOne();
          });
    }
    if (checkpoints.isEmpty()) {
      onDone.run();
    }
  }

  private void dropReplica(ReplicaCheckpoint checkpoint) {
    replicas
        .getScrubber()
        .reportCorruption(
            checkpoint.groupId(),
            isSoleCopy(checkpoint) || checkpoint.raft().hardState().isHalted(),
            checkpoint.image().getFileIds());
    Arrays.stream(checkpoint.image().getFileIds()).forEach(replicas.store::releaseFile);
    if (isSoleCopy(checkpoint)) {
      replicas.store.removeReplica(checkpoint.groupId(), checkpoint.memberId());
    }
  }

  private static boolean isSoleCopy(ReplicaCheckpoint checkpoint) {
    Configuration configuration =
        checkpoint.raft().entries().reversed().stream()
            .map(Entry::configuration)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(checkpoint.raft().snapshot().configuration());
    return Scrubber.isSoleVoter(configuration, checkpoint.memberId());
  }

  private void completeOne() {
    if (++completedCount < checkpoints.size()) {
      return;
    }
    for (ReplicaCheckpoint checkpoint : checkpoints) {
      List<PointStore> stores = storesByGroupId.get(checkpoint.groupId());
      if (stores != null) {
        // After a split, a dropped replica may have released files that this one shares.
        Arrays.stream(checkpoint.image().getFileIds()).forEach(replicas.store::retainFile);
        int machineStoreCount = stores.size() - checkpoint.attachmentIds().length;
        Replica replica =
            replicas.startReplica(
                checkpoint.groupId(),
                checkpoint.memberId(),
                checkpoint.raft(),
                checkpoint.image().metadata(),
                stores.subList(0, machineStoreCount),
                new Attachments.Stores(
                    checkpoint.attachmentIds(), stores.subList(machineStoreCount, stores.size())));
        replica.startSuspended();
      } else if (!isSoleCopy(checkpoint)) {
        replicas.startEmptyReplica(checkpoint.groupId(), checkpoint.memberId());
      }
    }
    onDone.run();
  }
}
