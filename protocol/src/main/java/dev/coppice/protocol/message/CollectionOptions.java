package dev.coppice.protocol.message;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;

/**
 * The settings of a new collection.
 *
 * @param shardCount the number of ID shards, which never changes; 0 for one per two nodes, but at
 *     most as many as the default collection has
 */
public record CollectionOptions(int dimension, Metric metric, Fields fields, int shardCount) {
  public static CollectionOptions create(int dimension) {
    return new CollectionOptions(dimension, Metric.EUCLIDEAN, Fields.NONE, 0);
  }

  public CollectionOptions withMetric(Metric newMetric) {
    return new CollectionOptions(dimension, newMetric, fields, shardCount);
  }

  public CollectionOptions withFields(Fields newFields) {
    return new CollectionOptions(dimension, metric, newFields, shardCount);
  }

  public CollectionOptions withShardCount(int newShardCount) {
    return new CollectionOptions(dimension, metric, fields, newShardCount);
  }
}
