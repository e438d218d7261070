package dev.coppice.node;

import dev.coppice.backup.store.ObjectStore;
import dev.coppice.backup.store.Targets;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.server.runtime.NodeTuning;
import java.util.List;

/**
 * What a node is told at start.
 *
 * @param settings used only if this node founds the cluster
 * @param cpuCapacity the cores that the node can count on, which may be a fraction; a value above
 *     its core count stands for all of them
 * @param socketId equal for two processes only if they cannot listen at the same time; 0 if unknown
 */
public record NodeConfig(
    String address,
    String httpUrl,
    String zone,
    List<String> seeds,
    ClusterSettings settings,
    NodeTuning tuning,
    PlannerOptions plannerOptions,
    double cpuCapacity,
    String machineId,
    long socketId,
    ObjectStore.Opener backupOpener) {
  /** Creates the configuration of a node whose machine and socket are unknown. */
  public NodeConfig(
      String address,
      String httpUrl,
      String zone,
      List<String> seeds,
      ClusterSettings settings,
      NodeTuning tuning,
      PlannerOptions plannerOptions,
      double cpuCapacity) {
    this(
        address,
        httpUrl,
        zone,
        seeds,
        settings,
        tuning,
        plannerOptions,
        cpuCapacity,
        "",
        0,
        Targets::openStore);
  }
}
