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
import java.util.stream.Stream;

/** The last step of a prune: erases the versions that a bucket has kept of deleted objects. */
final class VersionEraser {
  private final Repository repository;
  private final List<DeletedObject> data;
  private final List<DeletedObject> records;

  private VersionEraser(
      Repository repository, List<DeletedObject> data, List<DeletedObject> records) {
    this.repository = repository;
    this.data = data;
    this.records = records;
  }

  /** Returns an eraser for the objects that are deleted now; it ignores later deletions. */
  static VersionEraser listVersions(Repository repository) {
    return new VersionEraser(
        repository, repository.listDeletedData(), repository.listDeletedRecords());
  }

  boolean isEmpty() {
    return data.isEmpty() && records.isEmpty();
  }

  Stream<String> streamDataKeys() {
    return data.stream().map(DeletedObject::key);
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
   * backup is in {@code namedIds}, or is older than {@code keepCount} backups of one cluster.
   */
  void eraseVersions(Set<Long> namedIds, int keepCount) {
    Set<Long> recoverableIds = findRecoverableIds(records);
    Collection<List<Long>> keptIdLists = listCompleteIdsByCluster();
    String unexpiredIds =
        recoverableIds.stream()
            .filter(id -> !namedIds.contains(id))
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
    eraseObjects(data);
    eraseObjects(records);
  }

  /** Each list is in ascending order. */
  private Collection<List<Long>> listCompleteIdsByCluster() {
    return BackupInfo.readAll(repository, repository.listBackups()).stream()
        .filter(backup -> backup.manifest() != null)
        .map(backup -> requireNonNull(backup.manifest()).start())
        .collect(groupingBy(BackupStart::clusterId, mapping(BackupStart::id, toList())))
        .values();
  }

  private void eraseObjects(List<DeletedObject> objects) {
    List<String> refusals =
        Requests.runAll(objects, repository::tryEraseObject).stream()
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
