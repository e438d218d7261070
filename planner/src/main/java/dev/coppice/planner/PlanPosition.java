package dev.coppice.planner;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The index of a cell among the {@code cellCount} cells of a bulk import, in which cells that share
 * queries are adjacent. A cell that has planned splits left holds the following indexes too.
 */
record PlanPosition(int index, int cellCount) {
  /**
   * Sorts {@code nodes} so that those a third apart share neither zone nor machine. Within a third
   * the machines alternate, because a hotspot covers adjacent cells, and would otherwise send all
   * its queries and first copies over three links.
   */
  static List<NodeModel> sortNodes(List<NodeModel> nodes) {
    record Slot(NodeModel node, int third, int indexOnMachine) {}
    List<NodeModel> groupedNodes =
        nodes.stream()
            .sorted(
                Comparator.<NodeModel>comparingInt(node -> node.zoneIndex)
                    .thenComparingInt(node -> node.machineIndex))
            .toList();
    var slots = new ArrayList<Slot>();
    for (NodeModel node : groupedNodes) {
      int third = slots.size() * CELL_VOTER_COUNT / nodes.size();
      Slot previous = slots.isEmpty() ? null : slots.getLast();
      boolean isOnSameMachine =
          previous != null
              && previous.third() == third
              && previous.node().machineIndex == node.machineIndex;
      slots.add(new Slot(node, third, isOnSameMachine ? slots.getLast().indexOnMachine() + 1 : 0));
    }
    slots.sort(Comparator.comparingInt(Slot::third).thenComparingInt(Slot::indexOnMachine));
    return slots.stream().map(Slot::node).toList();
  }

  /** Returns the position of the new cell of a planned split, which takes the second half. */
  PlanPosition getSecondHalf(int plannedCellCount) {
    return new PlanPosition(index + Math.ceilDiv(plannedCellCount, 2), cellCount);
  }

  /**
   * Returns the node of one voter. Each third of {@code nodes} holds one copy of the plan, in
   * contiguous blocks. The blocks of the three copies are staggered, so that a range that one copy
   * divides is whole in another, and the load of a node can flow to four others.
   *
   * @param nodes in the order of {@link #sortNodes}
   */
  NodeModel findNode(List<NodeModel> nodes, int voterIndex) {
    long offset =
        nodes.size() % CELL_VOTER_COUNT == 0 ? (long) voterIndex * cellCount / nodes.size() : 0;
    long slot = (long) voterIndex * cellCount + (index + offset) % cellCount;
    return nodes.get((int) (slot * nodes.size() / ((long) CELL_VOTER_COUNT * cellCount)));
  }
}
