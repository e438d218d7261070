package dev.coppice.backup.format;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ShardBackup;
import java.util.List;

/**
 * One collection in a backup.
 *
 * @param shards one for each ID shard, in their order
 */
public record CollectionBackup(
    String name,
    CollectionSpec spec,
    Fields fields,
    List<String> aliases,
    List<ShardBackup> shards) {
  public long getPointCount() {
    return shards.stream().mapToLong(ShardBackup::pointCount).sum();
  }

  /** Returns the sum of the points' hashes, which does not depend on the number of ID shards. */
  public long getDigest() {
    return shards.stream().mapToLong(ShardBackup::digest).sum();
  }

  /** Returns the same points and fields under another name, and without aliases. */
  public CollectionBackup withName(String newName) {
    return new CollectionBackup(newName, spec, fields, List.of(), shards);
  }
}
