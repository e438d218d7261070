package dev.coppice.node;

import dev.coppice.protocol.cluster.ClusterSettings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of a node process.
 *
 * @param settings used only if this node founds the cluster
 * @param isChurnEnabled orders random splits, merges and moves all the time, for fault tests
 * @param cpuCapacity see {@link NodeConfig}
 */
public record NodeOptions(
    Path dataDirectory,
    String listenAddress,
    String advertiseAddress,
    String httpListenAddress,
    List<String> seeds,
    String zone,
    ClusterSettings settings,
    @Nullable Path credentialsDirectory,
    boolean isChurnEnabled,
    double cpuCapacity) {}
