package dev.coppice.backup.format;

/**
 * The first object of a backup. A backup exists for as long as this does, and is complete once it
 * also has a {@link Manifest}.
 *
 * @param startMillis by the wall clock of the command
 * @param baseId the backup whose objects this one may refer to, or {@link BackupIds#NONE} for a
 *     full backup. This one refers to none if its base was an unfinished full backup.
 */
public record BackupStart(long id, long clusterId, long startMillis, long baseId) {
  /**
   * Returns whether {@code other} is a full backup of this cluster between the base and this one.
   */
  public boolean skipsFullBackup(BackupStart other) {
    return other.clusterId == clusterId
        && other.baseId == BackupIds.NONE
        && baseId != BackupIds.NONE
        && baseId < other.id
        && other.id < id;
  }
}
