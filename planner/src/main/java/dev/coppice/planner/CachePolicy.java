package dev.coppice.planner;

import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.CopyBudget;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.planner.model.NodeModel;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Gives the cells of an overloaded node all the caches that their forecast demand needs, in one
 * step. It drops them a cooldown after that demand has halved, or sooner if a hotter cell needs
 * their memory or the cluster has too many idle caches.
 *
 * <p>A node is overloaded two load margins above the mean, and caches are added until the demand
 * fits within one margin. The difference is the hysteresis.
 */
final class CachePolicy {
  /**
   * A cache serves this many times what it spends on applying the writes. Beyond that count it is
   * cheaper to let callers move the nodes' other queries away, unless the cluster has spare cores.
   */
  private static final double MIN_SCAN_TO_WRITE_RATIO = 2;

  /** A demand of this many times the provisioned one exceeds the noise of the reports. */
  private static final double MIN_GROWTH = 1.1;

  /** The same while clients wait for credits, and so report their demand in bursts. */
  private static final double MIN_SATURATED_GROWTH = 1.3;

  /** Idle caches may be this many times those that were recently in demand at one time. */
  private static final double MAX_IDLE_RATIO = 1.5;

  private final ClusterModel model;
  private final CacheTracker caches;
  private final CopyBudget budget;
  private final Allocator allocator;

  /** The most caches that were in demand at one time, since {@link #peakNanos}. */
  private int peakCacheCount;

  private long peakNanos;

  CachePolicy(ClusterModel model, CacheTracker caches, CopyBudget budget, Allocator allocator) {
    this.model = model;
    this.caches = caches;
    this.budget = budget;
    this.allocator = allocator;
  }

  void planAdditions() {
    model.nodes.forEach(this::updateOverload);
    // Copies in flight come first, because they have a claim on their destinations' room.
    List<GroupModel> candidates =
        model.cells.stream()
            .filter(this::isCacheable)
            .filter(cell -> cell.hasUnreadyCache() || hasOverloadedNode(cell))
            .sorted(
                Comparator.<GroupModel, Boolean>comparing(cell -> !cell.hasUnreadyCache())
                    .thenComparingDouble(cell -> -cell.forecastCores))
            .limit(allocator.getSelectionLimit())
            .toList();
    Set<GroupModel> examinedCells = new HashSet<>();
    for (GroupModel cell : candidates) {
      // An earlier group may have relieved the cell's nodes.
      boolean isDue =
          (isHotspot(cell) && (cell.hasUnreadyCache() || hasOverloadedNode(cell)))
              || isOverloadSustained(cell);
      if (!examinedCells.contains(cell) && (isDue || cell.hasUnreadyCache())) {
        var group =
            new CacheGroup(
                model, cell, other -> isCacheable(other) && !examinedCells.contains(other));
        examinedCells.addAll(group.cells);
        planGroup(group, isDue);
      }
    }
  }

  void planRemovals() {
    List<GroupModel> surplusCells = new ArrayList<>();
    int neededCount = 0;
    for (GroupModel cell : model.cells) {
      if (cell.caches.isEmpty()) {
        cell.provisionedCores = 0;
        cell.provisionedRate = 0;
        cell.surplusTimer.reset();
        continue;
      }
      cell.provisionedCores = Math.max(cell.provisionedCores, cell.steadyCores);
      cell.provisionedRate = Math.max(cell.provisionedRate, cell.steadyRate);
      if (cell.surplusTimer.update(
          cell.hasSurplusCaches(), model.nowNanos, model.options.cooldownNanos())) {
        removeSurplus(cell);
      } else if (cell.hasSurplusCaches()) {
        surplusCells.add(cell);
      } else {
        neededCount += cell.caches.size();
      }
    }
    if (neededCount >= peakCacheCount
        || (neededCount > 0 && model.nowNanos - peakNanos > model.options.cooldownNanos())) {
      peakCacheCount = neededCount;
      peakNanos = model.nowNanos;
    }
    limitIdleCaches(surplusCells);
  }

