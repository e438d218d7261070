package dev.coppice.protocol.message;

/**
 * Refers to a data object in the target of a backup.
 *
 * @param backupId the backup that has uploaded it. Later ones may refer to it too.
 * @param checksum the CRC32C of all its bytes
 */
public record StoredObject(long backupId, long objectId, int byteCount, int checksum) {}
