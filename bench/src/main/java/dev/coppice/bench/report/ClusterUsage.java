package dev.coppice.bench.report;

import dev.coppice.protocol.status.ClusterStatus.Totals;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster did during one phase. It covers the nodes that replied before and after it.
 *
 * @param cpuSecondsByNode by address
 * @param changes null if the directory was unavailable at either end of the phase
 * @param cellCount at the end of the phase
 */
public record ClusterUsage(
    Map<String, Double> cpuSecondsByNode,
    int coreCount,
    long copiedBytes,
    @Nullable Totals changes,
    int cellCount) {}
