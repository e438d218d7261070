package dev.coppice.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A cell and the cells that many of its queries also need. They get read replicas together, on the
 * same nodes, so that one node answers a whole query.
 *
 * <p>Callers move away from busy replicas, so the set has enough replicas if their nodes together
 * have room for its demand. A node's room is the part of a given utilization that its other load
 * and the set's writes leave.
 */
final class HotSet {
  /** The share of a cell's queries that must need another cell for it to join the set. */
  private static final double MIN_SHARED_QUERY_SHARE = 0.25;

  /** Each new node receives all cells, so this bounds the time until it serves them. */
  private static final int MAX_CELL_COUNT = 4;

  /** The cell with the most demand comes first. */
  final List<GroupModel> cells = new ArrayList<>();

  /** For each node that holds or will hold some of the cells: one bit per index of those cells. */
  private final Map<NodeModel, BitSet> cellIndexesByNode = new LinkedHashMap<>();

  /** For each cell: the number of those nodes. */
  private final int[] nodeCounts;

  HotSet(ClusterModel model, GroupModel first, Predicate<GroupModel> canJoin) {
    cells.add(first);
    first.coVisits.getShares().long2DoubleEntrySet().stream()
        .filter(entry -> entry.getDoubleValue() >= MIN_SHARED_QUERY_SHARE)
        .map(entry -> model.findGroup(entry.getLongKey()))
        .filter(Objects::nonNull)
        .filter(canJoin)
        .sorted(Comparator.comparingDouble(cell -> -cell.scanCores))
        .limit(MAX_CELL_COUNT - 1)
        .forEach(cells::add);
    nodeCounts = new int[cells.size()];
    for (int index = 0; index < cells.size(); index++) {
      for (ReplicaModel member : cells.get(index).target.streamMembers().toList()) {
        if (member.node.isLive) {
          cellIndexesByNode.computeIfAbsent(member.node, _ -> new BitSet()).set(index);
          nodeCounts[index]++;
        }
      }
    }
  }

  double getDemandCores() {
    return cells.stream().mapToDouble(cell -> cell.scanCores).sum();
  }

  double getSteadyCores() {
    return cells.stream().mapToDouble(cell -> cell.steadyCores).sum();
  }

  /** Returns the cores that each node spends on repeating the writes of all cells. */
  double getWriteCores() {
    return cells.stream().mapToDouble(cell -> cell.writeCores).sum();
  }

  /** Returns the cores that the set's scans on {@code node} need, by its last report. */
  double getOfferedCores(NodeModel node) {
    return streamCells(node)
        .mapToDouble(cell -> node.getOrCreateReplica(cell.id).getScanCores())
        .sum();
  }

  /** Returns how many members the leaders of all cells expect to keep current. */
  int getMaxMemberCount() {
    return cells.stream().mapToInt(cell -> cell.maxMemberCount).min().orElseThrow();
  }

  int getNodeCount() {
    return nodeCounts[0];
  }

  boolean isHeldBy(NodeModel node) {
    return streamCells(node).count() == cells.size();
  }

  /** Takes the set's scans out of the nodes' planned load, and adds the writes of new replicas. */
  void withdrawDemand() {
    for (NodeModel node : cellIndexesByNode.keySet()) {
      node.plannedCores +=
          streamCells(node)
                  .filter(cell -> !node.getOrCreateReplica(cell.id).isServing())
                  .mapToDouble(cell -> cell.writeCores)
                  .sum()
              - getOfferedCores(node);
    }
  }

  /** Returns the room that {@code node} would have with a replica of every cell. */
  double computeRoomAfterAdding(NodeModel node, double utilization) {
    double heldWriteCores = streamCells(node).mapToDouble(cell -> cell.writeCores).sum();
    return utilization * node.getCores() - node.plannedCores - getWriteCores() + heldWriteCores;
  }

  /** Gives {@code node} a replica of every cell, and returns the cells that it lacked. */
  List<GroupModel> addNode(NodeModel node) {
    List<GroupModel> addedCells = new ArrayList<>(cells);
    addedCells.removeAll(streamCells(node).toList());
    for (GroupModel cell : addedCells) {
      node.plannedCores += cell.writeCores;
      nodeCounts[cells.indexOf(cell)]++;
    }
    cellIndexesByNode.computeIfAbsent(node, _ -> new BitSet()).set(0, cells.size());
    return addedCells;
  }

  /** Returns whether the demand fits on the nodes below {@code utilization}. */
  boolean fitsUtilization(double utilization) {
    return Arrays.stream(sumShares(utilization)).allMatch(share -> share >= 1);
  }

  /** Returns the set's scans to the nodes' planned load, in proportion to what each can take. */
  void assignDemand(double utilization) {
    double[] sums = sumShares(utilization);
    cellIndexesByNode.forEach(
        (node, indexes) ->
            node.plannedCores +=
                indexes.stream()
                    .mapToDouble(
                        index ->
                            cells.get(index).scanCores
                                * computeShare(node, index, utilization)
                                / sums[index])
                    .sum());
  }

  private double[] sumShares(double utilization) {
    double[] sums = new double[cells.size()];
    cellIndexesByNode.forEach(
        (node, indexes) ->
            indexes.stream()
                .forEach(index -> sums[index] += computeShare(node, index, utilization)));
    return sums;
  }

  /**
   * Returns the positive share of one cell's demand that {@code node} can take. The cells of a node
   * divide its room by their demand. Callers compare two random replicas, so none gets more than
   * twice an even share.
   */
  private double computeShare(NodeModel node, int cellIndex, double utilization) {
    double roomCores =
        Math.max(Float.MIN_NORMAL, utilization * node.getCores() - node.plannedCores);
    double demandCores = streamCells(node).mapToDouble(cell -> cell.scanCores).sum();
    return Math.min(roomCores / demandCores, 2.0 / nodeCounts[cellIndex]);
  }

  private Stream<GroupModel> streamCells(NodeModel node) {
    BitSet indexes = cellIndexesByNode.get(node);
    return indexes == null ? Stream.empty() : indexes.stream().mapToObj(cells::get);
  }
}
