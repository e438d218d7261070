package dev.coppice.planner.model;

import static dev.coppice.protocol.cluster.ClusterSettings.CELL_VOTER_COUNT;
import static dev.coppice.protocol.cluster.ClusterSettings.METADATA_VOTER_COUNT;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the planner knows about one Raft group, and the policies' memory of it. */
public final class GroupModel {
  /** After this time, no report counts the queries that had waited for a new cache. */
  private static final long CACHE_SETTLE_NANOS = SECONDS.toNanos(1);

  /** After this time, a new cache has also accepted most of its clients' connections. */
  private static final long CACHE_CONNECT_NANOS = SECONDS.toNanos(2);

  public final long id;

  /**
   * The version of the placement, or -1 for the new cell of a split until its placement arrives.
   */
  long placementVersion = -1;

  public long lastPlacedRound;
  public Membership members = Membership.EMPTY;

  /** The members once the operations in flight have completed. */
  public Membership target = Membership.EMPTY;

  /** The caches, in the order of the cell's cache set. */
  public List<ReplicaModel> caches = List.of();

  /** Whether the planner has changed {@link #caches}, and the map does not show that yet. */
  public boolean isCacheSetUnpublished;

  // The operations in flight. Only a repair overlaps with a handoff.
  public @Nullable PendingReconfiguration reconfiguration;
  public @Nullable PendingHandoff handoff;

  // Derived from the reports in every round.
  public @Nullable NodeModel leader;
  public @Nullable LeaderReport leaderReport;
  public long pointCount;

  /** What counts against {@code maxCellSize}: the points, or more if their payloads are large. */
  public long size;

  public long byteCount;
  public int leafCount;
  public double scanRate;

  /** The cores that the offered scans need. */
  public double scanCores;

  /** {@link #scanCores} with the increase that {@link #trend} predicts. */
  public double forecastCores;

  public double forecastRate;

  /** The cost of a scan in the last forecast. */
  double plannedCoresPerScan = Double.MAX_VALUE;

  final DemandTrend trend = new DemandTrend();
  public double writeRate;

  /** The number of serving members. */
  public int servingCount;

  /** The cores of the nodes whose members and caches answer scans. */
  double servingCores;

  /** What the writes cost the cheapest replica, and the leader. */
  public double writeCores;

  public double leaderWriteCores;

  /** {@link #scanCores}, averaged over the settle time. */
  public double steadyCores;

  /** The same for {@link #scanRate}. */
  public double steadyRate;

  public final CoVisits coVisits = new CoVisits();

  /** The storage that a replica of this cell is expected to need, in units of maxCellSize. */
  public double weight;

  /** The node that is counted as the leader in the nodes' totals. */
  @Nullable NodeModel targetLeader;

  /** Whether an import by files is running in the group's collection. */
  public boolean hasRunningImport;

  // History.
  public long peakPointCount;
  public boolean isPlanned;

  /**
   * When the cell was last split or first seen or, if it is planned, when the import last
   * progressed.
   */
  public long lastSplitNanos;

  public long lastProbeNanos = ClusterModel.NEVER;
  public final Long2LongMap departureNanosByNodeId = new Long2LongArrayMap();
  public final Backoff reconfigureBackoff = new Backoff();
  public final Backoff repairBackoff = new Backoff();
  public final Backoff splitBackoff = new Backoff();
  public final Backoff mergeBackoff = new Backoff();
  public final ConditionTimer unsplittableTimer = new ConditionTimer();
  public final ConditionTimer writeLoadTimer = new ConditionTimer();
  public final ConditionTimer mergeTimer = new ConditionTimer();
  public final ConditionTimer learnerTimer = new ConditionTimer();

  public final TreeHistory treeHistory = new TreeHistory();
  public @Nullable PlanPosition planPosition;

  /** The demand that the caches were added for, or the highest since. */
  public double provisionedCores;

  /** The same as a scan rate. */
  public double provisionedRate;

  /** The part of {@link #scanRate} that caches report which have only just become ready. */
  double newCacheScanRate;