  /**
   * Idle caches cost pulls, writes and memory, and a moving hotspot leaves them behind at every
   * step. Those that have been idle for longest go first.
   */
  private void limitIdleCaches(List<GroupModel> surplusCells) {
    surplusCells.sort(Comparator.comparingLong(cell -> cell.surplusTimer.getStartNanos()));
    int idleCount = surplusCells.stream().mapToInt(cell -> cell.caches.size()).sum();
    for (GroupModel cell : surplusCells) {
      // A new planner knows no peak, and a shorter lull may be a stall of the clients.
      if (idleCount <= MAX_IDLE_RATIO * peakCacheCount
          || peakCacheCount == 0
          || model.nowNanos - cell.surplusTimer.getStartNanos() < model.options.settleTimeNanos()) {
        return;
      }
      idleCount -= cell.caches.size();
      removeSurplus(cell);
    }
  }

  private void updateOverload(NodeModel node) {
    node.plannedCores = node.offeredCores;
    // A noisy report less than half a margin below the limit does not end an overload.
    node.isOverloadLasting =
        isOverloaded(node)
            || (node.isOverloadLasting
                && node.offeredCores
                    > (model.getLimitUtilization() - model.loadMargin / 2) * node.getCores());
    node.isOverloadSustained =
        node.overloadTimer.update(
            node.isOverloadLasting, model.nowNanos, 2 * model.options.retryIntervalNanos());
  }

  private boolean isOverloaded(NodeModel node) {
    return node.plannedCores > model.getLimitUtilization() * node.getCores();
  }

  private boolean isCacheable(GroupModel cell) {
    return cell.forecastCores >= ClusterModel.MIN_USEFUL_CORES
        && cell.lastPlacedRound == model.round
        && cell.members.hasLiveMajority();
  }

  private boolean hasOverloadedNode(GroupModel cell) {
    return cell.streamCopies().anyMatch(copy -> isOverloaded(copy.node));
  }

  /**
   * A hotspot is a cell whose share of all scans has grown quickly, or whose scans have outgrown
   * its caches. One that returns to its caches is none.
   */
  private boolean isHotspot(GroupModel cell) {
    if (cell.caches.isEmpty()) {
      // A new planner does not know the shares from before a hotspot.
      return model.hasShareGrown(cell)
          || (cell.isSaturated() && model.nowNanos < model.options.settleTimeNanos() / 4);
    }
    double minGrowth = cell.isSaturated() ? MIN_SATURATED_GROWTH : MIN_GROWTH;
    return cell.forecastRate > minGrowth * cell.provisionedRate;
  }

  /**
   * Any other excess can be noise, uneven placement or the cost of copies. It has to last, and gets
   * few copies at a time, because they would add to it.
   */
  private boolean isOverloadSustained(GroupModel cell) {
    return budget.hasFewCacheCopies()
        && cell.streamCopies()
            .anyMatch(copy -> copy.node.isOverloadSustained && isOverloaded(copy.node));
  }

  private void planGroup(CacheGroup group, boolean mayAdd) {
    group.withdrawDemand();
    // A copy on a saturated node only adds to its load.
    double utilization = Math.min(1, model.getTargetUtilization());
    // Waiting clients reveal their demand gradually, and further caches join the running copy.
    boolean needsMargin = group.cells.getFirst().hasUnreadyCache();
    if (mayAdd && !group.fitsUtilization(needsMargin ? utilization : model.getLimitUtilization())) {
      addCaches(group, utilization);
    }
    group.assignDemand(utilization);
  }

