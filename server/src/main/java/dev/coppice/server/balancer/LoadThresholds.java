package dev.coppice.server.balancer;

/**
 * The node utilizations that govern read replicas, with {@code target < release < trigger}.
 *
 * @param trigger above this, a node's cells get read replicas
 * @param target replicas are added until the node is at or below this
 * @param release read replicas are kept while a node would be above this without them
 */
record LoadThresholds(double trigger, double target, double release) {
  /**
   * The trigger is 20% above the mean, or halfway to saturation if that is less; beyond saturation
   * the margin widens again, because copies cannot help a cluster that is full. The floors keep the
   * planner from equalizing nodes that are far from saturation.
   */
  static LoadThresholds fromMean(double meanUtilization) {
    double margin =
        Math.max(
            0.035 * meanUtilization,
            Math.min(0.2 * meanUtilization, 0.5 * Math.abs(1 - meanUtilization)));
    return new LoadThresholds(
        Math.max(0.6, meanUtilization + margin),
        Math.max(0.45, meanUtilization + 0.4 * margin),
        Math.max(0.55, meanUtilization + 0.7 * margin));
  }
}
