package dev.coppice.backup;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the target has of one backup.
 *
 * @param start null if it is unreadable
 * @param manifest null unless the backup is complete and that is readable
 * @param damage why the start or the manifest is unreadable, or empty
 */
public record BackupInfo(
    long id, @Nullable BackupStart start, @Nullable Manifest manifest, String damage) {
  /** Reads the backups of {@code listing}, the oldest first, and omits those that are gone. */
  public static List<BackupInfo> readAll(Repository repository, Repository.Listing listing) {
    return Requests.runAll(listing.startedIds(), id -> Optional.ofNullable(read(repository, id)))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the complete backup {@code id}, or the newest for {@link BackupIds#NONE}. */
  public static Manifest selectManifest(Repository repository, long id) {
    Repository.Listing listing = repository.listBackups();
    if (id != BackupIds.NONE) {
      Manifest manifest = listing.startedIds().contains(id) ? repository.readManifest(id) : null;
      if (manifest == null) {
        throw new IllegalArgumentException(
            "the target has no complete backup " + BackupIds.formatId(id));
      }
      return manifest;
    }
    List<BackupInfo> backups =
        readAll(repository, listing).stream()
            .filter(backup -> listing.manifestIds().contains(backup.id()))
            .toList();
    if (backups.isEmpty()) {
      throw new IllegalArgumentException("the target has no complete backup");
    }
    if (backups.stream()
            .map(BackupInfo::start)
            .filter(Objects::nonNull)
            .mapToLong(BackupStart::clusterId)
            .distinct()
            .count()
        > 1) {
      throw new IllegalArgumentException(
          "the target has backups of several clusters; select one with --backup");
    }
    return selectManifest(repository, backups.getLast().id());
  }

  private static @Nullable BackupInfo read(Repository repository, long id) {
    String damage = "";
    try {
      Manifest manifest = repository.readManifest(id);
      if (manifest != null) {
        return new BackupInfo(id, manifest.start(), manifest, "");
      }
    } catch (DamagedBackupException e) {
      damage = String.valueOf(e.getMessage());
    }
    try {
      BackupStart start = repository.readStart(id);
      return start == null ? null : new BackupInfo(id, start, null, damage);
    } catch (DamagedBackupException e) {
      return new BackupInfo(id, null, null, String.valueOf(e.getMessage()));
    }
  }
}