  private void addCaches(CacheGroup group, double utilization) {
    Set<GroupModel> changedCells = new LinkedHashSet<>();
    double writeBudgetCores = group.demandCores / MIN_SCAN_TO_WRITE_RATIO + model.getSpareCores();
    double maxNodeCount = Math.min(CacheSet.MAX_COUNT, writeBudgetCores / group.writeCores);
    for (NodeModel node : new CacheDestinations(model, budget, group, utilization).rankNodes()) {
      if (group.fitsUtilization(utilization) || group.getCopyCount() + 1 > maxNodeCount) {
        break;
      }
      if (tryCacheGroup(group, node, changedCells)) {
        group.addNode(node);
      }
    }
    for (GroupModel cell : changedCells) {
      cell.provisionedCores = Math.max(cell.provisionedCores, cell.getServableCores());
      cell.provisionedRate = Math.max(cell.provisionedRate, cell.forecastRate);
      cell.surplusTimer.reset();
      caches.recordEvent(cell, EventKind.ADD_READ_REPLICA, describeAddition(group, cell));
    }
  }

  /** Gives {@code node} a copy of every cell of {@code group}, unless it lacks the memory. */
  private boolean tryCacheGroup(CacheGroup group, NodeModel node, Set<GroupModel> changedCells) {
    List<GroupModel> cells = group.findMissingCells(node);
    if (!tryFreeMemory(node, cells.stream().mapToLong(cell -> cell.byteCount).sum(), group)) {
      return false;
    }
    for (GroupModel cell : cells) {
      node.plannedCores += cell.writeCores;
      caches.addCache(cell, node);
      changedCells.add(cell);
    }
    return true;
  }

  /** Evicts caches that have lost their demand, the one with the least recent demand first. */
  private boolean tryFreeMemory(NodeModel node, long byteCount, CacheGroup group) {
    var idleCells = new ArrayList<>(node.cachedCells);
    idleCells.removeIf(cell -> !cell.hasLostDemand() || group.cells.contains(cell));
    if (byteCount - idleCells.stream().mapToLong(cell -> cell.byteCount).sum()
        > node.getFreeCacheBytes()) {
      return false;
    }
    idleCells.sort(Comparator.comparingDouble(cell -> cell.steadyCores));
    while (byteCount > node.getFreeCacheBytes()) {
      GroupModel cell = idleCells.removeFirst();
      caches.removeCaches(cell, cache -> cache.node.equals(node));
    }
    return true;
  }

  private String describeAddition(CacheGroup group, GroupModel cell) {
    return String.format(
        Locale.ROOT,
        "The cell's %.0f scans/s need %.2f cores, and %.2f with their trend and the cells that"
            + " share its queries, at a mean load of %.0f%%. It gets a total of %d caches.",
        cell.scanRate,
        cell.scanCores,
        group.demandCores,
        100 * model.meanUtilization,
        cell.caches.size());
  }

  private void removeSurplus(GroupModel cell) {
    int cacheCount = cell.caches.size();
    int voterCount = cell.members.voters().size();
    // The demand that is left gets its part of the copies, and one to two margins of each.
    double demandCores = Math.max(cell.scanCores, cell.steadyCores);
    double coresPerCopy =
        Math.clamp(
            cell.provisionedCores / (voterCount + cacheCount),
            model.loadMargin,
            2 * model.loadMargin);
    // The voters alone can serve an average cell.
    double voterCores =
        Math.max(
            voterCount * coresPerCopy,
            Math.min(
                model.getMeanCellCores(), model.meanUtilization * cell.members.sumVoterCores()));
    int keptCount =
        Math.clamp((long) Math.ceil((demandCores - voterCores) / coresPerCopy), 0, cacheCount - 1);
    caches.removeCaches(cell, cell.caches.subList(keptCount, cacheCount)::contains);
    caches.recordEvent(
        cell,
        EventKind.DROP_READ_REPLICA,
        String.format(
            Locale.ROOT,
            "The cell needs %.2f cores, down from %.2f, and keeps %d of %d caches.",
            demandCores,
            cell.provisionedCores,
            keptCount,
            cacheCount));
    cell.provisionedCores = demandCores;
    cell.provisionedRate = cell.steadyRate;
    cell.surplusTimer.reset();
  }
}
