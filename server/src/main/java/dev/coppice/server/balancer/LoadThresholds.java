package dev.coppice.server.balancer;

/**
 * The node utilizations that govern read replicas, with {@code target < release < trigger}.
 *
 * @param trigger above this, a node's cells get read replicas
 * @param target replicas are added until the node is at or below this
 * @param release read replicas are kept while a node would be above this without them
 */
record LoadThresholds(double trigger, double target, double release) {
  /** The floors for most cells, which keep nodes far from saturation from being equalized. */
  private static final LoadThresholds FLOORS = new LoadThresholds(0.62, 0.5, 0.57);

  private static final LoadThresholds HOT_CELL_FLOORS = new LoadThresholds(0.25, 0.21, 0.23);

  /** Returns the thresholds for most cells. Each replica of such a cell takes off little load. */
  static LoadThresholds fromMean(double meanUtilization) {
    return compute(meanUtilization, 0.3, FLOORS);
  }

  /** Returns the lower thresholds for the few cells that have a large share of all queries. */
  static LoadThresholds fromMeanForHotCell(double meanUtilization) {
    return compute(meanUtilization, 0.2, HOT_CELL_FLOORS);
  }

  /**
   * The trigger is {@code relativeMargin} above the mean, or halfway to saturation if that is less;
   * beyond saturation the margin widens again, because copies cannot help a cluster that is full.
   */
  private static LoadThresholds compute(
      double meanUtilization, double relativeMargin, LoadThresholds floors) {
    double margin =
        Math.max(
            0.035 * meanUtilization,
            Math.min(relativeMargin * meanUtilization, 0.5 * Math.abs(1 - meanUtilization)));
    return new LoadThresholds(
        Math.max(floors.trigger, meanUtilization + margin),
        Math.max(floors.target, meanUtilization + 0.4 * margin),
        Math.max(floors.release, meanUtilization + 0.7 * margin));
  }
}
