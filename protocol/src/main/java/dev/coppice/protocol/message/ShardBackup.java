package dev.coppice.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * The snapshot of one ID shard in a backup.
 *
 * @param index lists the objects that have the points; null if there are no points
 * @param digest the sum of the points' hashes
 * @param uploadedBytes what the backup has added to the target for this shard
 */
public record ShardBackup(
    @Nullable StoredObject index, long pointCount, long digest, long uploadedBytes) {}
