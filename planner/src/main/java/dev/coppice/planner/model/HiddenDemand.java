package dev.coppice.planner.model;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the demand that no node measures yet, so that one step covers it: that of the queries which
 * a saturated cell has not admitted on the other cells that they need, and that of the trend.
 */
final class HiddenDemand {
  /**
   * A surge may start a ramp, whose first caches would be late if the planner waited to be sure. It
   * provides for that with up to this share of the cluster, for all surges together.
   */
  private static final double MAX_SPECULATIVE_SHARE = 0.005;

  /** The share of its nodes' cores that a cell needs before its surge counts. */
  private static final double MIN_SURGE_UTILIZATION = 0.1;

  private HiddenDemand() {}

  static void addTo(ClusterModel model) {
    addImpliedScans(model);
    model.sumDemand();
    model.cells.forEach(cell -> cell.trend.recordScanRate(cell.scanRate, model.nowNanos));
    double speculativeCores =
        MAX_SPECULATIVE_SHARE
            * model.eligibleNodes.stream().mapToDouble(NodeModel::getCores).sum()
            / Math.max(1, model.cells.stream().filter(cell -> isSurging(model, cell)).count());
    for (GroupModel cell : model.cells) {
      double coresPerScan = cell.scanRate > 0 ? cell.scanCores / cell.scanRate : 0;
      if (cell.hasConnectingCache) {
        // The handshakes of new caches make scans seem expensive, which must not cause more copies.
        coresPerScan = Math.min(coresPerScan, cell.plannedCoresPerScan);
      }
      cell.plannedCoresPerScan = coresPerScan > 0 ? coresPerScan : Double.MAX_VALUE;
      // The clients of saturated nodes reveal a jump gradually, which looks like a ramp.
      double trendCores =
          cell.isSaturated() ? 0 : cell.trend.predictRampIncrease(coresPerScan) * coresPerScan;
      double scanRate = cell.scanRate;
      if (cell.newCacheScanRate > 0) {
        // New caches report the clients' backlog at once, while the voters' reports still count it.
        scanRate = Math.max(scanRate - cell.newCacheScanRate, cell.trend.getSustainedRate());
      } else if (isSurging(model, cell)) {
        double surgeCores = cell.trend.predictSurgeIncrease() * coresPerScan;
        trendCores = Math.max(trendCores, Math.min(surgeCores, speculativeCores));
      }
      cell.forecastCores = scanRate * coresPerScan + trendCores;
      cell.forecastRate = coresPerScan > 0 ? cell.forecastCores / coresPerScan : 0;
      addToNodes(cell, trendCores);
    }
  }

  private static boolean isSurging(ClusterModel model, GroupModel cell) {
    return cell.scanCores > MIN_SURGE_UTILIZATION * cell.servingCores
        && cell.trend.predictSurgeIncrease() > 0
        && model.hasShareGrown(cell);
  }

  private static void addImpliedScans(ClusterModel model) {
    record Implied(double scanRate, double coresPerScan) {}
    Map<GroupModel, Implied> impliedByCell = new LinkedHashMap<>();
    for (GroupModel cell : model.cells) {
      if (cell.scanRate == 0 || !cell.isSaturated()) {
        continue;
      }
      for (Long2DoubleMap.Entry entry : cell.coVisits.getShares().long2DoubleEntrySet()) {
        GroupModel other = model.findGroup(entry.getLongKey());
        if (other != null && other.servingCount > 0) {
          impliedByCell.merge(
              other,
              new Implied(entry.getDoubleValue() * cell.scanRate, cell.scanCores / cell.scanRate),
              (first, second) -> first.scanRate() >= second.scanRate() ? first : second);
        }
      }
    }
    impliedByCell.forEach(
        (cell, implied) -> {
          double scanRate = Math.max(0, implied.scanRate() - cell.scanRate);
          cell.scanRate += scanRate;
          cell.scanCores += scanRate * implied.coresPerScan();
          addToNodes(cell, scanRate * implied.coresPerScan());
        });
  }

  /** Counts the scans as if the serving copies had reported them in equal parts. */
  private static void addToNodes(GroupModel cell, double cores) {
    if (cores == 0) {
      return;
    }
    List<ReplicaModel> copies = cell.streamCopies().filter(ReplicaModel::answersScans).toList();
    for (ReplicaModel copy : copies) {
      copy.hiddenScanCores += cores / copies.size();
      copy.node.offeredCores += cores / copies.size();
    }
  }
}
