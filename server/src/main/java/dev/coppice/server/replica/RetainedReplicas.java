package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.replica.snapshot.PinnedImage;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps copies of the replicas that a repair makes drop their rows, until that repair has finished.
 * A copy shares the segment files of its original. It is stored as a checkpoint, whose subject id
 * no group has.
 */
public final class RetainedReplicas {

  /** Marks a subject id whose low {@link #WIDE_ID_BITS} are the group id; otherwise 32 are. */
  private static final long WIDE_ID_FLAG = 1L << 61;

  private static final int WIDE_ID_BITS = 54;

  private record Copy(ReplicaCheckpoint checkpoint, StateMachine machine) {}

  private final ReplicaSet replicas;
  private final Map<Long, Copy> copiesBySubjectId = new TreeMap<>();

  RetainedReplicas(ReplicaSet replicas) {
    this.replicas = replicas;
  }

  /** Returns whether {@code checkpoint} is of a copy. */
  static boolean isCopy(ReplicaCheckpoint checkpoint) {
    return checkpoint.groupId() < Long.MIN_VALUE / 2;
  }

  /** Returns the copies, with negated member ids, which tell them from their originals. */
  public List<HaltedReplica> getAll() {
    return copiesBySubjectId.values().stream()
        .map(
            copy ->
                new HaltedReplica(
                    getGroupId(copy.checkpoint()),
                    -copy.checkpoint().memberId(),
                    copy.checkpoint().raft(),
                    copy.machine()))
        .toList();
  }

  /** Copies the present state of {@code replica}, in place of an earlier copy of that member. */
  public void retainReplica(Replica replica) {
    NodeContext context = replicas.context;

    long groupId = replica.getGroupId();
    long memberId = replica.getRaft().getMemberId();
    long subjectId = chooseSubjectId(groupId, memberId);
    try (var pinned = new PinnedImage(replica.getMachine())) {
      var checkpoint =
          new ReplicaCheckpoint(
              subjectId, memberId, replica.getRaft().getPersistentState(), pinned.getImage());
      // The files are open, so this reads none of them.
      List<PointStore> stores =
          checkpoint.image().stores().stream()
              .map(
                  manifest ->
                      PointStore.open(
                          context.map().getCollectionOf(groupId).dimension(),
                          Ids.isCell(groupId),
                          context.catalog(),
                          context.tuning().store(),
                          manifest))
              .toList();
      addCopy(checkpoint, stores);
      writeCheckpoint(subjectId);
    }
  }

  public void removeAll() {
    copiesBySubjectId.forEach(
        (subjectId, copy) -> {
          replicas.store.removeReplica(subjectId, copy.checkpoint().memberId());
          copy.machine().close();
        });
    copiesBySubjectId.clear();
  }

  /** Writes the copy's checkpoint again, if {@code subjectId} is that of a copy. */
  void writeCheckpoint(long subjectId) {
    Copy copy = copiesBySubjectId.get(subjectId);
    if (copy != null) {
      replicas.store.checkpointReplica(copy.checkpoint());
    }
  }

  /** Opens the copies that the WAL held, then runs {@code onDone}. */
  void openCopies(List<ReplicaCheckpoint> checkpoints, Runnable onDone) {
    if (checkpoints.isEmpty()) {
      onDone.run();
      return;
    }
    ReplicaCheckpoint checkpoint = checkpoints.getFirst();
    long[] fileIds = checkpoint.image().getFileIds();
    Runnable openOthers = () -> openCopies(checkpoints.subList(1, checkpoints.size()), onDone);
    replicas.openStores(
        getGroupId(checkpoint),
        checkpoint.image(),
        stores -> {
          Arrays.stream(fileIds).forEach(replicas.store::retainFile);
          addCopy(checkpoint, stores);
          openOthers.run();
        },
        () -> {
          replicas.getScrubber().reportCorruption(getGroupId(checkpoint), true, fileIds);
          Arrays.stream(fileIds).forEach(replicas.store::releaseFile);
          replicas.store.removeReplica(checkpoint.groupId(), checkpoint.memberId());
          openOthers.run();
        });
  }

  private void addCopy(ReplicaCheckpoint checkpoint, List<PointStore> stores) {
    StateMachine machine =
        replicas.factory.createMachine(
            getGroupId(checkpoint), checkpoint.image().metadata(), stores);
    Copy previous = copiesBySubjectId.put(checkpoint.groupId(), new Copy(checkpoint, machine));
    if (previous != null) {
      previous.machine().close();
    }
  }

  /** The id of a group outside the default collection leaves no bits for the incarnation. */
  private long chooseSubjectId(long groupId, long memberId) {
    if (Ids.getCollectionId(groupId) == CollectionSpec.DEFAULT_ID) {
      return Long.MIN_VALUE
          | Ids.getIncarnation(memberId) << Integer.SIZE
          | Integer.toUnsignedLong(Math.toIntExact(groupId));
    }
    long subjectId = Long.MIN_VALUE | WIDE_ID_FLAG | (groupId & ((1L << WIDE_ID_BITS) - 1));
    for (Copy copy;
        (copy = copiesBySubjectId.get(subjectId)) != null
            && copy.checkpoint().memberId() != memberId; ) {
      subjectId += 1L << WIDE_ID_BITS;
    }
    return subjectId;
  }

  private static long getGroupId(ReplicaCheckpoint checkpoint) {
    long subjectId = checkpoint.groupId();
    int otherBitCount = Long.SIZE - ((subjectId & WIDE_ID_FLAG) == 0 ? Integer.SIZE : WIDE_ID_BITS);
    return subjectId << otherBitCount >> otherBitCount;
  }
}
