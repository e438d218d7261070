package dev.coppice.protocol.status;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import java.util.List;

/**
 * The sums over the groups of one collection. Rates are per second.
 *
 * @param state the worst of its groups'
 * @param isPointCountKnown if false, the count and the rates omit some cells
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
    double writeRate) {}
