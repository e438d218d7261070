package dev.coppice.planner;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the demand that no node measures yet, so that one step covers it: that of the queries which
 * a saturated cell has not admitted on the other cells that they need, and that of the trend.
 */
final class HiddenDemand {
  private HiddenDemand() {}

  static void addTo(ClusterModel model) {
    addImpliedScans(model);
    for (GroupModel cell : model.cells) {
      cell.trend.recordScanRate(cell.scanRate, model.nowNanos);
      double trendCores =
          cell.scanRate > 0 ? cell.trend.predictIncrease() * cell.scanCores / cell.scanRate : 0;
      cell.forecastCores = cell.scanCores + trendCores;
      addToNodes(cell, trendCores);
    }
  }

  private static void addImpliedScans(ClusterModel model) {
    record Implied(double scanRate, double coresPerScan) {}
    Map<GroupModel, Implied> impliedByCell = new LinkedHashMap<>();
    for (GroupModel cell : model.cells) {
      if (cell.scanRate == 0 || cell.scanCores <= cell.servingCores) {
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
