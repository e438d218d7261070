package dev.coppice.planner;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.PlanPosition;
import dev.coppice.protocol.cluster.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the cells of a bulk import their {@link PlanPosition}s. Those are stored nowhere, and the
 * arrival of a large plan often stalls the directory's leader until it is replaced. So a planner
 * derives them from the cells that exist: each gets as many consecutive indexes as it has planned
 * cells. That loses only the adjacency between those ranges, which are long early in an import.
 */
final class PlanPositionAssigner {
  /** How long splits wait for missing reports and running handoffs, in retry intervals. */
  private static final int MAX_WAIT_INTERVAL_COUNT = 3;

  private final ClusterModel model;
  private final Map<Integer, Long> deadlineNanosByCollectionId = new HashMap<>();

  PlanPositionAssigner(ClusterModel model) {
    this.model = model;
  }

  /**
   * Returns whether the planned split of {@code donor} may start. The donor then has a position,
   * unless the split belongs to a rebuild, or to a small import beside other collections.
   */
  boolean prepareSplit(GroupModel donor) {
    if (donor.planPosition != null) {
      return true;
    }
    int collectionId = Ids.getCollectionId(donor.id);
    List<GroupModel> cells =
        model.cells.stream().filter(cell -> Ids.getCollectionId(cell.id) == collectionId).toList();
    int cellCount = cells.stream().mapToInt(GroupModel::getPlannedCellCount).sum();
    boolean holdsPoints =
        cells.size() > 1 && cells.stream().mapToDouble(model::getRelativeSize).sum() > 1;
    // The plans of few cells would all choose the same nodes.
    boolean isSmall = cells.size() < model.cells.size() && cellCount < model.eligibleNodes.size();
    if (holdsPoints || isSmall) {
      return true;
    }
    long deadlineNanos =
        deadlineNanosByCollectionId.computeIfAbsent(
            collectionId,
            _ -> model.nowNanos + MAX_WAIT_INTERVAL_COUNT * model.options.retryIntervalNanos());
    if (model.nowNanos < deadlineNanos
        && cells.stream().anyMatch(cell -> cell.leaderReport == null || cell.isLeaderBusy())) {
      return false;
    }
    deadlineNanosByCollectionId.remove(collectionId);
    int nextIndex = 0;
    for (GroupModel cell : cells) {
      cell.planPosition = new PlanPosition(nextIndex, cellCount);
      nextIndex += cell.getPlannedCellCount();
    }
    return true;
  }
}
