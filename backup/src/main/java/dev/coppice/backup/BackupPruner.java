package dev.coppice.backup;

import static java.util.Objects.requireNonNull;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.ShardIndex;
import dev.coppice.backup.format.UnreadableObjectException;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Deletes backups, and then the objects that no remaining backup can need. It takes no lock and
 * reads no clock; docs/protocols/backup.md explains why it is safe beside backups and other prunes.
 */
public final class BackupPruner {
  /** What a prune has deleted, and the backups that remain, the oldest first. */
  public record Result(List<Long> deletedIds, long deletedBytes, List<BackupInfo> keptBackups) {}

  private static final int MAX_ATTEMPT_COUNT = 20;

  private final Repository repository;
  private final Map<StoredObject, ShardIndex> indexCache = new HashMap<>();

  public BackupPruner(Repository repository) {
    this.repository = repository;
  }

  /**
   * Keeps the newest {@code keepCount} complete backups of each cluster. An unfinished backup is
   * deleted once a later one of its cluster is complete.
   */
  public Result keepNewest(int keepCount) {
    if (keepCount < 1) {
      throw new IllegalArgumentException("keep=%d is not positive".formatted(keepCount));
    }
    return prune(
        backups -> findExpiredIds(backups, keepCount), /* namedIds= */ Set.of(), keepCount);
  }

  public Result deleteBackups(Set<Long> ids) {
    Set<Long> existingIds = repository.listBackups().getExistingIds();
    if (!existingIds.containsAll(ids)) {
      existingIds.addAll(VersionEraser.findRecoverableIds(repository.listDeletedRecords()));
    }
    for (long id : ids) {
      if (!existingIds.contains(id)) {
        throw new IllegalArgumentException("the target has no backup " + BackupIds.formatId(id));
      }
    }
    return prune(_ -> ids, ids, /* keepCount= */ Integer.MAX_VALUE);
  }

  private static Set<Long> findExpiredIds(List<BackupInfo> backups, int keepCount) {
    var expiredIds = new HashSet<Long>();
    var newerCountsByClusterId = new HashMap<Long, Integer>();
    for (BackupInfo backup : backups.reversed()) {
      BackupStart start = backup.start();
      if (start != null) {
        boolean isUnfinished = backup.manifest() == null && backup.failure() == null;
        int newerCount = newerCountsByClusterId.getOrDefault(start.clusterId(), 0);
        if (newerCount >= (isUnfinished ? 1 : keepCount)) {
          expiredIds.add(backup.id());
        } else if (!isUnfinished) {
          newerCountsByClusterId.put(start.clusterId(), newerCount + 1);
        }
      }
    }
    return expiredIds;
  }

