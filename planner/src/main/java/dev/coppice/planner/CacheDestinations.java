package dev.coppice.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Orders the nodes that could receive the caches of a {@link CacheGroup}.
 *
 * <p>A cell crosses the link of a machine once, however many of its nodes receive it. A group
 * therefore takes several nodes of few machines, and leaves the others' links to other copies. It
 * takes half of the nodes first, because copies and new connections can saturate a whole machine.
 */
final class CacheDestinations {
  private record Machine(boolean isLinkBusy, boolean hasGroup, double meanRoomCores) {}

  private record Destination(
      NodeModel node, boolean needsEviction, Machine machine, boolean isInSecondHalf) {}

  private static final Comparator<Destination> ORDER =
      Comparator.comparing(Destination::needsEviction)
          .thenComparing(destination -> destination.machine().isLinkBusy())
          .thenComparing(Destination::isInSecondHalf)
          .thenComparing(destination -> !destination.machine().hasGroup())
          .thenComparingDouble(destination -> -destination.machine().meanRoomCores());

  private final ClusterModel model;
  private final CopyBudget budget;
  private final CacheGroup group;
  private final GroupModel firstCell;
  private final double utilization;

  CacheDestinations(ClusterModel model, CopyBudget budget, CacheGroup group, double utilization) {
    this.model = model;
    this.budget = budget;
    this.group = group;
    this.utilization = utilization;
    firstCell = group.cells.getFirst();
  }

  List<NodeModel> rankNodes() {
    return model.eligibleNodes.stream()
        .collect(groupingBy(node -> node.machineIndex, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .flatMap(nodes -> listDestinations(nodes).stream())
        .sorted(ORDER)
        .map(Destination::node)
        .toList();
  }

  private List<Destination> listDestinations(List<NodeModel> machineNodes) {
    List<NodeModel> candidates =
        machineNodes.stream()
            .filter(this::isCandidate)
            .sorted(Comparator.comparingDouble(node -> -group.computeRoom(node, utilization)))
            .toList();
    long copyCount = machineNodes.stream().filter(firstCell::hasCopyOn).count();
    var machine =
        new Machine(
            isLinkBusy(machineNodes.getFirst().machineIndex),
            copyCount > 0,
            candidates.stream()
                .mapToDouble(node -> group.computeRoom(node, utilization))
                .average()
                .orElse(0));
    var destinations = new ArrayList<Destination>();
    for (NodeModel node : candidates) {
      boolean needsEviction =
          group.findMissingCells(node).stream().mapToLong(cell -> cell.byteCount).sum()
              > node.getFreeCacheBytes();
      destinations.add(
          new Destination(node, needsEviction, machine, 2 * copyCount++ >= machineNodes.size()));
    }
    return destinations;
  }

  /** A node whose groups cannot serve looks idle, but copies would delay their elections. */
  private boolean isCandidate(NodeModel node) {
    return !firstCell.hasCopyOn(node)
        && model.nowNanos >= node.suspectUntilNanos
        && budget.canReceive(Priority.SCALE_OUT, node)
        && group.computeRoom(node, utilization) + group.writeCores >= ClusterModel.MIN_USEFUL_CORES
        && !node.hasElectingGroup();
  }

  /** A voter may be the source, and its machine receives the waiting queries too. */
  private boolean isLinkBusy(int machineIndex) {
    return firstCell.target.voters().stream()
            .anyMatch(voter -> voter.node.machineIndex == machineIndex)
        || !group.cells.containsAll(budget.getInboundGroups(machineIndex));
  }
}
