package dev.coppice.server.balancer;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import java.util.List;

/**
 * The index of a cell among the {@code cellCount} cells of a bulk import, in which cells that share
 * queries are adjacent. A cell that has planned splits left holds the following indexes too.
 */
record PlanPosition(int index, int cellCount) {
  /** Returns the position of the new cell of a planned split, which takes the second half. */
  PlanPosition getSecondHalf(int plannedCellCount) {
    return new PlanPosition(index + Math.ceilDiv(plannedCellCount, 2), cellCount);
  }

  /**
   * Returns the node of one voter. Each third of {@code nodes} holds one copy of the plan, in
   * contiguous blocks. The blocks of the three copies are staggered, so that a range that one copy
   * divides is whole in another, and the load of a node can flow to four others.
   *
   * @param nodes sorted by zone and machine, so that nodes a third apart share neither
   */
  NodeModel findNode(List<NodeModel> nodes, int voterIndex) {
    long offset =
        nodes.size() % CELL_VOTER_COUNT == 0 ? (long) voterIndex * cellCount / nodes.size() : 0;
    long slot = (long) voterIndex * cellCount + (index + offset) % cellCount;
    return nodes.get((int) (slot * nodes.size() / ((long) CELL_VOTER_COUNT * cellCount)));
  }
}
