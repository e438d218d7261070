package dev.coppice.backup;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.UnreadableObjectException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the target has of one backup.
 *
 * @param start null if it is unreadable
 * @param manifest null unless the backup is complete and that is readable
 * @param failure why the start or the manifest is damaged, unreadable or missing, if one is
 */
public record BackupInfo(
    long id,
    @Nullable BackupStart start,
    @Nullable Manifest manifest,
    @Nullable UncheckedIOException failure) {
  /** Reads the backups of {@code listing}, the oldest first, and omits those that are gone. */
  public static List<BackupInfo> readAll(Repository repository, Repository.Listing listing) {
    return Requests.runAll(
            listing.getExistingIds(), id -> Optional.ofNullable(read(repository, listing, id)))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Returns the complete backup {@code id}, or the newest for {@link BackupIds#NONE}. A backup that
   * has lost only its start must be selected by its id.
   */
  public static Manifest selectManifest(Repository repository, long id) {
    Repository.Listing listing = repository.listBackups();
    if (id != BackupIds.NONE) {
      boolean isMarked =
          listing.markedIds().contains(id) && !listing.orphanedMarkerIds().contains(id);
      Manifest manifest =
          isMarked || listing.startedIds().contains(id) ? repository.readManifest(id) : null;
      if (manifest == null && isMarked) {
        throw createMissingError(Repository.getManifestKey(id));
      }
      if (manifest == null) {
        throw new IllegalArgumentException(
            "the target has no complete backup " + BackupIds.formatId(id));
      }
      return manifest;
    }
    List<BackupInfo> newestBackups = findNewestOfEachCluster(repository, listing);
    if (newestBackups.stream().filter(backup -> backup.start() != null).count() > 1) {
      throw new IllegalArgumentException(
          "the target has backups of several clusters; select one with --backup");
    }
    return selectIntactManifest(repository, newestBackups.getLast());
  }

  /** Returns the newest complete backup of each cluster, the oldest first. */
  public static List<Manifest> selectNewestManifests(Repository repository) {
    return findNewestOfEachCluster(repository, repository.listBackups()).stream()
        .map(newest -> selectIntactManifest(repository, newest))
        .toList();
  }

  /** A backup of an unknown cluster is included only if it is the newest of all. */
  private static List<BackupInfo> findNewestOfEachCluster(
      Repository repository, Repository.Listing listing) {
    var clusterIds = new HashSet<Long>();
    var newestBackups = new ArrayList<BackupInfo>();
    for (BackupInfo backup : readAll(repository, listing).reversed()) {
      BackupStart start = backup.start();
      if ((listing.manifestIds().contains(backup.id()) || listing.markedIds().contains(backup.id()))
          && (start == null ? newestBackups.isEmpty() : clusterIds.add(start.clusterId()))) {
        newestBackups.addFirst(backup);
      }
    }
    if (newestBackups.isEmpty()) {
      throw new IllegalArgumentException("the target has no complete backup");
    }
    return newestBackups;
  }

  private static Manifest selectIntactManifest(Repository repository, BackupInfo newest) {
    UncheckedIOException failure = newest.failure();
    if (failure instanceof UnreadableObjectException) {
      throw new UnreadableObjectException(
          "the newest backup, %s, is unreadable: %s; try again, or select a backup with --backup"
              .formatted(BackupIds.formatId(newest.id()), failure.getMessage()));
    }
    if (failure != null) {
      throw new DamagedBackupException(
          "the newest backup, %s, is damaged: %s; select a backup with --backup"
              .formatted(BackupIds.formatId(newest.id()), failure.getMessage()));
    }
    return selectManifest(repository, newest.id());
  }

  private static @Nullable BackupInfo read(
      Repository repository, Repository.Listing listing, long id) {
    boolean isMarked = listing.markedIds().contains(id);
    // A listing may miss an object that was written while it ran.
    boolean hasStart = listing.startedIds().contains(id) || repository.hasStart(id);
    BackupInfo backup = read(repository, id);
    boolean lacksManifest =
        backup == null || (backup.manifest() == null && backup.failure() == null);
    // A prune deletes the marker first, so one that remains rules that out.
    if (isMarked && (!hasStart || lacksManifest) && repository.hasMarker(id)) {
      String key = hasStart ? Repository.getManifestKey(id) : Repository.getStartKey(id);
      return new BackupInfo(
          id, backup == null ? null : backup.start(), null, createMissingError(key));
    }
    return hasStart ? backup : null;
  }

  private static DamagedBackupException createMissingError(String key) {
    return new DamagedBackupException("object %s is missing".formatted(key));
  }

  /** A bad sector or an archived object must not keep the other backups from being used. */
  static @Nullable BackupInfo read(Repository repository, long id) {
    UncheckedIOException failure = null;
    try {
      Manifest manifest = repository.readManifest(id);
      if (manifest != null) {
        return new BackupInfo(id, manifest.start(), manifest, null);
      }
    } catch (DamagedBackupException | UnreadableObjectException e) {
      failure = e;
    }
    try {
      BackupStart start = repository.readStart(id);
      return start == null ? null : new BackupInfo(id, start, null, failure);
    } catch (DamagedBackupException | UnreadableObjectException e) {
      return new BackupInfo(id, null, null, requireNonNullElse(failure, e));
    }
  }
}
