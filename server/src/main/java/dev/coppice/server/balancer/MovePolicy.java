package dev.coppice.server.balancer;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Moves voters from full nodes to empty ones, and off the nodes that are dedicated to the
 * directory. Cells are balanced by size and ID shards by count. Every move narrows the difference
 * between its two nodes by a margin, so moves end; no voter returns within the cooldown to a node
 * that it left.
 */
final class MovePolicy {
  /** The least difference between two nodes that causes a cell to move, as a share of the mean. */
  private static final double MIN_RELATIVE_DIFFERENCE = 0.15;

  /** The same in units of maxCellSize, for nodes that hold few cells. */
  private static final double MIN_ABSOLUTE_DIFFERENCE = 0.9;

  /** A moved replica weighs at most this share of the difference between the two nodes. */
  private static final double MAX_MOVED_SHARE = 0.6;

  private static final int MAX_GROUPS_TRIED_PER_NODE = 6;

  /** One of the two quantities that are balanced. */
  private enum Resource {
    SHARDS,
    CELLS;

    double getAmount(NodeModel node) {
      return this == CELLS ? node.cellWeight : node.shardCount;
    }

    double getWeight(GroupModel group) {
      return this == CELLS ? group.weight : 1;
    }

    boolean includes(GroupModel group) {
      return this == CELLS ? group.isCell() : Ids.isShard(group.id);
    }
  }

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;
  private final NodeSelector selector;
  private int remainingSelections;

  MovePolicy(
      ClusterModel model, OperationTracker tracker, CopyBudget budget, NodeSelector selector) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
    this.selector = selector;
  }

  void planShardMoves() {
    balance(Resource.SHARDS, 2);
  }

  void planCellMoves() {
    balance(
        Resource.CELLS,
        Math.max(MIN_ABSOLUTE_DIFFERENCE, MIN_RELATIVE_DIFFERENCE * model.meanCellWeight));
  }

  private void balance(Resource resource, double minDifference) {
    remainingSelections = Math.min(selector.getSelectionLimit(), 256);
    Predicate<NodeModel> hasBudget =
        budget
            .createReceiverFilter(CopyPriority.BACKGROUND)
            .and(node -> model.nowNanos >= node.suspectUntilNanos);
    double minAmount =
        model.eligibleNodes.stream()
            .filter(hasBudget)
            .mapToDouble(resource::getAmount)
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    Predicate<NodeModel> isSource =
        node ->
            node.isLive
                && (node.isDedicatedToDirectory
                    || resource.getAmount(node) - minAmount >= minDifference);
    // The random part keeps nodes that cannot shed anything from using up every round.
    PriorityQueue<Source> sources =
        new PriorityQueue<>(Comparator.comparingDouble(source -> -source.rank()));
    Consumer<NodeModel> enqueue =
        node ->
            sources.add(
                new Source(
                    node, resource.getAmount(node) + minDifference * model.random.nextDouble()));
    model.nodes.stream().filter(isSource).forEach(enqueue);
    while (!sources.isEmpty()
        && remainingSelections > 0
        && budget.hasClusterCapacity(CopyPriority.BACKGROUND)) {
      NodeModel node = sources.remove().node();
      if (tryMoveFrom(node, resource, minDifference, hasBudget) && isSource.test(node)) {
        enqueue.accept(node);
      }
    }
  }

  private record Source(NodeModel node, double rank) {}

  private boolean tryMoveFrom(
      NodeModel source, Resource resource, double minDifference, Predicate<NodeModel> hasBudget) {
    List<GroupModel> groups = source.votedGroups;
    int firstIndex = model.random.nextInt(Math.max(1, groups.size()));
    int triedCount = 0;
    for (int offset = 0;
        offset < groups.size() && triedCount < MAX_GROUPS_TRIED_PER_NODE;
        offset++) {
      GroupModel group = groups.get((firstIndex + offset) % groups.size());
      if (resource.includes(group) && isMovable(group)) {
        triedCount++;
        remainingSelections--;
        double requiredDifference =
            Math.max(minDifference, resource.getWeight(group) / MAX_MOVED_SHARE);
        double maxAmount =
            source.isDedicatedToDirectory
                ? Double.POSITIVE_INFINITY
                : resource.getAmount(source) - requiredDifference;
        if (tryMove(
            group,
            source,
            resource,
            hasBudget.and(node -> resource.getAmount(node) <= maxAmount))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A cell with read replicas stays where it is, so that it can react to its load at any time. */
  private boolean isMovable(GroupModel group) {
    return group.isReadyAndHealthy()
        && (group.members.learners().isEmpty() || !group.isCell())
        && group.reconfigureBackoff.isElapsed(model.nowNanos)
        && budget.canSend(CopyPriority.BACKGROUND, group);
  }

  private boolean tryMove(
      GroupModel group, NodeModel source, Resource resource, Predicate<NodeModel> isAcceptable) {
    Membership remaining = group.members.remove(source.getOrCreateReplica(group.id));
    Predicate<NodeModel> isCandidate =
        isAcceptable.and(
            node -> node.id != source.id && !group.departureNanosByNodeId.containsKey(node.id));
    NodeModel destination = selector.selectVoter(group, remaining.voters(), isCandidate, _ -> true);
    if (destination == null
        || NodeSelector.countInZone(remaining.voters(), destination)
            > NodeSelector.countInZone(remaining.voters(), source)) {
      return false;
    }
    tracker.reconfigure(
        group,
        remaining.addVoter(destination.getOrCreateReplica(group.id)),
        null,
        EventKind.MOVE,
        CopyPriority.BACKGROUND,
        describeMove(source, destination, resource));
    return true;
  }

  private String describeMove(NodeModel source, NodeModel destination, Resource resource) {
    if (source.isDedicatedToDirectory) {
      return "%s is dedicated to the directory; %s takes over."
          .formatted(source.address, destination.address);
    }
    double unit = resource == Resource.CELLS ? model.settings.maxCellSize() : 1;
    return String.format(
        Locale.ROOT,
        "%s holds %.0f %s and %s holds %.0f.",
        source.address,
        unit * resource.getAmount(source),
        resource == Resource.CELLS ? "points" : "ID shards",
        destination.address,
        unit * resource.getAmount(destination));
  }
}
