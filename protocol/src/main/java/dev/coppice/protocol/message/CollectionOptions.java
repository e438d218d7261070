package dev.coppice.protocol.message;

import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a new collection.
 *
 * @param shardCount the number of ID shards, which never changes; 0 for one per two nodes, but at
 *     most as many as the default collection has
 * @param partitionKey the key of a geo, keyword or integer field in {@code fields}, or null
 */
public record CollectionOptions(
    int dimension, Metric metric, Fields fields, int shardCount, @Nullable String partitionKey) {
  public static CollectionOptions create(int dimension) {
    return new CollectionOptions(dimension, Metric.EUCLIDEAN, Fields.NONE, 0, null);
  }

  public CollectionOptions withMetric(Metric newMetric) {
    return new CollectionOptions(dimension, newMetric, fields, shardCount, partitionKey);
  }

  public CollectionOptions withFields(Fields newFields) {
    return new CollectionOptions(dimension, metric, newFields, shardCount, partitionKey);
  }

  public CollectionOptions withShardCount(int newShardCount) {
    return new CollectionOptions(dimension, metric, fields, newShardCount, partitionKey);
  }

  public CollectionOptions withPartitionKey(@Nullable String newPartitionKey) {
    return new CollectionOptions(dimension, metric, fields, shardCount, newPartitionKey);
  }

  /** Returns the field that {@code partitionKey} names, if {@code fields} has it. */
  public @Nullable Field findPartitionField() {
    return partitionKey == null ? null : fields.find(partitionKey);
  }
}
