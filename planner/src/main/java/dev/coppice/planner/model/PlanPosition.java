package dev.coppice.planner.model;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;

import dev.coppice.protocol.cluster.Stripes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index of a cell among the {@code cellCount} cells of a bulk import, in which cells that share
 * queries are adjacent. A cell that has planned splits left holds the following indexes too.
 */
public record PlanPosition(int index, int cellCount) {
  /**
   * Sorts {@code nodes} so that those a third apart share neither zone nor machine. Within a third
   * the machines alternate, because a hotspot covers adjacent cells, and would otherwise send all
   * its queries and first copies over three links.
   */
  public static List<NodeModel> sortNodes(List<NodeModel> nodes) {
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
  public PlanPosition getSecondHalf(int plannedCellCount) {
    return new PlanPosition(index + Math.ceilDiv(plannedCellCount, 2), cellCount);
  }

  /**
   * Returns the node of one voter. Each third of {@code nodes} holds one copy of the plan, in
   * contiguous blocks. The blocks of the three copies are staggered, so that a range that one copy
   * divides is whole in another, and the load of a node can flow to four others. A {@linkplain
   * Stripes#isStriped striped} cluster stripes a different third of each copy.
   *
   * @param nodes in the order of {@link #sortNodes}
   */
  public NodeModel findNode(List<NodeModel> nodes, int voterIndex) {
    if (Stripes.isStriped(nodes.size(), cellCount)) {
      double firstNodeOffset = (double) voterIndex * nodes.size() / CELL_VOTER_COUNT;
      return nodes.get((int) (firstNodeOffset + computeStripedOffset(nodes.size(), voterIndex)));
    }
    long offset =
        nodes.size() % CELL_VOTER_COUNT == 0 ? (long) voterIndex * cellCount / nodes.size() : 0;
    long slot = (long) voterIndex * cellCount + (index + offset) % cellCount;
    return nodes.get((int) (slot * nodes.size() / ((long) CELL_VOTER_COUNT * cellCount)));
  }

  /** Returns the node of the striped voter, or null if the plan has none. */
  public @Nullable NodeModel findStripedNode(List<NodeModel> nodes) {
    return Stripes.isStriped(nodes.size(), cellCount)
        ? findNode(nodes, (int) getPlanOffset())
        : null;
  }

  /** Returns the position in thirds of the plan. */
  private double getPlanOffset() {
    return CELL_VOTER_COUNT * (index + 0.5) / cellCount;
  }

  /**
   * Returns the voter's offset among the nodes of its copy, from 0 to {@code nodeCount / 3}. Copy
   * {@code voterIndex} assigns that third of the plan round-robin, and the other two in blocks. So
   * every node holds both kinds, and the block voters alone can serve uniform load evenly.
   */
  private double computeStripedOffset(int nodeCount, int voterIndex) {
    double nodesPerCopy = (double) nodeCount / CELL_VOTER_COUNT;
    double copyOffset = (getPlanOffset() - voterIndex + CELL_VOTER_COUNT) % CELL_VOTER_COUNT;
    if (copyOffset < 1) {
      return (index + 0.5) % nodesPerCopy;
    }
    // The two copies of a range are half a copy apart. The stagger makes the fractional part of
    // that distance half a block, or a third for an even node count, which permits no half.
    double blockShare = nodeCount % 2 == 1 ? 1.0 / 2 : 1.0 / 3;
    double stagger = voterIndex * (nodeCount + blockShare - nodesPerCopy / 2) % 1;
    return ((copyOffset - 1) / (CELL_VOTER_COUNT - 1) * nodesPerCopy + stagger) % nodesPerCopy;
  }
}
