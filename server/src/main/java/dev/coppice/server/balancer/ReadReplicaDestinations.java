package dev.coppice.server.balancer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Orders the nodes that could receive read replicas of a {@link HotSet}.
 *
 * <p>A cell crosses the link of a machine once, however many of its nodes receive it. A set
 * therefore fills one machine before the next, and leaves the others' links to other sets.
 */
final class ReadReplicaDestinations {
  private record Destination(NodeModel node, double roomCores) {}

  /** {@code otherCopyCount} counts the copies with which the set's would share the link. */
  private record Machine(
      List<Destination> destinations, long otherCopyCount, boolean hasSet, double meanRoomCores) {}

  private ReadReplicaDestinations() {}

  static List<NodeModel> rankNodes(
      ClusterModel model, CopyBudget budget, HotSet set, double utilization) {
    return model.eligibleNodes.stream()
        .filter(node -> budget.canReceive(Priority.SCALE_OUT, node) && !set.isHeldBy(node))
        .map(node -> new Destination(node, set.computeRoomAfterAdding(node, utilization)))
        .filter(
            destination ->
                destination.roomCores() + set.getWriteCores() >= ClusterModel.MIN_USEFUL_CORES)
        .sorted(Comparator.comparingDouble(destination -> -destination.roomCores()))
        .collect(
            groupingBy(
                destination -> destination.node().machineIndex, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(destinations -> describeMachine(budget, set, destinations))
        .sorted(
            Comparator.comparing((Machine machine) -> !machine.hasSet())
                .thenComparingLong(Machine::otherCopyCount)
                .thenComparingDouble(machine -> -machine.meanRoomCores()))
        .flatMap(machine -> machine.destinations().stream())
        .map(Destination::node)
        .sorted(Comparator.comparing(node -> model.nowNanos < node.suspectUntilNanos))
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
        destinations,
        voterCount
            + budget.getInboundGroups(machineIndex).stream()
                .filter(group -> !set.cells.contains(group))
                .count(),
        first.target.learners().stream()
            .anyMatch(learner -> learner.node.machineIndex == machineIndex),
        destinations.stream().mapToDouble(Destination::roomCores).average().orElseThrow());
  }
}
