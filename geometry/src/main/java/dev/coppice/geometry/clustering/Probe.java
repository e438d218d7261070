package dev.coppice.geometry.clustering;

import dev.coppice.geometry.Distance;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.List;

/**
 * A ball that a plan is fitted to: a sampled query, or a sampled point that stands for the queries
 * near it.
 *
 * @param cluster an index into the list of clusters, or {@link #NO_CLUSTER}
 */
public record Probe(float[] center, double radius, int cluster) {
  public static final int NO_CLUSTER = -1;

  public static List<float[]> listCenters(List<Probe> probes) {
    return probes.stream().map(Probe::center).toList();
  }

  public static Int2IntSortedMap countByCluster(List<Probe> probes) {
    Int2IntRBTreeMap counts = new Int2IntRBTreeMap();
    probes.forEach(probe -> counts.addTo(probe.cluster(), 1));
    return counts;
  }

  /** Returns whether this ball is wholly on the side of {@code near} of the two centers. */
  public boolean isBeyondBisector(float[] near, float[] far) {
    return Distance.computeSquaredDistance(center, far)
            - Distance.computeSquaredDistance(center, near)
        > 2 * radius * Math.sqrt(Distance.computeSquaredDistance(near, far));
  }

  public Probe withCluster(int newCluster) {
    return new Probe(center, radius, newCluster);
  }
}
