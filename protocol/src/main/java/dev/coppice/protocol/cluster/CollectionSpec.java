package dev.coppice.protocol.cluster;

/**
 * The immutable properties of a set of points with one routing tree and its own ID shards. Each
 * cell and ID shard is created with that of its points. A cluster has one collection.
 */
public record CollectionSpec(int dimension, int shardCount) {
  /** Returns the index of the ID shard that orders the writes of {@code pointId}. */
  public int findShardIndex(long pointId) {
    return Ids.findShardIndex(pointId, shardCount);
  }
}
