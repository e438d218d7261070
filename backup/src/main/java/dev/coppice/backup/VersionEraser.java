package dev.coppice.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore.DeletedObject;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/** The last step of a prune: erases the versions that a bucket has kept of deleted objects. */
final class VersionEraser {
  private final Repository repository;

  VersionEraser(Repository repository) {
    this.repository = repository;
  }

  /** Returns the deleted backups that were complete, and that an operator could undelete. */
  static Set<Long> findRecoverableIds(List<DeletedObject> records) {
    return records.stream()
        .filter(object -> !object.versionIds().isEmpty())
        .map(DeletedObject::key)
        .filter(key -> key.equals(Repository.getManifestKey(Repository.getBackupId(key))))
        .map(Repository::getBackupId)
        .collect(toCollection(TreeSet::new));
  }

  /**
   * A delete marker does not show who has added it. So this erases nothing unless each recoverable
   * backup is in {@code expiredIds}, or is older than {@code keepCount} backups of one cluster.
   */
  void eraseVersions(Set<Long> expiredIds, int keepCount) {
    List<DeletedObject> data = repository.listDeletedData();
    List<DeletedObject> records = repository.listDeletedRecords();
    if (data.isEmpty() && records.isEmpty()) {
      return;
    }
    Set<Long> recoverableIds = findRecoverableIds(records);
    Collection<List<Long>> keptIdLists = listCompleteIdsByCluster();
    String unexpiredIds =
        recoverableIds.stream()
            .filter(id -> !expiredIds.contains(id))
            .filter(
                id ->
                    keptIdLists.stream()
                        .noneMatch(
                            ids -> ids.size() >= keepCount && ids.get(ids.size() - keepCount) > id))
            .map(BackupIds::formatId)
            .collect(joining(","));
    if (!unexpiredIds.isEmpty()) {
      throw new CoppiceException(
          ErrorCode.CONFLICT,
          ("no old version was erased, because the bucket has those of deleted backups that this"
                  + " prune does not expire. If their deletion was an accident, remove the delete"
                  + " markers; otherwise erase them with --backup %s")
              .formatted(unexpiredIds));
    }
    // The uploads of a failed backup stay locked for a whole retention period. If it began after
    // the oldest kept backup, they have no point that was deleted before that one began.
    long oldestKeptSequence =
        keptIdLists.stream()
            .mapToLong(ids -> BackupIds.getSequence(ids.getFirst()))
            .max()
            .orElse(Long.MAX_VALUE);
    LongPredicate mayRemain =
        id ->
            !recoverableIds.contains(id)
                && (BackupIds.getSequence(id) > oldestKeptSequence
                    || keptIdLists.stream().anyMatch(ids -> ids.contains(id)));
    eraseObjects(data, mayRemain);
    eraseObjects(records, mayRemain);
  }

  /** Each list is in ascending order. */
  private Collection<List<Long>> listCompleteIdsByCluster() {
    return BackupInfo.readAll(repository, repository.listBackups()).stream()
        .filter(backup -> backup.manifest() != null)
        .map(backup -> requireNonNull(backup.manifest()).start())
        .collect(groupingBy(BackupStart::clusterId, mapping(BackupStart::id, toList())))
        .values();
  }

  /** Throws for a refusal, unless {@code mayRemain} accepts the id of the object's backup. */
  private void eraseObjects(List<DeletedObject> objects, LongPredicate mayRemain) {
    List<String> refusals =
        Requests.runAll(
                objects,
                object ->
                    repository
                        .tryEraseObject(object)
                        .filter(_ -> !mayRemain.test(Repository.getBackupId(object.key()))))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (!refusals.isEmpty()) {
      String message =
          ("the bucket keeps old versions of deleted objects (count=%d), which may have deleted"
                  + " points: %s. Prune again after their retention period, or with the permission"
                  + " s3:DeleteObjectVersion")
              .formatted(refusals.size(), refusals.getFirst());
      throw new UncheckedIOException(message, new IOException(message));
    }
  }
}
