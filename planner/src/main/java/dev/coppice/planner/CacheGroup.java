package dev.coppice.planner;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A hot cell and the cells that many of its queries also need. They get caches together, on the
 * same nodes, so that one node answers a whole query.
 *
 * <p>Callers move away from busy nodes, so the group has enough caches if the nodes of its first
 * cell together have room for its demand. A node's room is the part of a given utilization that its
 * other load and the group's writes leave. A cache of a large set counts as one load margin even on
 * a node without room, so the number of caches follows from the demand, however busy the cluster
 * is.
 */
final class CacheGroup {
  /** The share of a cell's queries that must need another cell for it to join the group. */
  private static final double MIN_SHARED_QUERY_SHARE = 0.25;

  /** In units of maxCellSize. Each new node copies all cells, so this bounds that delay. */
  private static final double MAX_SIZE = 4;

  /** The cell with the most demand comes first. */
  final List<GroupModel> cells = new ArrayList<>();

  private final Set<NodeModel> voterNodes = new LinkedHashSet<>();
  private final Set<NodeModel> cacheNodes = new LinkedHashSet<>();
  private final double loadMargin;
  private final double limitUtilization;
  final double demandCores;

  /** The cores that each node spends on applying the writes of all cells. */
  final double writeCores;

  CacheGroup(ClusterModel model, GroupModel first, Predicate<GroupModel> canJoin) {
    cells.add(first);
    loadMargin = model.loadMargin;
    limitUtilization = model.getLimitUtilization();
    double size = first.weight;
    for (GroupModel cell : findCoVisitedCells(model, first)) {
      if (canJoin.test(cell) && size + cell.weight <= MAX_SIZE) {
        size += cell.weight;
        cells.add(cell);
      }
    }
    first.members.voters().stream()
        .filter(voter -> voter.node.isLive)
        .forEach(voter -> voterNodes.add(voter.node));
    first.caches.forEach(cache -> cacheNodes.add(cache.node));
    demandCores = cells.stream().mapToDouble(cell -> cell.forecastCores).sum();
    writeCores = cells.stream().mapToDouble(cell -> cell.writeCores).sum();
  }

  private static List<GroupModel> findCoVisitedCells(ClusterModel model, GroupModel cell) {
    return cell.coVisits.getShares().long2DoubleEntrySet().stream()
        .filter(entry -> entry.getDoubleValue() >= MIN_SHARED_QUERY_SHARE)
        .map(entry -> model.findGroup(entry.getLongKey()))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingDouble(other -> -other.forecastCores))
        .toList();
  }

  int getCopyCount() {
    return voterNodes.size() + cacheNodes.size();
  }

  /** Returns the nodes that answer the first cell's queries. */
  private List<NodeModel> getNodes() {
    var nodes = new ArrayList<NodeModel>();
    int index = 0;
    for (NodeModel node : cacheNodes) {
      if (!CacheSet.isRelay(index++, cacheNodes.size(), CacheSet.FAN_OUT)) {
        nodes.add(node);
      }
    }
    if (cacheNodes.size() < CacheSet.MIN_COUNT_FOR_IDLE_VOTERS) {
      nodes.addAll(voterNodes);
    }
    return nodes;
  }

  /** Returns the cells of which {@code node} has no copy. */
  List<GroupModel> findMissingCells(NodeModel node) {
    return cells.stream().filter(cell -> !cell.hasCopyOn(node)).toList();
  }

  /** Takes the group's scans out of the nodes' planned load, and adds the writes of new caches. */
  void withdrawDemand() {
    for (GroupModel cell : cells) {
      cell.streamCopies()
          .forEach(
              copy ->
                  copy.node.plannedCores +=
                      copy.answersScans() ? -copy.getScanCores() : cell.writeCores);
    }
  }

  /** Returns the cores that {@code node} would have for scans, with a copy of every cell. */
  double computeRoom(NodeModel node, double utilization) {
    double roomCores = utilization * node.getCores() - node.plannedCores;
    for (GroupModel cell : cells) {
      roomCores -= cell.writeCores == 0 || cell.hasCopyOn(node) ? 0 : cell.writeCores;
    }
    return roomCores;
  }

  void addNode(NodeModel node) {
    cacheNodes.add(node);
  }

  /** Returns whether the demand fits on the nodes below {@code utilization}. */
  boolean fitsUtilization(double utilization) {
    List<NodeModel> nodes = getNodes();
    return sumCapacities(nodes, utilization) >= demandCores
        && (isLarge() || computeForcedCores(nodes) < ClusterModel.MIN_USEFUL_CORES);
  }

  private boolean isLarge() {
    return cacheNodes.size() >= CacheSet.MIN_COUNT_FOR_IDLE_VOTERS;
  }

  /** Returns the demand for which both random choices of a caller are overloaded nodes. */
  private double computeForcedCores(List<NodeModel> nodes) {
    long count = nodes.stream().filter(node -> computeRoom(node, limitUtilization) <= 0).count();
    return count < 2 ? 0 : demandCores * count * (count - 1) / (nodes.size() * (nodes.size() - 1));
  }

  /** Returns the group's scans to the nodes' planned load, in proportion to what each can take. */
  void assignDemand(double utilization) {
    List<NodeModel> nodes = getNodes();
    double totalCores = sumCapacities(nodes, utilization);
    for (NodeModel node : nodes) {
      node.plannedCores +=
          demandCores * computeCapacity(node, nodes.size(), utilization) / totalCores;
    }
  }

  private double sumCapacities(List<NodeModel> nodes, double utilization) {
    return nodes.stream()
        .mapToDouble(node -> computeCapacity(node, nodes.size(), utilization))
        .sum();
  }

  /** Callers compare two random copies, so none gets more than twice an even share. */
  private double computeCapacity(NodeModel node, int nodeCount, double utilization) {
    double minCores = isLarge() ? loadMargin * node.getCores() : Float.MIN_NORMAL;
    return Math.min(
        Math.max(computeRoom(node, utilization), minCores), 2 * demandCores / nodeCount);
  }
}
