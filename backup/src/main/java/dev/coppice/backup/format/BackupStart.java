package dev.coppice.backup.format;

/**
 * The first object of a backup. A backup exists for as long as this does, and is complete once it
 * also has a {@link Manifest}.
 *
 * @param startMillis by the wall clock of the command
 * @param baseId the complete backup whose objects this one may refer to, or {@link BackupIds#NONE}
 */
public record BackupStart(long id, long clusterId, long startMillis, long baseId) {}
