package dev.coppice.geometry.partition;

import java.util.List;

/**
 * Gives the clusters of a sample regions of their own. It decides the shape of the top of the tree.
 *
 * <p>The default is the cover tree. The system property {@code coppice.tree=ordered} selects
 * ordered balls instead, in the process that has it; a tree may mix both. They visit about 5% more
 * cells overall, but can visit 10% fewer where small overlapping clusters arrive one after another.
 * Turn them on only if TreeBenchmark shows a gain on such data (journal/cover-tree.md).
 */
sealed interface Separator permits CoverSeparator, OrderedBallSeparator {
  /** Returns a separator for a split, whose plan every node and client must soon hold. */
  static Separator createForSplit(List<Probe> probes) {
    Clusters clusters = Clusters.collectClusters(probes, probes.size());
    return isOrdered()
        ? OrderedBallSeparator.createForSplit(clusters)
        : CoverSeparator.createForSplit(clusters);
  }

  /** Returns a separator that resolves every cluster, for cells of {@code capacity} probes. */
  static Separator createForImport(List<Probe> probes, double capacity) {
    return isOrdered()
        ? OrderedBallSeparator.createForImport(Clusters.collectClusters(probes, 0))
        : CoverSeparator.createForImport(Clusters.collectClusters(probes, capacity));
  }

  private static boolean isOrdered() {
    return "ordered".equals(System.getProperty("coppice.tree"));
  }

  /** Gives each cluster a ball, unless it has one. */
  void encloseClusters(DraftTree draft);

  /**
   * Like {@link #encloseClusters}, for a sample of several cells.
   *
   * @param maxNewGroupShare the largest share of future clusters that the plan may cut
   */
  default void encloseGroups(DraftTree draft, double maxNewGroupShare) {
    encloseClusters(draft);
  }

  /** Returns the separator that divides the balls further. */
  CenterSeparator createCenterSeparator();
}