  /** Whether handshakes still add to the reported cost of a cache's scans. */
  boolean hasConnectingCache;

  /** For how long the caches have been too many. */
  public final ConditionTimer surplusTimer = new ConditionTimer();

  private long highestTerm;

  GroupModel(long id, long nowNanos) {
    this.id = id;
    lastSplitNanos = nowNanos;
  }

  public boolean isCell() {
    return Ids.isCell(id);
  }

  public int getDesiredVoterCount() {
    return isCell() ? CELL_VOTER_COUNT : METADATA_VOTER_COUNT;
  }

  public int getPlannedCellCount() {
    return leaderReport == null ? 1 : leaderReport.plannedCellCount();
  }

  public boolean isLeaderBusy() {
    return leaderReport != null && leaderReport.isBusy();
  }

  /** Returns whether the group could start an operation now. */
  public boolean isReady() {
    return isIdle() && !isLeaderBusy() && members.hasLiveMajority();
  }

  /** Returns whether no operation in flight involves the group. */
  public boolean isIdle() {
    return reconfiguration == null && handoff == null;
  }

  /** Returns whether the cell is the recipient of a split or merge in flight. */
  boolean isReceiving() {
    return handoff != null && equals(handoff.recipient);
  }

  public boolean isRepairing() {
    return reconfiguration != null && reconfiguration.priority == Priority.REPAIR;
  }

  /** Returns the members, and then the caches. */
  public Stream<ReplicaModel> streamCopies() {
    return Stream.concat(members.streamMembers(), caches.stream());
  }

  /** Returns whether {@code node} has a member, or gets one by an operation in flight. */
  public boolean hasMemberOn(NodeModel node) {
    return members.includes(node) || target.includes(node);
  }

  public boolean hasCopyOn(NodeModel node) {
    return hasMemberOn(node) || node.cachedCells.contains(this);
  }

  public boolean hasIdleVoters() {
    return caches.size() >= CacheSet.MIN_COUNT_FOR_IDLE_VOTERS;
  }

  /** Returns whether the offered scans need more cores than the serving copies have. */
  public boolean isSaturated() {
    return scanCores > servingCores;
  }

  public boolean hasUnreadyCache() {
    return !caches.isEmpty() && !caches.stream().allMatch(ReplicaModel::answersScans);
  }

  /** Returns the demand up to what the copies can serve. Beyond that it is an extrapolation. */
  public double getServableCores() {
    return Math.min(
        scanCores, (members.getSize() + caches.size()) * members.getMember(0).node.getCores());
  }

  /** Returns whether the demand is under half of what the caches were added for. */
  public boolean hasLostDemand() {
    return 2 * scanCores < provisionedCores;
  }

  /** Returns whether the demand has halved, or is too small for so many copies. */
  public boolean hasSurplusCaches() {
    return hasLostDemand()
        || scanCores
            < (members.voters().size() + caches.size()) * ClusterModel.MIN_USEFUL_CORES / 4;
  }

  /** Returns whether the group could start an operation, and all of its members are serving. */
  public boolean isReadyAndHealthy() {
    return isIdle() && !isLeaderBusy() && servingCount > 0 && servingCount == members.getSize();
  }

  void setMembers(Membership newMembers, long nowNanos) {
    members
        .streamMembers()
        .filter(member -> !newMembers.includes(member.node))
        .forEach(
            member -> {
              member.report = null;
              departureNanosByNodeId.put(member.node.id, nowNanos);
            });
    members.voters().forEach(voter -> voter.isDemoted = false);
    members = newMembers;
    // The first placement of a split's new cell may lack voters that the order names.
    if (reconfiguration == null
        && !(isReceiving() && handoff != null && handoff.message instanceof Split)) {
      target = newMembers;
    }
  }

