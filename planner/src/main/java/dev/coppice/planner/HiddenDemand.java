package dev.coppice.planner;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the demand that the serving replicas of a hot cell do not measure, so that one step covers
 * it. Clients report their waiting queries to read replicas that are still being copied, and a
 * query that is not admitted never reaches the other cells that it needs.
 */
final class HiddenDemand {
  private HiddenDemand() {}

  static void addTo(ClusterModel model) {
    for (GroupModel cell : model.cells) {
      if (cell.servingCount < cell.members.getSize() && cell.scanRate > 0) {
        double rate =
            cell.members.learners().stream().mapToDouble(ReplicaModel::getRefusedScanRate).sum();
        addScans(cell, rate, cell.scanCores / cell.scanRate);
      }
    }
    record Implied(double scanRate, double coresPerScan) {}
    Map<GroupModel, Implied> impliedByCell = new LinkedHashMap<>();
    for (GroupModel cell : model.cells) {
      if (!isSaturated(cell)) {
        continue;
      }
      for (Long2DoubleMap.Entry entry : cell.coVisits.getShares().long2DoubleEntrySet()) {
        GroupModel other = model.findGroup(entry.getLongKey());
        if (other != null) {
          impliedByCell.merge(
              other,
              new Implied(entry.getDoubleValue() * cell.scanRate, cell.scanCores / cell.scanRate),
              (first, second) -> first.scanRate() >= second.scanRate() ? first : second);
        }
      }
    }
    impliedByCell.forEach(
        (cell, implied) ->
            addScans(cell, implied.scanRate() - cell.scanRate, implied.coresPerScan()));
  }

  private static boolean isSaturated(GroupModel cell) {
    return cell.scanRate > 0
        && cell.scanCores > cell.servingCount * cell.members.getMember(0).node.getCores();
  }

  /** Counts the scans as if the serving replicas had reported them in equal parts. */
  private static void addScans(GroupModel cell, double scanRate, double coresPerScan) {
    if (scanRate <= 0 || cell.servingCount == 0) {
      return;
    }
    List<ReplicaModel> replicas =
        cell.members.streamMembers().filter(ReplicaModel::isServing).toList();
    double cores = scanRate * coresPerScan;
    cell.scanRate += scanRate;
    cell.scanCores += cores;
    for (ReplicaModel replica : replicas) {
      replica.hiddenScanCores += cores / replicas.size();
      replica.node.offeredCores += cores / replicas.size();
    }
  }
}
