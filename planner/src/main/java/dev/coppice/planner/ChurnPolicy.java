package dev.coppice.planner;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.List;

/** Issues random operations, so that fault tests meet every protocol in mid-flight. */
final class ChurnPolicy {
  private static final String REASON = "The operation was chosen at random.";
  private static final int MAX_ATTEMPTS_PER_ROUND = 8;
  private static final int MAX_CACHE_COUNT = 3;

  /** Random splits stop at this relative size, so the cell count stays bounded. */
  private static final double MIN_SPLIT_SIZE = 0.2;

  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CacheTracker caches;
  private final SplitPolicy splitPolicy;
  private final MergePolicy mergePolicy;
  private final UnusedBallPolicy ballPolicy;
  private final RebuildPolicy rebuildPolicy;
  private long lastOperationNanos;

  ChurnPolicy(
      ClusterModel model,
      OperationTracker tracker,
      CacheTracker caches,
      SplitPolicy splitPolicy,
      MergePolicy mergePolicy,
      UnusedBallPolicy ballPolicy,
      RebuildPolicy rebuildPolicy) {
    this.model = model;
    this.tracker = tracker;
    this.caches = caches;
    this.splitPolicy = splitPolicy;
    this.mergePolicy = mergePolicy;
    this.ballPolicy = ballPolicy;
    this.rebuildPolicy = rebuildPolicy;
  }

  void planChurn(ClusterView view) {
    long intervalNanos = model.options.churnIntervalNanos();
    if (intervalNanos == 0
        || model.nowNanos - lastOperationNanos < intervalNanos
        || model.cells.isEmpty()) {
      return;
    }
    for (int attempt = 0; attempt < MAX_ATTEMPTS_PER_ROUND; attempt++) {
      GroupModel group = pickRandom(model.random.nextInt(4) == 0 ? model.groups : model.cells);
      if (group.isReady() && tracker.ensureLeader(group) && tryRandomOperation(group, view)) {
        lastOperationNanos = model.nowNanos;
        return;
      }
    }
  }

  private boolean tryRandomOperation(GroupModel group, ClusterView view) {
    return switch (model.random.nextInt(group.isCell() ? 7 : 2)) {
      case 0 -> tryTransferLeader(group);
      case 1 -> tryMove(group);
      case 2 -> tryAddCache(group);
      case 3 ->
          model.getRelativeSize(group) >= MIN_SPLIT_SIZE
              && splitPolicy.trySplit(group, Priority.OPTIONAL, view, REASON);
      case 4 -> tryMerge(group, view.getTree(Ids.getCollectionId(group.id)));
      case 5 -> rebuildPolicy.tryForceRebuild(group, view);
      default -> {
        ballPolicy.startCheck(group, REASON);
        yield true;
      }
    };
  }

  private boolean tryTransferLeader(GroupModel group) {
    ReplicaModel voter = pickRandom(group.members.voters());
    if (!voter.isServing() || voter.node.equals(group.leader)) {
      return false;
    }
    tracker.orderReconfiguration(
        group, group.members, voter.node, EventKind.TRANSFER_LEADER, Priority.OPTIONAL, REASON);
    return true;
  }

  private boolean tryMove(GroupModel group) {
    Membership members = group.members;
    List<NodeModel> candidates =
        model.eligibleNodes.stream().filter(node -> !members.includes(node)).toList();
    if (candidates.isEmpty()) {
      return false;
    }
    ReplicaModel added = pickRandom(candidates).getOrCreateReplica(group.id);
    Membership target = members.remove(pickRandom(members.voters())).addVoter(added);
    tracker.orderReconfiguration(group, target, null, EventKind.MOVE, Priority.OPTIONAL, REASON);
    return true;
  }

  private boolean tryAddCache(GroupModel cell) {
    List<NodeModel> candidates =
        model.eligibleNodes.stream().filter(node -> !cell.hasCopyOn(node)).toList();
    if (candidates.isEmpty() || cell.caches.size() >= MAX_CACHE_COUNT) {
      return false;
    }
    caches.addCache(cell, pickRandom(candidates));
    caches.recordEvent(cell, EventKind.ADD_READ_REPLICA, REASON);
    return true;
  }

  private boolean tryMerge(GroupModel donor, RoutingTree tree) {
    for (GroupModel recipient : mergePolicy.findNeighbors(donor, tree)) {
      if (recipient.isReady() && donor.size + recipient.size <= model.settings.maxCellSize()) {
        mergePolicy.startMerge(donor, recipient, REASON);
        return true;
      }
    }
    return false;
  }

  private <T> T pickRandom(List<T> values) {
    return values.get(model.random.nextInt(values.size()));
  }
}
