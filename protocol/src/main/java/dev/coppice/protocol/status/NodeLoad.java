package dev.coppice.protocol.status;

import dev.coppice.protocol.schema.Added;

/**
 * A node's load over its last report interval. Rates are per second.
 *
 * @param cpuUtilization the CPU time of the process as a share of {@code coreCount} cores
 * @param queryRate the queries that the node was asked to coordinate
 * @param shedRate the queries and scans that the node refused as overloaded
 * @param capacityCores the cores that the planner may count on; less than {@code coreCount} if the
 *     node shares them
 * @param maxCacheBytes the memory that caches of hot cells may take
 * @param cacheCount the cells of which the node has a cache
 */
public record NodeLoad(
    int coreCount,
    double cpuUtilization,
    double queryRate,
    double shedRate,
    double writeRate,
    double queryP50Millis,
    double queryP99Millis,
    long storedPointCount,
    long storedBytes,
    double capacityCores,
    @Added long maxCacheBytes,
    @Added int cacheCount) {
  /** See {@link NodeHealth#withoutAddedComponents}. */
  NodeLoad withoutAddedComponents() {
    return new NodeLoad(
        coreCount,
        cpuUtilization,
        queryRate,
        shedRate,
        writeRate,
        queryP50Millis,
        queryP99Millis,
        storedPointCount,
        storedBytes,
        capacityCores,
        0,
        0);
  }

  /** Returns the CPU time as a share of {@code capacityCores}. */
  public double getCapacityUtilization() {
    return cpuUtilization * coreCount / capacityCores;
  }
}
