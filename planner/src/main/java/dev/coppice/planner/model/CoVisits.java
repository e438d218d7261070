package dev.coppice.planner.model;

import dev.coppice.planner.message.ReplicaReport.CoVisit;
import it.unimi.dsi.fastutil.longs.Long2DoubleArrayMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.List;
import java.util.function.BiConsumer;

/** For one cell: the share of its scans whose queries also need each other cell. */
public final class CoVisits {
  /** The weight that the earlier samples keep when another arrives. */
  private static final double DECAY = 0.75;

  /** A share that has decayed below this is forgotten, which bounds the entry count. */
  private static final double MIN_SHARE = 0.005;

  private final Long2DoubleMap sharesByLabel = new Long2DoubleArrayMap();

  /** The part of each other cell's co-visits that goes to this cell. */
  private final Long2DoubleMap incomingPartsByLabel = new Long2DoubleArrayMap();

  private double weight;

  /** Weighs each sample by its scan rate, so that the first sample of a hotspot dominates. */
  void addSample(ClusterModel model, long ownLabel, List<CoVisit> sample, double scanRate) {
    weight = DECAY * weight + scanRate;
    double gain = weight > 0 ? scanRate / weight : 1;
    for (long label : sharesByLabel.keySet().toLongArray()) {
      sharesByLabel.put(label, (1 - gain) * sharesByLabel.get(label));
    }
    for (CoVisit visit : sample) {
      sharesByLabel.put(visit.label(), sharesByLabel.get(visit.label()) + gain * visit.share());
    }
    double total = getTotalShare();
    sharesByLabel.forEach(
        (label, share) -> {
          GroupModel other = model.findGroup(label);
          if (other != null && share < MIN_SHARE) {
            other.coVisits.incomingPartsByLabel.remove(ownLabel);
          } else if (other != null) {
            other.coVisits.incomingPartsByLabel.put(ownLabel, share / total);
          }
        });
    sharesByLabel.values().removeIf((double share) -> share < MIN_SHARE);
    incomingPartsByLabel.keySet().removeIf((long label) -> model.findGroup(label) == null);
  }

  /** Returns the shares by label, which the caller must not modify. */
  public Long2DoubleMap getShares() {
    return sharesByLabel;
  }

  /**
   * Passes the parts of this cell's affinity for other cells to {@code action}. Both cells of a
   * pair get the same sum, so that one does not leave for balance the node that the other has
   * joined.
   */
  public void forEachAffinity(BiConsumer<Long, Double> action) {
    double total = getTotalShare();
    sharesByLabel.forEach((label, share) -> action.accept(label, share / total / 2));
    incomingPartsByLabel.forEach((label, part) -> action.accept(label, part / 2));
  }

  private double getTotalShare() {
    return Math.max(1, sharesByLabel.values().doubleStream().sum());
  }
}
