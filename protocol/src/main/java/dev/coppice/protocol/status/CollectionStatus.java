package dev.coppice.protocol.status;

import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.schema.Added;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sums over the groups of one collection. Rates are per second.
 *
 * @param state the worst of its groups'
 * @param isPointCountKnown if false, the count and the rates omit some cells
 * @param importStage that of a running import by files, which refuses writes; otherwise null
 */
public record CollectionStatus(
    String name,
    CollectionSpec spec,
    List<String> aliases,
    GroupState state,
    int cellCount,
    long pointCount,
    boolean isPointCountKnown,
    double scanRate,
    double writeRate,
    @Added BulkImport.@Nullable Stage importStage) {}
