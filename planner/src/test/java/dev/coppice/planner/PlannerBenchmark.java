package dev.coppice.planner;

import java.util.List;

/**
 * Times the planner's rounds in {@link SimulatedCluster}, under steady load and through a hotspot.
 * Arguments: the node count and the cell count.
 */
final class PlannerBenchmark {
  private PlannerBenchmark() {}

  public static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    SimulatedCluster cluster =
        SimulatedCluster.createLoaded(1, nodeCount, Integer.parseInt(arguments[1]));
    List<SimulatedGroup> cells = cluster.getCells();
    for (int index = 0; index + 8 <= cells.size(); index += 8) {
      SimulatedCluster.shareQueries(cells.subList(index, index + 8), 0.3f);
    }
    cluster.demandCores = 0.4 * nodeCount;
    cluster.runFor(10);
    measureRound(cluster, "steady");
    cluster.setHotspotOnNode(nodeCount / 2, 0.4);
    measureRound(cluster, "hotspot");
  }

  private static void measureRound(SimulatedCluster cluster, String name) {
    cluster.roundNanos.clear();
    cluster.runFor(10);
    System.out.printf(
        "%s: cores=%.3f maxRoundMillis=%.1f readReplicas=%d maxUtilization=%.2f%n",
        name,
        cluster.roundNanos.longStream().sum() / 1e10,
        cluster.roundNanos.longStream().max().orElseThrow() / 1e6,
        cluster.countCaches(),
        cluster.findMaxUtilization());
  }
}
