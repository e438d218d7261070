package dev.coppice.backup.format;

import dev.coppice.protocol.message.ShardBackup;
import java.util.List;
import java.util.stream.Stream;

/** The last object of a backup, from which all its data objects are reachable. */
public record Manifest(BackupStart start, List<CollectionBackup> collections) {
  public long getPointCount() {
    return streamShards().mapToLong(ShardBackup::pointCount).sum();
  }

  public long getUploadedBytes() {
    return streamShards().mapToLong(ShardBackup::uploadedBytes).sum();
  }

  public Stream<ShardBackup> streamShards() {
    return collections.stream().flatMap(collection -> collection.shards().stream());
  }
}
