package dev.coppice.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Orders the nodes that could receive read replicas of a {@link HotSet}.
 *
 * <p>A cell crosses the link of a machine once, however many of its nodes receive it. A set
 * therefore takes several nodes of few machines, and leaves the others' links to other sets. It
 * takes half of the nodes first, because copies and new connections can saturate a whole machine.
 */
final class ReadReplicaDestinations {
  private record Destination(NodeModel node, double roomCores) {}

  /** {@code otherCopyCount} counts the copies with which the set's would share the link. */
  private record Machine(long otherCopyCount, boolean hasSet, double meanRoomCores) {}

  private ReadReplicaDestinations() {}

  static List<NodeModel> rankNodes(
      ClusterModel model, CopyBudget budget, HotSet set, double utilization) {
    record Slot(NodeModel node, Machine machine, boolean isInSecondHalf) {}
    var slots = new ArrayList<Slot>();
    model.eligibleNodes.stream()
        .collect(groupingBy(node -> node.machineIndex, LinkedHashMap::new, toList()))
        .forEach(
            (machineIndex, nodes) -> {
              List<Destination> destinations = listDestinations(budget, set, nodes, utilization);
              if (destinations.isEmpty()) {
                return;
              }
              Machine machine = describeMachine(budget, set, destinations);
              long heldCount = nodes.stream().filter(set::isHeldBy).count();
              for (Destination destination : destinations) {
                slots.add(new Slot(destination.node(), machine, 2 * heldCount++ >= nodes.size()));
              }
            });
    slots.sort(
        Comparator.comparing((Slot slot) -> model.nowNanos < slot.node().suspectUntilNanos)
            .thenComparing(slot -> slot.machine().otherCopyCount() > 0)
            .thenComparing(Slot::isInSecondHalf)
            .thenComparing(slot -> !slot.machine().hasSet())
            .thenComparingLong(slot -> slot.machine().otherCopyCount())
            .thenComparingDouble(slot -> -slot.machine().meanRoomCores()));
    return slots.stream().map(Slot::node).toList();
  }

  private static List<Destination> listDestinations(
      CopyBudget budget, HotSet set, List<NodeModel> nodes, double utilization) {
    return nodes.stream()
        .filter(node -> budget.canReceive(Priority.SCALE_OUT, node) && !set.isHeldBy(node))
        .map(node -> new Destination(node, set.computeRoomAfterAdding(node, utilization)))
        .filter(
            destination ->
                destination.roomCores() + set.getWriteCores() >= ClusterModel.MIN_USEFUL_CORES)
        .sorted(Comparator.comparingDouble(destination -> -destination.roomCores()))
        .toList();
  }

  private static Machine describeMachine(
      CopyBudget budget, HotSet set, List<Destination> destinations) {
    int machineIndex = destinations.getFirst().node().machineIndex;
    GroupModel first = set.cells.getFirst();
    // A voter may be the source, and its machine receives the waiting queries too.
    long voterCount =
        first.target.voters().stream()
            .filter(voter -> voter.node.machineIndex == machineIndex)
            .count();
    return new Machine(
        voterCount
            + budget.getInboundGroups(machineIndex).stream()
                .filter(group -> !set.cells.contains(group))
                .count(),
        first.target.learners().stream()
            .anyMatch(learner -> learner.node.machineIndex == machineIndex),
        destinations.stream().mapToDouble(Destination::roomCores).average().orElseThrow());
  }
}
