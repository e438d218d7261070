package dev.coppice.client.collection;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.CollectionTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a collection.
 *
 * @param fields those that filters may name
 * @param aliases sorted
 */
public record CollectionInfo(
    String name,
    int dimension,
    Metric metric,
    Fields fields,
    int shardCount,
    List<String> aliases,
    @Nullable String partitionKey) {
  static CollectionInfo create(CollectionRecord record, CollectionTable collections) {
    CollectionSpec spec = record.spec();
    return new CollectionInfo(
        record.name(),
        spec.dimension(),
        spec.metric(),
        record.fields().declared(),
        spec.shardCount(),
        collections.findAliases(record),
        spec.getPartitionKeyName());
  }
}