  /** Derives the group's figures from its members' reports, and adds its load to their nodes. */
  void aggregateReports(long round, long nowNanos) {
    leader = null;
    leaderReport = null;
    scanRate = 0;
    scanCores = 0;
    writeRate = 0;
    writeCores = 0;
    leaderWriteCores = 0;
    servingCount = 0;
    servingCores = 0;
    ReplicaReport sizeReport = null;
    double minCoresPerScan = Double.MAX_VALUE;
    for (int index = 0; index < members.getSize(); index++) {
      ReplicaModel member = members.getMember(index);
      member.markMember(round, nowNanos);
      ReplicaReport report = member.report;
      if (report == null || !member.isServing()) {
        continue;
      }
      servingCount++;
      addLoad(member.node, report);
      if (report.scanCores() >= ClusterModel.MIN_USEFUL_CORES) {
        minCoresPerScan = Math.min(minCoresPerScan, report.scanCores() / report.scanRate());
      }

      // A new replica has no rates yet.
      if (report.writeCores() > 0 && (writeCores == 0 || report.writeCores() < writeCores)) {
        writeCores = report.writeCores();
      }
      writeRate = Math.max(writeRate, report.writeRate());
      LeaderReport claim = report.leader();
      if (claim != null && claim.term() >= highestTerm) {
        highestTerm = claim.term();
        leader = member.node;
        leaderReport = claim;
        leaderWriteCores = report.writeCores();
        leafCount = claim.leafCount();
        sizeReport = report;
      } else if (leader == null
          && (sizeReport == null || report.pointCount() > sizeReport.pointCount())) {
        sizeReport = report;
      }
    }
    aggregateCacheReports(round, nowNanos);
    // A voter that is cold or busy with other work needs no caches: callers avoid it.
    if (caches.isEmpty() && scanRate > 0) {
      scanCores = Math.min(scanCores, 2 * minCoresPerScan * scanRate);
    }
    if (!isIdle()) {
      target.streamMembers().forEach(member -> member.markMember(round, nowNanos));
    }
    if (sizeReport != null) {
      pointCount = sizeReport.pointCount();
      size = sizeReport.computeCellSize();
      byteCount = sizeReport.byteCount();
      peakPointCount = Math.max(peakPointCount, pointCount);
    }
  }

  private void aggregateCacheReports(long round, long nowNanos) {
    newCacheScanRate = 0;
    hasConnectingCache = false;
    for (ReplicaModel cache : caches) {
      cache.markMember(round, nowNanos);
      cache.node.cachedCells.add(this);
      if (cache.report == null || !cache.answersScans() || members.includes(cache.node)) {
        cache.lastUnreadyNanos = nowNanos;
      } else {
        addLoad(cache.node, cache.report);
        hasConnectingCache |= nowNanos - cache.lastUnreadyNanos < CACHE_CONNECT_NANOS;
        if (nowNanos - cache.lastUnreadyNanos < CACHE_SETTLE_NANOS) {
          newCacheScanRate += cache.report.scanRate();
        }
      }
    }
  }

  private void addLoad(NodeModel node, ReplicaReport report) {
    scanRate += report.scanRate();
    scanCores += report.scanCores();
    servingCores += node.getCores();
    node.offeredCores += report.scanCores() + report.writeCores();
  }

  /**
   * Adds the group to the totals of its target voters if {@code sign} is 1, or removes it if -1.
   */
  void addToNodeTotals(int sign) {
    for (ReplicaModel voter : target.voters()) {
      if (isCell()) {
        voter.node.cellWeight += sign * weight;
        voter.node.steadyCores += sign * steadyCores / target.getSize();
      } else {
        voter.node.shardCount += sign;
      }
    }
    if (targetLeader != null && isCell()) {
      targetLeader.cellLeaderCount += sign;
    } else if (targetLeader != null) {
      targetLeader.shardLeaderCount += sign;
    }
  }

  /** Sets the state that an operation leads to, and updates the nodes' totals. */
  public void setTarget(Membership newTarget, @Nullable NodeModel newLeader, double newWeight) {
    addToNodeTotals(-1);
    target = newTarget;
    targetLeader = newLeader;
    weight = newWeight;
    addToNodeTotals(1);
  }

  public GroupLoad toGroupLoad() {
    return new GroupLoad(
        leader == null ? 0 : leader.id, pointCount, leafCount, scanRate, scanCores, writeRate);
  }
}
