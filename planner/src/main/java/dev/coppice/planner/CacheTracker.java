package dev.coppice.planner;

import dev.coppice.planner.message.Operation.SetCaches;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.Membership;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.planner.model.Priority;
import dev.coppice.planner.model.ReplicaModel;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the published cache sets equal to the planner's, with the readiness that the nodes report.
 * A cache is no member of its cell, so a change locks nothing and needs no leader.
 */
final class CacheTracker {
  private final ClusterModel model;
  private final OperationTracker tracker;
  private final CopyBudget budget;

  CacheTracker(ClusterModel model, OperationTracker tracker, CopyBudget budget) {
    this.model = model;
    this.tracker = tracker;
    this.budget = budget;
  }

  /** Removes the caches that have failed, and charges the unfinished copies to the budget. */
  void startRound(ClusterView view) {
    view.getCacheSets().forEach(this::removeLostCaches);
    for (GroupModel cell : model.cells) {
      for (ReplicaModel cache : cell.caches) {
        NodeModel node = cache.node;
        if (cell.handoff != null && cell.leafCount == 0) {
          // The new cell of a split has nothing to copy until its voters have indexed the points.
          cache.lastHealthyNanos = model.nowNanos;
        }
        if (node.state != NodeState.UP || cell.hasMemberOn(node)) {
          removeCaches(cell, cache::equals);
        } else if (model.nowNanos - cache.lastHealthyNanos > model.options.repairDelayNanos()) {
          // Without a majority no cache is ready, whatever its node.
          if (cell.members.hasLiveMajority()) {
            node.suspectUntilNanos = model.nowNanos + model.options.operationTimeoutNanos();
          }
          removeCaches(cell, cache::equals);
        } else if (!cache.answersScans()) {
          chargeCopy(cell, node);
        }
      }
    }
  }

  /**
   * A node that has lost a ready copy in a restart waits until the set lists it as unready. It
   * leaves the set instead if no demand justifies another copy.
   */
  private void removeLostCaches(CacheSet published) {
    GroupModel cell = model.findGroup(published.label());
    if (cell != null
        && cell.hasSurplusCaches()
        && cell.caches.stream().anyMatch(cache -> isLost(cache, published))) {
      removeCaches(cell, cache -> isLost(cache, published));
    }
  }

  private static boolean isLost(ReplicaModel cache, CacheSet published) {
    return cache.node.hasCompleteReport && cache.report == null && isReady(cache, published);
  }

  private static boolean isReady(ReplicaModel cache, CacheSet published) {
    return LongArrayList.wrap(published.readyNodeIds()).contains(cache.node.id);
  }

  /** Appends {@code node}, since the order of a set defines the trees of its copies and pulls. */
  void addCache(GroupModel cell, NodeModel node) {
    ReplicaModel cache = node.getOrCreateReplica(cell.id);
    cache.report = null;
    cache.lastUnreadyNanos = model.nowNanos;
    cache.lastHealthyNanos = model.nowNanos;
    cache.markMember(model.round, model.nowNanos);
    cell.caches = Stream.concat(cell.caches.stream(), Stream.of(cache)).toList();
    cell.isCacheSetUnpublished = true;
    node.cachedCells.add(cell);
    chargeCopy(cell, node);
  }

  /** The last caches take the indexes of the removed ones, so all others keep their sources. */
  void removeCaches(GroupModel cell, Predicate<ReplicaModel> isRemoved) {
    cell.caches.stream().filter(isRemoved).forEach(cache -> cache.node.cachedCells.remove(cell));
    var kept = new ArrayList<>(cell.caches);
    for (int index = kept.size() - 1; index >= 0; index--) {
      if (isRemoved.test(kept.get(index))) {
        Collections.swap(kept, index, kept.size() - 1);
        kept.removeLast();
      }
    }
    cell.caches = List.copyOf(kept);
    cell.isCacheSetUnpublished = true;
  }

  /** Orders the current set of {@code cell}, with an entry in the event log. */
  void recordEvent(GroupModel cell, EventKind kind, String reason) {
    sendOrder(createOrder(cell, null), kind, reason);
  }

  /** Orders each set that differs from the published one. The directory ignores a repeat. */
  void publishChanges(ClusterView view) {
    Set<GroupModel> currentCells = new HashSet<>();
    for (CacheSet published : view.getCacheSets()) {
      GroupModel cell = model.findGroup(published.label());
      // A set without a cell is that of a declined split.
      SetCaches order =
          cell == null
              ? new SetCaches(published.label(), new long[0])
              : createOrder(cell, published);
      boolean hasSameNodes = Arrays.equals(order.nodeIds(), published.nodeIds());
      if (!hasSameNodes || !Arrays.equals(order.readyNodeIds(), published.readyNodeIds())) {
        sendOrder(order, null, "The cache set has changed.");
      }
      if (cell != null) {
        cell.isCacheSetUnpublished = !hasSameNodes;
        currentCells.add(cell);
      }
    }
    for (GroupModel cell : model.groups) {
      if (!cell.caches.isEmpty() && !currentCells.contains(cell)) {
        sendOrder(createOrder(cell, null), null, "The cell has its first caches.");
      }
    }
  }

  private void chargeCopy(GroupModel cell, NodeModel node) {
    budget.chargeCopy(Priority.SCALE_OUT, cell, node);
    tracker.addCacheCopy();
  }

  /** A new planner keeps the published readiness of a cache until its node has reported. */
  private static SetCaches createOrder(GroupModel cell, @Nullable CacheSet published) {
    List<ReplicaModel> readyCaches =
        cell.caches.stream()
            .filter(
                cache ->
                    (cache.node.hasCompleteReport || published == null)
                        ? cache.answersScans()
                        : isReady(cache, published))
            .toList();
    return new SetCaches(
        cell.id, Membership.getNodeIds(cell.caches), Membership.getNodeIds(readyCaches));
  }

  private void sendOrder(SetCaches order, @Nullable EventKind kind, String reason) {
    tracker.addDecision(new Decision(order, 0, kind, reason));
  }
}