  private Result prune(
      Function<List<BackupInfo>, Set<Long>> selectIds, Set<Long> namedIds, int keepCount) {
    var deletedIds = new TreeSet<Long>();
    long deletedBytes = 0;
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      Repository.Listing listing = repository.listBackups();
      List<BackupInfo> backups = BackupInfo.readAll(repository, listing);
      Set<Long> selectedIds = selectIds.apply(backups);
      var garbage = new Garbage(listing, repository.listData());
      var damageById = new LinkedHashMap<String, String>();
      var readErrorsById = new LinkedHashMap<String, String>();
      for (BackupInfo backup : backups) {
        try {
          if (!selectedIds.contains(backup.id())) {
            garbage.keepBackup(backup);
          }
        } catch (DamagedBackupException e) {
          damageById.put(BackupIds.formatId(backup.id()), String.valueOf(e.getMessage()));
        } catch (UnreadableObjectException e) {
          if (backup.failure() == null) {
            throw e;
          }
          readErrorsById.put(BackupIds.formatId(backup.id()), String.valueOf(e.getMessage()));
        }
      }
      if (!damageById.isEmpty()) {
        if (repository.listBackups().equals(listing)) {
          throw new DamagedBackupException(
              "unusable backups would remain (%s); undelete their objects if the bucket has versions, or delete them first, with --backup %s"
                  .formatted(
                      damageById.firstEntry().getValue(), String.join(",", damageById.keySet())));
        }
        continue;
      }
      if (!readErrorsById.isEmpty()) {
        throw new UnreadableObjectException(
            "%s; the backup may be intact, so try again. Only if it is permanently unreadable, delete it with --backup %s"
                .formatted(
                    readErrorsById.firstEntry().getValue(),
                    String.join(",", readErrorsById.keySet())));
      }
      for (BackupInfo backup : backups) {
        if (selectedIds.contains(backup.id())) {
          repository.deleteMarker(backup.id());
          repository.deleteStart(backup.id());
          // The backup may have become complete in between.
          repository.deleteMarker(backup.id());
          deletedIds.add(backup.id());
        }
      }
      // A backup that starts after this listing builds on one that is in it.
      if (repository.listBackups().startedIds().equals(garbage.keptIds)) {
        deletedBytes += garbage.deleteObjects();
        var eraser = VersionEraser.listVersions(repository);
        if (!eraser.isEmpty()) {
          // Another tool may have deleted objects of a remaining backup since they were marked.
          if (eraser.streamDataKeys().anyMatch(garbage::isKeptData)
              || !garbage.hasSameBackups(repository.listBackups())) {
            continue;
          }
          eraser.eraseVersions(namedIds, keepCount);
        }
        return new Result(
            List.copyOf(deletedIds),
            deletedBytes,
            backups.stream().filter(backup -> garbage.keptIds.contains(backup.id())).toList());
      }
    }
    throw new CoppiceException(
        ErrorCode.CONFLICT,
        "other commands have changed the target during each of %d attempts; prune again"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  /** The listed objects, less those of the backups that remain. */
  private final class Garbage {
    final Set<Long> keptIds = new HashSet<>();
    private final Map<String, Long> sizesByKey;
    private final Set<String> dataKeys;
    private final Set<Long> listedManifestIds;
    private final Set<Long> manifestIds;
    private final Set<Long> orphanedMarkerIds;

    Garbage(Repository.Listing listing, Map<String, Long> sizesByKey) {
      this.sizesByKey = sizesByKey;
      dataKeys = new TreeSet<>(sizesByKey.keySet());
      listedManifestIds = listing.manifestIds();
      manifestIds = new TreeSet<>(listing.manifestIds());
      orphanedMarkerIds = listing.orphanedMarkerIds();
    }

    /** Throws if the backup is damaged: the ones to be deleted may be the last intact ones. */
    void keepBackup(BackupInfo backup) {
      keptIds.add(backup.id());
      manifestIds.remove(backup.id());
      UncheckedIOException failure = backup.failure();
      Manifest manifest = backup.manifest();
      if (failure != null) {
        throw failure;
      } else if (manifest == null) {
        keepUnfinished(requireNonNull(backup.start()));
      } else {
        keepObjects(manifest);
      }
    }

    /**
     * If another prune has deleted the base's manifest, either the backup will find that out and
     * not use the base, or it has become complete since it was read.
     */
    private void keepUnfinished(BackupStart start) {
      dataKeys.removeIf(key -> Repository.getBackupId(key) == start.id());
      manifestIds.remove(start.baseId());
      if (start.baseId() == BackupIds.NONE) {
        return;
      }
      Manifest base = repository.readManifest(start.baseId());
      Manifest manifest = base == null ? repository.readManifest(start.id()) : base;
      if (manifest != null) {
        keepObjects(manifest);
      }
    }

    private void keepObjects(Manifest manifest) {
      List<StoredObject> indexes =
          manifest.streamShards().map(ShardBackup::index).filter(Objects::nonNull).toList();
      indexes.forEach(this::keepObject);
      Requests.runAll(
              indexes.stream().filter(index -> !indexCache.containsKey(index)).toList(),
              index -> Map.entry(index, repository.readIndex(index)))
          .forEach(entry -> indexCache.put(entry.getKey(), entry.getValue()));
      for (StoredObject index : indexes) {
        requireNonNull(indexCache.get(index)).streamObjects().forEach(this::keepObject);
      }
    }

    private void keepObject(StoredObject object) {
      String key = Repository.getDataKey(object);
      if (!Repository.isListed(object, sizesByKey)) {
        throw new DamagedBackupException("object %s is missing or has a wrong size".formatted(key));
      }
      dataKeys.remove(key);
    }

    boolean isKeptData(String key) {
      return sizesByKey.containsKey(key) && !dataKeys.contains(key);
    }

    /** Returns whether exactly the remaining backups exist, and none has become complete. */
    boolean hasSameBackups(Repository.Listing listing) {
      return listing.startedIds().equals(keptIds)
          && listedManifestIds.containsAll(listing.getCompleteIds());
    }

    /** Deletes the manifests first, so that each one that remains has all its objects. */
    long deleteObjects() {
      orphanedMarkerIds.forEach(repository::deleteMarker);
      manifestIds.forEach(repository::deleteManifest);
      return Requests.runAll(
              dataKeys,
              key -> {
                repository.deleteData(key);
                return sizesByKey.getOrDefault(key, 0L);
              })
          .stream()
          .mapToLong(Long::longValue)
          .sum();
    }
  }
}
