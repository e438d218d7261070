package dev.coppice.server.balancer;

import dev.coppice.server.message.ReplicaReport.CoVisit;
import it.unimi.dsi.fastutil.longs.Long2DoubleArrayMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.List;

/** For one cell: the share of its scans whose queries also need each other cell. */
final class CoVisits {
  /** The weight that the earlier samples keep when another arrives. */
  private static final double DECAY = 0.75;

  /** A share that has decayed below this is forgotten, which bounds the entry count. */
  private static final double MIN_SHARE = 0.005;

  private final Long2DoubleMap sharesByLabel = new Long2DoubleArrayMap();
  private double weight;

  /** Weighs each sample by its scan rate, so that the first sample of a hotspot dominates. */
  void addSample(List<CoVisit> sample, double scanRate) {
    weight = DECAY * weight + scanRate;
    double gain = weight > 0 ? scanRate / weight : 1;
    for (long label : sharesByLabel.keySet().toLongArray()) {
      sharesByLabel.put(label, (1 - gain) * sharesByLabel.get(label));
    }
    for (CoVisit visit : sample) {
      sharesByLabel.put(visit.label(), sharesByLabel.get(visit.label()) + gain * visit.share());
    }
    sharesByLabel.values().removeIf((double share) -> share < MIN_SHARE);
  }

  /** Returns the shares by label, which the caller must not modify. */
  Long2DoubleMap getShares() {
    return sharesByLabel;
  }
}
